# The sink repeated a transaction that always timed out

**Found by:** the independent test of failures reported for similar systems, at cf09303.

**Symptom:** With a backlog and a slow database it stored nothing.

**Cause:** Both the size and the timeout were fixed.

**Fix:** The size falls to a quarter after a timeout, and doubles after a quick commit. One block is still never split.

**Test:** `tests/cases/reports/sink_repeats_oversized_transaction.py`.
