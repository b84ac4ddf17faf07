# A node without an anchor reports its wall clock as the cluster's time

**Found by** reading, after the same bug in the gateway.

**Cause.** The status always held the time with which the node would vote. Without a quorum, that is its wall clock.

**Fix.** Without an anchor, or a quorum's estimate that is not before the last block, `clock_us` is 0. Readers skip it, `/v1/time` answers 503, and the status omits `time`.
An estimate must count, because a cluster can run on estimates for long.

**Tests.** `node_without_an_anchor_offers_clients_only_an_estimate_that_a_quorum_gave` and `tests/cases/core/lone_node_reports_wall_clock.py`.
