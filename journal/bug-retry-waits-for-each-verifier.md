# A read waited for each silent verifier in turn

**Found by** the independent stress test at cf09303.

**How it showed.** With 10 adjacent verifiers of 31 paused, retries took up to 6.5 s.

**Cause.** A read asked the nodes in the order of the genesis, and one more at each hedge.

**Fix.** The alternatives to the first choice are shuffled. From the third hedge on, each asks twice as many nodes, except for blocks and state chunks, whose
copies would fill a slow link.

**Cost.** A read that takes over 750 ms reaches more nodes.

**Tests.** `stress/retry_waits_for_each_paused_verifier`, `client/tests/mock_cluster/silent_nodes.rs`.
