# A new name paid a recorded import of release 0.1.0 again

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** After the upgrade step, a copy in another directory with `--batch` paid the payroll again.

**Cause:** The record's lease was scanned, but the old ids lack its time, so it seemed to have paid nothing.

**Fix:** Such a record with the same rows makes the comparison fail, unless its journal is present. Edited copies are found by the
scan of `bug-import-lost-released-journal.md`.

**Cost:** For 5 days after the upgrade step such a copy needs `--pay-again`, even if the payments are older.

**Test:** `tests/test_stored_imports.py`.
