# Three liars delay a payment by 5.4 s with blocks of 200 ms

**Found by** the simulator's search (K49). [liars-with-processor-time.md](liars-with-processor-time.md#what-remains) has the strategy.

**Cause.** A standby executes proposals without checking their signatures. To carry a block over it must check them, so it rolled back to the first unchecked
block and executed all eight again. That took 500 of the 650 ms of its term, and the backlog waited for another rotation.

**Fix.** A standby that has reported its stream checks the signatures of uncertified blocks once no block has become final for a progress timeout. It does that while
the liars still lead. No block is dropped, and a log that advances, even in an overload, costs it nothing.

| Variant | Seeds over 5 s | Slowest |
| --- | --- | --- |
| Before | 4 of 18 | 5.42 s |
| Check only the blocks that arrive after the stall | 3 of 18 | 5.40 s |
| Skip the check for blocks that a blocking set signed | 2 of 18 | 5.44 s |
| **Chosen** | 0 of 36 | 4.36 s |

The first two variants left the first blocks of the chain unchecked, and those force the rollback. Proposing each block as soon as it is executed was rejected:
verifiers take a proposal after the view's first lock as a new one, and would blame the leader for what it omits.

**The bound still fails with other strategies.** Two short searches from this one, of 12 s a run, found these. Each is a test in `attacks.rs` that is expected to fail.

| Strategy | Before these changes, 8 seeds | After |
| --- | --- | --- |
| Liars starve the standbys | 3 over 5 s, up to 6.8 s | 2 over 5 s, up to 6.3 s |
| A client floods too | 6.0 to 8.7 s | 6.7 to 7.9 s in five; in three a payment reached its timeout of 10 s |

[bug-limits-of-the-delay-bounds.md](bug-limits-of-the-delay-bounds.md) traces both.

**Test.** `three_liars_keep_the_bound_with_a_block_interval_of_200_ms`, now with 12 seeds. Seed 1 alone passed by chance after an unrelated change.
