# One node's old epoch proof stopped a restored cluster for good

**Found by** the independent test of the operator's tools at cf09303.

**Symptom.** An observer returned with the `epochs.bin` of the replaced log. Every node stored its proof, and no block became final again.

**Cause.** A valid proof was stored before it was compared with the final log.

**Fix.** A node ignores a proof that contradicts its final header, unless verifiers with a third of the stake send it. Heights alone miss a boundary that the resumed log has not reached, so timestamps are compared too. The test of that variant showed that the gateway adopted the proof as well; it now applies the same comparison. A stale verifier or sequencer also sent the boundary's certificate, which made the others amnesiac, so a node withholds that certificate until its handshake has confirmed the epoch.

The test of this fix showed that a wiped node and a starting gateway have no header to compare (`wiped_verifier_adopts_stale_proof`, `restarted_gateway_adopts_stale_proof`). So the stale node now refuses to start if no peer has its proof and a third of the stake lacks it.

**Limits.** That check misses a node that starts before the verifiers, or whose data directory holds the proof. A gateway still adopts such a proof if it changes the verifiers, and then stops. It sees the same messages as when retired keys have forged its head, where ignoring the proof would give wrong answers.

**Tests.** `tests/cases/operator/stale_epoch_proof_stops_restored_cluster.py`, `tests/test_restore_epochs.py`.
