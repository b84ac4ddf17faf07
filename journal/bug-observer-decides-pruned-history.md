# One observer decided a pruned history

**Found by** a second reading of the code (K11, K12, K37), and reproduced by the independent test of the leads at cf09303.

**How it showed.** A faulty observer added a `duplicate` of 777,777, hid a payment for 5 s after the honest one had been slow, or ended each page after one position.

**Cause.** Only outcomes were proven, a demoted or slow observer was left out, and `next_position` was believed.

**Fix.** Entries without a receipt by id are proven by position. Every observer is asked, and must return a page, prove itself faulty, or lack the period.
A page with a successor must end after one of its proven entries. A page whose check failed for a passing reason was also dropped, and now fails the read.

A tester then found that the page of a verifier with a longer retention was discarded. It is now merged if it arrives within a fifth of the timeout.

**Failed attempt.** If every observer lies while that verifier is silent, an entry is still omitted. Requiring each verifier's page fixes that, but then one silent verifier fails the history
(`history_of_a_pruned_period_does_not_wait_for_a_silent_verifier`). The reader cannot tell the two cases apart without scanning the blocks.

**Cost.** While an observer that may hold the period is down, a gateway answers 503 for that period and names it. Before, it answered from the others.
Accepting two equal pages instead would still be wrong with two faulty observers, and would not help a cluster with two. A scan of the blocks would prove completeness, but reads months of them for one page.

**Test.** `tests/cases/leads/k11_*.py`, `k12_*.py` and `k37_*.py`. `crates/client/tests/mock_cluster/history.rs`.
