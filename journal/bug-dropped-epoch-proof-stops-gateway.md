# A returning node's proof of a dropped epoch stopped a gateway

**Found by** the tester of [the fix for nodes that missed a restore](bug-node-that-missed-a-restore.md).

**How it showed.** After a restore that dropped a change of one stake, an observer returned on its old disk. The running gateway adopted and stored its epoch proof, and answered 503 even after a restart.

**Cause.** A proof that contradicts the verified head counted whenever it changed the verifiers, since retired keys could have forged that head. A change of stake retires no key.

**Fix.** The proof is refused if the head is later, and its signers with unchanged keys are a third of the new stake.

**What remained.** A starting client has no head to compare: [bug-new-client-adopts-dropped-epoch.md](bug-new-client-adopts-dropped-epoch.md).

**Test.** `tests/cases/connectors/returning_observer_stops_running_gateway.py`.
