# Blocks that awaited archiving counted as archived

Found by the independent test of the fixes to retention.
An observer with a long retention and a still empty archive held the only copy, every node was `history_safe`, and one wipe
lost it. The fix for lifetimes had caused this. A block that awaits archiving now counts as archived only while a majority holds it.

**Test.** `tests/cases/storage/unarchived_blocks_count_as_archived.py`.
