# A restarted gateway kept a pruned id pending while a node was down

**Found by** the test of [the fix for passing faults](bug-passing-fault-reported-as-pruned.md).

**Cause.** Only the gateway's own polls told it where a node's log begins, and a new process had none of a stopped node.

**Fix.** Each statement of holdings names the node's oldest block, and nodes pass their peers' last ones on to clients. For a node that it has never reached, the gateway takes the
latest start that verifiers with a third of the stake support.

**Rejected.** A file at the gateway would be wrong if the node backfilled while the gateway was down, and a final `unknown` is worse than `pending`.

**Cost.** Two fields in the holdings. The id stays `pending` if the verifiers have restarted too since that node stopped, or if it runs 0.2.0.

**Tests.** The case `restarted_gateway_keeps_pruned_id_pending`, and `crates/client/src/reader/retention.rs`. `restarted_cluster_keeps_pruned_id_pending` is expected to fail:
its fix needs the nodes to store their peers' statements.
