# Concurrent exports mixed a table and a summary

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** 9 of 49 pairs left the other export's totals.

**Cause:** The two renames were not locked.

**Fix:** They hold the directory's lock, as does the replacement of an import's results. A file system that cannot lock a
directory keeps the race.

**Test:** `tests/cases/connectors/export_summary_of_other_version.py`.
