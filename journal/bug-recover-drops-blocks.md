# `recover` replaced blocks that a node or an archive still held

**Found by** the independent test of the operator's tools at cf09303; the unreachable holder was known as K7.

**Symptom.** It printed "Every node was consulted" and resumed below a payment on a disk of a later epoch, or on a node that was scheduled to join. An unreachable holder only got a mention.

**Cause.** It dropped certificates that it could not verify, asked only the members that it knew, and had one option for every risk.

**Fix.** It reads the epoch proofs of all local disks first. A node with an unverifiable certificate counts as unconsulted, and each unconsulted node must be named in `--without`. Archives and nodes that are no members supply no blocks to the cluster, so it refuses while one of them is ahead, and says how to restore it. It also fetches each running node's last final block, and refuses if a node withholds it or if two heads cannot be of one log: a disk from before an earlier restore had outranked the current log.

The test of this fix found three more ways, each now a case: a running node's archive on another machine (`recover_ignores_archive_of_running_node`; the new peer request `ArchiveHeight` reports it), an archive without its manifest (`missing_manifest_hides_archive`), and an unused local directory that stood in for a remote node (`recover_counts_unused_directory_as_consulted`).

**Cost.** The running nodes must have this release's binary. A stopped node with a deleted data directory must be started or named too, because that looks like an unmounted disk.

**Tests.** `tests/cases/operator/recover_ignores_later_epoch_on_disk.py`, `tests/cases/operator/recover_omits_joining_node.py`, `tests/cases/operator/k7_recover_replaces_unreachable_block.py`, `crates/cli/tests/recover.rs`, `tests/test_restore_epochs.py`.
