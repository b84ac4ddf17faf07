# The feed repeated a file after a cursor of 0.2.0

**Found by:** an independent test of the first fixes of rotation.

**Symptom:** Beside an empty rotated file, the first run after the upgrade wrote the whole last file again.

**Cause:** An empty file counts as a copy that missed every line, unless it is older than the output. A cursor of 0.2.0 lacks the output's start time.

**Fix:** With such a cursor an empty file is ignored, unless the output was truncated and the file is within 60 s of the last write. Then the feed
stops and asks for `--resume-from`. After a power loss, a later file that lacks synced lines is no copy either.

**Tests:** `empty_file_of_an_earlier_rotation_repeats_nothing_after_a_released_cursor`, `empty_file_of_a_later_rotation_repeats_no_synced_line_after_a_power_loss`.
