# A restart let a verifier's removal drop the only copy

Found by the independent test of the operator's tools at cf09303. The removal waited correctly until the verifier was down
for 4 s.

**Cause.** A silent verifier or sequencer was assumed to keep nothing.

**Fix.** Each node stores its peers' last stated lifetimes in `peer-lifetimes.toml`. A silent node is assumed to hold every
block for that long. Its last ranges would not do: the others go on pruning, so an ordinary dead verifier would soon look
like the last holder.

**Cost.** One small file beside the key. A member that never heard from the leaving node does not object. K10 stays a limit:
no ledger rule can show what a disk holds, and a member may delete a copy after any proof.

**Tests.** `tests/cases/operator/silent_verifier_leaves_with_history.py`.
Also `tests/test_last_copies.py`.
