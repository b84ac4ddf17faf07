# The feed lost lines when its output moved to another file system

**Found by:** reading the code after the first fixes of rotation; reproduced with `mv` under strace.

**Symptom:** A line that the feed wrote between the last read of `mv` and its deletion of the output was in no file.

**Cause:** The feed saw only a deletion, and continued after its cursor.

**Fix:** It watches the output with inotify. If the file is deleted within 60 s after a reader opened or closed it, a write followed that reader's
open or an overlapping one, and no copy is beside it, the feed stops and asks for `--resume-from`. The copy is elsewhere, so its end cannot be known.

**Rejected:** Stopping after every deletion would end the documented `rm`. Rewriting the lines after the last read would repeat or lose some,
because the kernel orders its events only after the data is visible, and does not say which process read.

**A failed attempt:** The first version counted any later read as having seen the write. An independent test lost lines beside `tail -F`, with a deletion before the close, and with
`tar --remove-files`, which reads only the length that the file had when it opened it.

**Two later faults,** found by the independent test of the clients at fa96976b. Events were dated when a block arrived, so a deletion during an outage of over 60 s seemed
late, and a line was lost. It is now dated by the previous poll. And beside `tail -f`, a rename followed by `xz` stopped the feed. The first open after a rename now starts anew.

**Cost:** `wc -l` and then `rm` on a busy feed stop it too. Each feed needs one inotify instance. A reader on another machine, another reader's
open between the copy and the deletion, and a kill of the feed in that interval hide the copy. The file has no trace of a reader on another machine, or of one while the feed is
down, and stopping after every deletion would break the documented rotation.

**Tests:** `tests/cases/connectors/feed_loses_entries_in_*.py`, `deletion_stops_a_running_feed_only_if_a_reader_missed_a_write`, `crates/tools/src/feed/readers.rs`. `copy_and_deletion_around_a_kill_lose_no_line` is expected to fail.
