# A resumed import paid a row that another batch had paid

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** A batch was killed, another paid one of its rows with `--pay-again`, and the first ran again within its id window. It
paid the row again.

**Cause:** The comparison ran only before a new lease. Sending under an open lease, or under the ids of a 0.1.0 journal, bypassed
it. A paused process had the same gap.

**Fix:** `RepeatCheck` runs before every envelope, on every path. It compares all leases that were open at any time since the
batch began.

**Cost:** One fresh read of the batch records for each 2,048 rows. An import waits for a concurrent one with `--pay-again`. An
envelope that is already in flight cannot be recalled.

**Test:** `tests/cases/connectors/import_resume_skips_comparison.py`, `tests/test_tools_import_conflicts.py`.

**Found by an independent test of the first fix:** a comparison that waited for one batch missed another that began meanwhile. It
now repeats until no record is new (`import_sends_after_stale_comparison.py`).
