# `export` and `backup` accepted a replaced log

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** An observer that missed a restore gave three payments that the ledger lacked, and not an acknowledged one.

**Cause:** The freshness check compared only entry counts.

**Fix:** Verifiers with a third of the stake must hold the disk's last header. One proof would not do, since the replaced log has
valid certificates. A contradiction also refuses exports of past heights.

**Cost:** A disk whose last block the verifiers have pruned needs `--min-height 0` or `--allow-gaps`.

**Test:** `tests/cases/connectors/export_of_replaced_history.py`, `tests/cases/leads/backup_of_replaced_history.py`.
