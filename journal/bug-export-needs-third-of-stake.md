# An export at a named height needed a third of the stake

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** One mistyped account made `export` and `feed --once` fail during an outage.

**Cause:** Only verifiers could confirm that the account was absent.

**Fix:** The genesis accounts decide it where they cannot. A feed needs `genesis-accounts.bin` for that, if the cluster has one.

**Test:** `tests/cases/connectors/export_needs_third_of_stake.py`.
