# The sink repeated a transaction that always timed out

**Found by:** the independent test of failures reported for similar systems, at cf09303.

**Symptom:** With a backlog and a slow database it stored nothing.

**Cause:** Both the size and the timeout were fixed.

**Fix:** The size falls to a quarter after a timeout, and doubles after a quick commit. The first fix never split a block, so one that took over
15 s still stopped the sink. Such a block is now stored in parts. The cursor stays at its parent, and `chain_head` also holds the block's own hash,
so that a restore that replaces it is noticed.

**A failed attempt:** The first version kept the smaller size for later blocks, divided linked groups, and added a column for the hash. An independent
test showed that after one long lock it committed half of a group, waited for every reader of the cursor, and needed the table's owner.

**Cost:** The table can end inside a block, and a sink of 0.2.0 refuses such a cursor.
One linked group cannot be split, so its timeouts double instead, up to 16 minutes. A connection that is cut during such an attempt is noticed that much later.

**Test:** `tests/cases/reports/sink_repeats_oversized_transaction.py`, `tests/test_tools_sink_parts.py`.
