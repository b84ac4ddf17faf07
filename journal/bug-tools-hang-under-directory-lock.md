# `import`, `export` and `renew` hung while their caller locked the output's directory

**Found by:** the independent test of the connectors at c7a175d.

**Symptom:** Under `flock DIRECTORY attestlog import ...` the import paid every row, and then waited silently for ever.

**Cause:** An earlier fix serialized the replacement of an output with a lock on its directory, which the caller held.

**Fix:** They lock a temporary `.NAME.lock` beside the output.

**Rejected:** A timeout would only drop the exclusion when it is needed.

**Cost:** A kill during the replacement leaves that empty file, which the next run removes.

**Test:** `tests/cases/connectors/tools_hang_under_directory_lock.py`, and `crates/config/src/files/path_lock.rs`.
