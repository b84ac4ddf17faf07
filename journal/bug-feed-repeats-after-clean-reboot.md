# The feed repeated entries after a clean reboot

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** SIGTERM, a reboot and a moved output repeated 200 to 301 entries.

**Cause:** A signal or an error skipped the last sync.

**Fix:** Every exit syncs both files, and marks the cursor as stopped.

**Test:** `tests/cases/connectors/feed_repeats_after_clean_reboot.py`.
