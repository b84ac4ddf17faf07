# The feed took an excerpt for its rotated file

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** After `head -n 2 feed.jsonl > sample.jsonl` and `gzip feed.jsonl`, everything from line 3 was repeated.

**Cause:** Any recent file with the first line counted.

**Fix:** The gzipped file is read and preferred. After a removal, a short file of another name that is newer than the last write
is an excerpt.

**Test:** `tests/cases/connectors/feed_repeats_after_excerpt.py`.
