# `completeOnTimeout` made the Java follower skip entries

**Found by:** a second independent test of the clients.

**Symptom:** It delivered 53 to 56 of 61 entries.

**Cause:** A batch counted as delivered if the caller's future completed with any value.

**Fix:** It counts only if that value is the batch.

**Test:** `tests/cases/clients/java_follower_skips_after_default_value.py`.
