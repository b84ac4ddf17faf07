# `attestlog renew` counted the receipt of a dropped block as still valid

**Found by** reading the same fix for gateways and packages.

**Cause.** It asked the log only about proofs whose keys had retired.

**Fix.** It compares every other proof's header with the source's. One that differs is invalid, and one above the source's head is unavailable. A pruned height passes.
The independent test of the clients at 766eaa6f read that it also passed while a node that may hold the block was down. It is then unavailable.

**Cost.** One request for each block of the proofs that are still valid. While a node is down, receipts of blocks that the others have pruned are unavailable.

**Test.** `tests/cases/connectors/package_ignores_restore.py`.
Without the comparison it fails: `renew` counts the receipt as still valid. `tests/test_tools_log_states.py` has the stopped node.
