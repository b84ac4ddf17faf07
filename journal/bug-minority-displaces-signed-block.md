# One faulty verifier makes an honest sequencer replace a signed block

**Found by** reading (K51), and on real processes by the independent test of the core at cf09303. The search for the same mistake found the second path.

**How it showed.** Verifiers with half of the stake signed a block, one was paused, and one reported a failed execution. Another block became final at that height.

**Cause.** After two views without a lock, a failure report of any stake counted. Also, the tip of the highest view always won, so one verifier's report
of a faulty sequencer's rival outranked a block that a blocking set had signed.

**Fix.** Only a blocking set's failure reports count, which removed the count of failed views. The choice first keeps the blocks that a blocking set reports.

**Cost.** If dissenters and stopped verifiers together hold a third of the stake, the log now waits until one returns. Before, it continued without the block.
`block_that_no_quorum_can_reproduce_is_passed_over` asserted that replacement, which contradicts the brief. The first test below replaces it, with the same faults.

**Tests.** `minority_that_reports_a_failed_execution_displaces_no_signed_block` and `rival_of_a_minority_displaces_no_block_that_a_blocking_set_signed`,
which both fail without the fix, and `tests/cases/core/k51_signed_block_passed_over.py`.
