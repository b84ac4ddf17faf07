# `withCode` in Java turned a wallet into an issuer

**Found by** a second independent test of the clients at cf09303.

**How it showed.** `createOpenAccount(...).withCode(1)` opened an issuer, and `withReference` changed the key of a new signer.

**Cause.** In those kinds, `code` and `reference` encode the action.

**Fix.** Both methods throw for those kinds. Python and Rust have no such methods; their raw fields are documented as the encoding.

**Test.** `tests/cases/clients/java_label_changes_action.py`.
