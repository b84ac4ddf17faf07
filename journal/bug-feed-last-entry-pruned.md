# The feed stopped when its last line was pruned

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** On a quiet ledger a restart failed with "no node holds the next entries".

**Cause:** It fetched the last line's block to compare that line.

**Fix:** A line that the cursor confirms is not fetched again.

**Test:** `tests/cases/connectors/feed_stops_when_last_entry_is_pruned.py`.
