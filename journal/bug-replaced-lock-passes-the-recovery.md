# A verifier with a replaced lock caught up, and then stopped the cluster

**Found by** reading [the check of the stored lock](bug-relayed-replaced-certificate.md), and reproduced on real processes at fa96976b.

**Symptom.** A verifier that was catching up at the disaster returned to the restored cluster on its earlier disk. The other verifiers became amnesiac and the log stopped, at once or at its next start.

**Cause.** Peers drop a node's certificates only while its final block precedes the recovery, and the node exposes its own lock only with a quorum of handshake replies. It replayed the new log meanwhile.

**Fix.** Once a peer has announced a later final block with a certificate far below the stored one, the verifier takes no block until the handshake replies come near that, or the handshake ends.
So its final block stays before the recovery, and each start gives the same verdict.

The independent test of the operator's tools at fa96976b found a second way. The new log's view had come within two of the stored one, which counted as a confirmation.
The replies must now also come within 64 heights of the stored lock, as one honest signer's does in one log.

It found a third: a verifier that was over 4,096 blocks behind was paused, resumed, and kept the replaced certificate in memory, until a restarting sequencer asked for it.
A running node whose peer announces a later head far below its lock now asks the verifiers for handshake replies again, and stops if a quorum's heights are far below too.
It keeps taking blocks meanwhile, or a liar could keep it from voting.

**Rejected.** Storing the verdict. That misses a handshake that is slower than the replay, which needs no restart.

**Cost.** A lagging verifier that restarts after several failed views, or hears a liar, begins its replay only with a handshake reply.

**What remains.** A replaced lock that the new log has nearly reached in both view and height looks like a current one. That has a test that is expected to fail.
Read from the code: a verifier whose state cannot be loaded starts its state sync before the handshake.

**Test.** The cases `operator/restarted_verifier_relays_replaced_lock` and `operator/resumed_verifier_relays_replaced_lock`, and the unit tests in `crates/driver/src/driver/replaced_lock.rs`.
