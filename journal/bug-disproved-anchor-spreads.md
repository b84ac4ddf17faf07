# A lagging verifier makes a cold start adopt a time that no clock has shown

**Found by** the independent test of the clients' record, after the first fixes to cf09303.

**How it showed.** All machines booted 3 hours slow after 10 minutes without power. With every clock corrected, the cluster stayed 604 s behind.

**Cause.** One verifier's own last block was a day old, so it took the slow time as its anchor. When it caught up, it raised that anchor to the last block's time,
and the others adopted it while half of their clocks were corrected.

**Fix.** A node discards an anchor that the last block disproves, unless the median would repair it. It also adopts no anchors that are before its last block.

**Tests.** `lagging_verifiers_spread_no_anchor_that_the_last_block_disproves` and `tests/cases/record/lagging_verifier_anchors_cold_start.py`.
