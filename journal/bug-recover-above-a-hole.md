# `recover` continued from a height that no node could execute

**Found by** the independent test of the operator's tools at ba072926.

**Symptom.** After a total loss, the operator restored an archive with one damaged segment, as `recover` advised. The log never resumed, and `--without` also gave up the
archive's intact blocks. A backup without a usable state ended in the same way.

**Cause.** `recover` assumed that a node's final height is reachable. A restored archive has blocks and no state.

**Fix.** It now reads what each node holds, and refuses if a block is in no log and no node has a later state. It names the last executable height, and
`restore --last-height` ends a copy there. A backup without `--allow-gaps` also fails if it would have no state. The test of this fix found that a stopped node's snapshot counted without its id window, which is checked now.

The advice first failed in two cases. `restore` refused the height for an archive that begins above it, and the proof of an epoch above the hole made `recover` refuse again.
It now names the earlier backup, and the steps that drop the epoch.

**Cost.** One option. The blocks above the hole are lost, and stay on the disk as `.damaged` files.

**Tests.** The cases `damaged_archive_stops_restored_cluster` and `recover_advice_below_later_archive`, and `crates/storage/tests/storage/backup.rs`.
