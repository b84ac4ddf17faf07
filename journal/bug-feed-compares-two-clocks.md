# The feed repeated a file after two quick rotations

**Found by:** an intermittent failure of `feed_repeats_after_empty_rotation.py` on an idle machine.

**Symptom:** After the feed's exit and two rotations, the next run wrote positions 0 to 2 again.

**Cause:** The cursor dates the last write by the precise clock, and the kernel dates files by one that lags by up to a timer tick. An empty file
from just after the exit seemed older than the last write, so it counted as a copy that had missed the lines.

**Fix:** The feed exits no sooner than 100 ms after its last write.

**Rejected:** Dating the write by the output's own time, and counting equal times as later, would lose the lines of a copy in the same tick.

**Cost:** `feed --once` takes up to 100 ms longer.

**Test:** `empty_file_of_a_rotation_directly_after_the_exit_is_no_copy` in `crates/tools/src/feed/tests.rs`.
