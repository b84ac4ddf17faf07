# A returning node's proof of a dropped epoch stopped a gateway

**Found by** the tester of [the fix for nodes that missed a restore](bug-node-that-missed-a-restore.md).

**How it showed.** After a restore that dropped a change of one stake, an observer returned on its old disk. The running gateway adopted and stored its epoch proof, and answered 503 even after a restart.

**Cause.** A proof that contradicts the verified head counted whenever it changed the verifiers, since retired keys could have forged that head. A change of stake retires no key.

**Fix.** The proof is refused if the head is later, and its signers with unchanged keys are a third of the new stake.

**What remains.** A starting client has no head to compare, and a change of most keys leaves no such signers. Stop the node, and delete `epochs.bin`.

**Test.** `tests/cases/connectors/returning_observer_stops_running_gateway.py`. `replaced_epoch_stops_new_clients.py` is expected to fail.
