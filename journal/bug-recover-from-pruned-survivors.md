# Recovered verifiers never caught up from pruned sequencers and observers

**Found by** the independent test of the operator's tools at cf09303.

**Symptom.** Every verifier kept asking for block 1.

**Cause.** Only a third of the stake could prove that a block was pruned, and the survivors have none.

**Fix.** A state sync also starts once the gap is 5 s old, one peer claims to have pruned the block, and a quorum has answered that it lacks it. Within the fault model no quorum lacks a certified block for that long. Timeouts do not count, so one liar and a partition start nothing.

**Tests.** `tests/cases/operator/recover_from_pruned_survivors.py`.
