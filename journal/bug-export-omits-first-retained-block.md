# No export had a node's first retained block

**Found by:** the independent test of open leads at cf09303.

**Symptom:** The archive ended before it, and `--from` needed its pruned parent.

**Cause:** The scan began at a certified parent header.

**Fix:** It can begin at the first block's own certified header.

**Test:** `tests/cases/leads/export_omits_first_retained_block.py`.
