# A restart let a verifier's removal drop the only copy

Found by the independent test of the operator's tools at cf09303. The removal waited correctly until the verifier was down
for 4 s.

**Cause.** A silent verifier or sequencer was assumed to keep nothing.

**Fix.** Each node stores its peers' last stated lifetimes in `peer-lifetimes.toml`. A silent node is assumed to hold every
block for that long. Its last ranges would not do: the others go on pruning, so an ordinary dead verifier would soon look
like the last holder.

**Cost.** One small file beside the key. K10 stays a limit:
no ledger rule can show what a disk holds, and a member may delete a copy after any proof.

**Tests.** `tests/cases/operator/silent_verifier_leaves_with_history.py`.
Also `tests/test_last_copies.py`.

## New members had never heard from it

Found by the independent test of the operator's tools at 766eaa6f. One change replaced every node while the verifier with the only archive was down, and activated.

**Cause.** A member left a silent node of unknown lifetime to the members that know it, but only the next epoch's members sign.

**Fix.** The oldest verifiers of the next epoch, up to just over a sixth of its stake, assume that such a node keeps every block for ever. Their objection prevents the activation.
If every member did, a new verifier could not replace a dead one in a cluster that prunes, because each new key must sign.

**Cost.** If those verifiers never heard from a dead node, or have lost `peer-lifetimes.toml`, its removal needs `accept-loss` unless the remaining nodes keep every block.

**Test.** `oldest_remaining_verifier_takes_a_silent_stranger_for_a_keeper` in `crates/catchup/src/readiness.rs`.
The simulator has no such file, which made seed 7700076 with epochs wait for ever. It now supplies the cluster's `retention` for silent peers.
