# A submitter in an overload sends only ids that expire

**Partly fixed.** **Found by** the independent check of the intake (K67) and the simulator (K46), and on real processes by the independent test under stress at cf09303.

**How it showed.** With an id window below the submitter's timeout, a long overload gave few receipts or none.

**Cause.** The backlog sent the oldest operations that had 1 s left, however long an envelope needed to reach a block.

**Fix.** Once an envelope's ids have expired in transit, the backlog expects twice that transit time, and passes over older operations while it has newer ones.
The age of unanswered envelopes was rejected as the measure, because a stall of 4 s would then drop payments that can still commit.

Receipts in 30 s of the simulator, with blocks of 64 operations and 8,000 transfers/s offered, one seed:

| Id window | Longest sync | Before | After |
| --- | --- | --- | --- |
| 8 s | 250 ms | 261 | 9,677 |
| 5 s | 250 ms | 588 | 3,544 |
| 2 s | 100 ms | 13,384 | 29,788 |
| 2 s | 250 ms | 124 | 278 |
| 8 s | 450 ms | 0 | 52 |

**What remains.** In the last two rows even new ids expire. A trace showed credits of 3,000 for a window of about 240, so they probably expire in the sequencer's queue:
a held-back stream's credit grows by the speed of execution, which ignores the disks. Letting a large envelope exceed a block's limit changed nothing.

**Tests.** `submitters_keep_getting_receipts_while_their_backlog_outlasts_the_id_window`. `tests/cases/stress/k46_every_id_of_a_submitter_expires.py` is still expected to fail.
