# A new name paid the rows of an unfinished correction again

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** Six days after an interrupted correction, its file under a new name paid the first attempt's rows again.

**Cause:** Only the leases with the corrected content were compared, and not the earlier ones that had paid.

**Fix:** All leases of the unfinished batch are compared, whichever of its files is imported.

**Test:** `tests/cases/connectors/import_repays_unfinished_correction.py`.
