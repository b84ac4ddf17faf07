# An archive without its first blocks gave no export

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** "The log is invalid at height 1", although the period was whole.

**Cause:** Currencies were always collected from the genesis on.

**Fix:** If that fails, the genesis accounts are used. An account that was opened later still needs the earlier blocks.

**Test:** `tests/cases/connectors/export_fails_on_later_archive.py`.
