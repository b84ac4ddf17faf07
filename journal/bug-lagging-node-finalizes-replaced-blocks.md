# A node that was catching up during a restore served the replaced log

**Found by** the independent test of the operator's tools at fa96976b.

**Symptom.** A replaying verifier was paused while the others were restored. It resumed, reported no fork, served a replaced balance and called a dropped payment `committed`.

**Cause.** Heads were compared only when a connection opened, and its own was then a kept block. The restored peers filled its gap, and it finalized the replaced blocks that it had buffered.

**Fix.** Whenever its final height changes, a node compares its head with the later heads that its peers have announced.

**Cost.** One comparison of timestamps for each peer and finalization. The node publishes those blocks just before it stops.

**Test.** The case `operator/lagging_node_finalizes_replaced_blocks`.
