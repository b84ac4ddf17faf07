# An import logged rounded and truncated references

**Found by:** the independent test of open leads at cf09303.

**Symptom:** `2.54712E+11` and a cut-off last reference were logged despite control totals.

**Cause:** Both checks applied only to integers that a total covers.

**Fix:** A reference in a spreadsheet's scientific notation is refused, as is an unterminated last `reference` or `code` without
`--expect-checksum`.

**Cost:** Such a file needs its last line break.

**Test:** `tests/cases/leads/import_logs_damaged_reference.py`, `tests/test_tools_import_conflicts.py`.

**Found by an independent test of the first fix:** an unfinished batch with such a value could not be finished after the
upgrade. The new checks now apply only to a new batch (`test_tools_import_conflicts.py`).
