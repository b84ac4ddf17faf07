# The feed lost the lines between a copy and the truncation

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** Lines were in no file if the copy was empty, over 60 s old, or beside the target of a symbolic link.

**Cause:** The search missed such copies, and then trusted the cursor.

**Fix:** The cursor holds the output's creation time, so a truncation differs from a removal. After a truncation a copy of any age
counts, also an empty or gzipped one. Without a copy, a feed that wrote in the last 60 s stops and names the positions.

**Cost:** That stop needs `--resume-from`. A copy elsewhere that precedes the truncation by over 60 s of an idle log gives only a
warning, and one that precedes a deletion cannot be seen.

**Test:** `tests/cases/connectors/feed_copytruncate_loses_entries.py`. Also `crates/tools/src/feed/tests.rs`.
