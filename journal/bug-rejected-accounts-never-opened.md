# `import accounts` never opened a row that was rejected once

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** After the signer got the missing permission, the same command printed the old rejection, and refused `--retry-rejected`.

**Cause:** The journal's first outcome was final for every result.

**Fix:** Only `committed` and `account_exists` are final. Each run sends the other rows again, which is safe because the ledger opens an account once.

**Cost:** None.

**Test:** `test_rejected_account_is_opened_once_the_cause_is_removed` in `tests/test_tools_import.py`.
