# A node does not start while its archive's volume hangs

**Open.** **Found by** the independent test of the core at 766eaa6f. A running node keeps voting, but a restarted one exits after 20 s with an error that names the volume.
If a third of the stake archives to one server and restarts, the log waits for that server. Nothing is lost.

**Cause.** The store opens the archive at its start, to lock it and to learn which pruned heights it lacks.

**Fix left to try.** Open the archive in the background. It was not attempted: the pruner, the backfill and the stated holdings all take an unopened archive for none, and the pruner then deletes blocks.

**Test.** `storage/stalled_archive_prevents_start` is expected to fail.
