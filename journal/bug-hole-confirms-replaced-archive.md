# A hole confirmed the archive of a replaced log

**Found by** the second independent test of the operator's tools.

**Symptom.** A node that had missed a restore returned with an empty disk and its old archive, after its peers had pruned that height. Another observer backfilled from
that archive, and the gateway answered `committed` for a replaced payment.

**Cause.** No hash crosses a hole. An archive trusted every run below its manifest, which passes a hole once no peer fills it, and a backfill trusted a sole holder.

**Fix.** Both check the block's time against [the recoveries](bug-long-outage-hides-history.md). Such an archive is reported as that of another log.

**Cost.** A lying member can make a node whose archive has a hole suspend its pruning, with a `maintenance` problem.

**Tests.** The case `hole_confirms_replaced_archive`, and `accepted_loss_anchors_no_block_whose_time_a_recovery_has_replaced`.
