# A restarted gateway assumed the permissions of the genesis

**Found by** the independent test of the guards at cf09303, and that of recorded requests.

**How it showed.** With the verifiers unreachable at its start, a narrowed gateway signed operations that became `unauthorized`.

**Cause.** The genesis stood in for the signer table until the first poll.

**Fix.** Until then a submission reads the table, and gets 503 if that fails.

**Test.** `tests/cases/guards/restarted_gateway_genesis_permissions.py`, `tests/cases/record/restarted_gateway_uses_genesis_permissions.py`.
