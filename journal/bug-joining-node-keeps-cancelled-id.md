# A joining node kept the id of a cancelled proposal

**Found by** a second independent test of the operator's tools at cf09303.

**Symptom.** A second proposal gave a running joining node another id, and the change was not activated or the node exited.

**Cause.** The node read its id from `next-epoch.json` only at its start.

**Fix.** Until it has joined, the node follows that file, and executes itself again if its id changes. The network, the
replica and the core all hold the id, and changing it in place would need a new path through each for this one case.

The first fix checked the id only periodically, so the log could deliver the new roster first, and the network refused it. The check now also precedes each roster.

**Tests.** `tests/cases/operator/joining_node_exits_after_new_proposal.py`.
