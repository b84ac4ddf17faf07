# The feed repeated entries after a kill during a write

**Found by:** argument (K17); reproduced by the independent test of the connectors at cf09303.

**Symptom:** A kill between the write and the cursor's update, then `gzip`, repeated that write.

**Cause:** Without the rotated file the feed chose the lower position.

**Fix:** It reads gzipped files. If none is found, also after a power loss, it stops and names the positions until `--resume-from`
chooses.

**Test:** `tests/cases/connectors/k17_kill_during_write.py`. Also `crates/tools/src/feed/tests.rs`.
