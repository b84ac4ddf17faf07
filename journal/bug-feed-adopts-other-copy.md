# The feed took another feed's copy for its own

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** Two feeds were rotated in one directory, and one lost a line.

**Cause:** The longest file with the same first line won.

**Fix:** Candidates are ranked by inode and name. If only unrelated names remain and they differ, the feed stops.

**Test:** `tests/cases/connectors/feed_adopts_other_feeds_copy.py`.
