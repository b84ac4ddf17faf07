# A peer's read error ended a backfill for good

Found by the independent test of the fixes to retention.
A wiped observer recorded its gap as pruned while the only archive was unreadable. The fix for a raised retention had caused
this, by trusting any pruning majority. Now only stake that keeps blocks as long as the node counts. A node with a longer
retention than the others needs `accept-loss` for blocks that no longer exist.

**Test.** `tests/cases/storage/read_outage_ends_backfill_permanently.py`.
