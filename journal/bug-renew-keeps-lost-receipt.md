# `attestlog renew` counted the receipt of a dropped block as still valid

**Found by** reading the same fix for gateways and packages.

**Cause.** It asked the log only about proofs whose keys had retired.

**Fix.** It compares every other proof's header with the source's. One that differs is invalid, and one above the source's head is unavailable. A pruned height passes.

**Cost.** One request for each block of the proofs that are still valid.

**Test.** `tests/cases/connectors/package_ignores_restore.py`.
Without the comparison it fails: `renew` counts the receipt as still valid.
