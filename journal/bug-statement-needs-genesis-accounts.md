# A remote statement needed the genesis accounts

**Found by** the second independent test of the clients.

**How it showed.** `export statement` over the network failed if a genesis account had a limit.

**Cause.** The genesis header has no `tables_hash`, and the export computed it from `genesis-accounts.bin`.

**Fix.** It computes that hash from the rebuilt accounts and limits, which the state root then checks too.

**Test.** `tests/cases/connectors/statement_needs_genesis_accounts.py`.
