# A restart hid a lost archive file

**Found by** the second independent test of the operator's tools.

**Symptom.** After a restart, a node with a lost archive file or disk reported no problem, and did not refill the hole from the other archive.

**Cause.** The listed heights and the scrubber's failures were kept in memory only. A backfill also needed the hole's child in the log.

**Fix.** `segments/archive-record` stores both. A start lowers the pruned height to below the first lost block, and the child may be in the archive.

**Cost.** One small write for each archived segment. An archive that is not mounted at the start is refilled at its mount point.

**Tests.** The case `restart_hides_lost_archive_file`, and `archive_file_that_is_lost_before_a_restart_is_reported_and_refilled`.
