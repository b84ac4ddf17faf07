# The feed lost the lines between a copy and the truncation

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** Lines were in no file if the copy was empty, over 60 s old, or beside the target of a symbolic link.

**Cause:** The search missed such copies, and then trusted the cursor.

**Fix:** The cursor holds the output's creation time, so a truncation differs from a removal. After a truncation a copy of any age
counts, also an empty or gzipped one. Without a copy, a feed that wrote in the last 60 s stops and names the positions.

**Cost:** That stop needs `--resume-from`. A copy elsewhere that precedes the truncation by over 60 s of an idle log gives only a
warning, and one that precedes a deletion cannot be seen.

**Test:** `tests/cases/connectors/feed_copytruncate_loses_entries.py`. Also `crates/tools/src/feed/tests.rs`.

**Found by an independent test of the first fix:** three repeats that it had caused: `--resume-from` applied to the next rotation
too, an empty file of a second rotation counted as a copy, and so did an old backup of a stopped feed. Two losses remained: a live
output of a feed with `--cursor` counted as a copy, and a slow gzip did not. The cursor now records the option's use, copies are
checked against the time of the last write, and a locked file is no copy. The cases are `feed_reuses_resume_from.py`,
`feed_repeats_after_empty_rotation.py`, `feed_takes_old_backup_for_copy.py`, `feed_adopts_output_of_feed_with_cursor_option.py`
and `feed_loses_entries_after_slow_gzip.py`.
