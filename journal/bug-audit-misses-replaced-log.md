# An audit with `--min-height` passed a replaced log

**Found by:** the independent test of open leads at cf09303.

**Symptom:** After a restore, empty blocks passed the audited height, and the audit was valid with 1 of 21 entries.

**Cause:** A height does not identify a block.

**Fix:** `--chain-head` takes the earlier audit's hash, and is compared within the scanned chain. The guide prescribes both. A
height alone cannot show this, so the case passes the hash.

**Test:** `tests/cases/leads/audit_min_height_misses_rewritten_log.py`.
