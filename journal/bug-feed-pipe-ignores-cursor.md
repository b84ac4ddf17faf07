# A feed into a named pipe ignored `--cursor`

**Found by:** the independent test of open leads at cf09303.

**Symptom:** A restart with `--from now` skipped entries.

**Cause:** A pipe has no end to resume from, and the option was dropped silently.

**Fix:** It is refused: the feed cannot know which buffered lines the reader got.

**Test:** `tests/cases/leads/feed_fifo_ignores_cursor.py`.
