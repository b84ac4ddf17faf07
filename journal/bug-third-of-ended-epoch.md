# A read at a minimum height believed a third of an ended epoch's keys

**Found by** the argument in [retired-keys.md](retired-keys.md) (K19, W10).

**How it showed.** In the mock cluster, one verifier with a retired key denied an open hold to a reader that knew only its epoch, although current nodes were reachable.

**Cause.** Without a freshness round, nothing showed that the reader's epoch was the latest, nor that the claimed height existed.

**Fix.** Before it believes a blocking set about a hold, a signer, a missing account or a history, such a reader needs a certificate at that height. Unless that is from the last 2 s, it also asks every address for a later epoch.

**Cost.** While the log is stopped, such a read waits up to 2 s for silent nodes.

**What remains.** A reader that reaches no node of a later epoch still believes that third, up to the height of the boundary. It sees an old certificate, a third of the stake and silence,
exactly as when the log has stopped, and a minimum height must be answered then. Only refusing those reads without a quorum, or Merkle proofs of absence, would close it.

**Attempt, not kept.** Requiring a quorum's round whenever the head is not recent closed it, and passed the other tests of the mock cluster. But every outage of a quorum would then refuse
holds, signers, missing accounts and histories at a minimum height, which are promised to need no quorum. That takes only an ordinary fault. The bug takes stolen keys, and a checkpoint prevents it.

**Test.** `third_of_a_past_epoch_denies_no_hold_*` in `crates/client/tests/mock_cluster/epochs.rs`. The second is expected to fail.
