# A cluster that was restored from a damaged backup could not load its state

**Found by** the test of the fixes to backups, which saw it twice.

**Cause.** `restore --allow-gaps` kept the backup's final height although blocks between the snapshot and that height were lost, so no node could execute up to it.

**Fix.** The restored log ends at the last certified block that can be executed. Later blocks are quarantined, so a node of a running cluster still imports them.

**Cost.** If the snapshot or its id window is lost, no state is known to be free of repeated ids. The command then copies the blocks and says that the copy has no state.

**Tests.** The case `damaged_last_segment_stops_restored_cluster`, and `crates/storage/tests/storage/backup.rs`.
