# An archive could lack the proof of its last epoch

**Found by** a test of `recover`, once in six runs: after `cluster down` soon after an epoch change, `restore` refused an observer's archive. Every `epochs.bin` had been deleted.

**Cause.** The pruner committed a segment to the archive, and then wrote the proofs up to it. A stop between the two left the proof out until the node ran again.

**Fix.** The proofs up to a segment's end are written before its copy begins, and likewise before the blocks that extend it to a certificate.

**Cost.** A stop during the copy leaves a proof above the archive's blocks. A restore ignores it, and the next copy replaces it if [it is of a replaced log](bug-archive-keeps-replaced-epoch-proof.md).

**Test.** `crash_leaves_no_archived_segment_without_its_proofs` in `crates/storage/tests/storage/epochs.rs` stops the pruner at each of its writes. It was an expected failure before the fix.
