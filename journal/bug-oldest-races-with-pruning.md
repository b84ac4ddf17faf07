# `--from oldest` failed if every node pruned during its search

**Found by** repeating the checked command of `tests/cases/connectors/sink_advises_oldest_again.py` at 766eaa6f: 8 of 353 runs failed, so that case failed now and then.

**Symptom.** With a short `retention`, `sink --from oldest` exited with "no node holds the next entries", and advised `--from oldest`. The feed uses the same search. No answer was wrong.

**Cause.** The search lists each node's first height, and then reads those. Nodes whose pruning waits for the same snapshot prune together, so all listed heights could be gone, which counted as permanent.

**Fix.** After such an error the heights are listed again, three times in all. A sink that only compares the oldest position with a recorded start no longer reads that position's header a second time.
0 of 299 runs failed afterwards. A start that is pruned before its entries are read still fails, as it must.

**Cost.** Two more listings before that error.

**Test.** `heights_that_are_pruned_after_their_listing_are_listed_again` in `crates/tools/src/follow.rs`.
