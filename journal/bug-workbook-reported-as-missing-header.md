# An Excel workbook was reported as a CSV file without a header

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** "Found no header with the columns", which does not say what to change.

**Cause:** Nothing looked at the format of a file without a header.

**Fix:** The error names the format that the `infer` crate finds, if the file is binary.

**Cost:** One dependency.

**Test:** `crates/config/tests/csv_input.rs`.
