# The feed repeated a partial write

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** After a full disk and a move of the output, 409 lines came again.

**Cause:** The cursor ignored the complete lines of a failed write.

**Fix:** It records them before the exit.

**Test:** `tests/cases/connectors/feed_repeats_after_full_disk.py`.
