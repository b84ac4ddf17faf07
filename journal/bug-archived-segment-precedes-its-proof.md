# An archive can lack the proof of its last epoch

**Open.** **Found by** a test of `recover`, once in six runs: after `cluster down` soon after an epoch change, `restore` refused an observer's archive. Every `epochs.bin` had been deleted.

**Cause,** from the code and a crash test. The pruner commits a segment to the archive, and then writes the proofs up to it. A stop between the two leaves the proof out until the node runs again.
Nothing is lost, and the error says to copy the proof or `epochs.bin` from another node or backup.

**Fix left to try.** Write the proofs first. The archive can then briefly hold a proof above its blocks, which [a restore may replace](bug-archive-keeps-replaced-epoch-proof.md).

**Test.** `crash_leaves_no_archived_segment_without_its_proofs` in `crates/storage/tests/storage/epochs.rs` is expected to fail.
