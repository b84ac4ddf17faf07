# A gateway's metric for `node_report` was always 0

**Found by** comparing a gateway's status with its metrics on real processes.

**Cause.** Only a status request asked the nodes, and a scrape must not wait for them.

**Fix.** The gateway reads its own status every 5 s, and keeps those problems for the metric. The alert `AttestlogProblem` excludes the kind, because each node raises its own.

**Cost.** Two queries every 5 s, and one to each node while the log is stopped. The earlier rules repeat a sequencer's alert for each gateway.

**Test.** `test_lost_quorum_names_the_verifiers_and_the_stake` in `tests/test_health.py`.
