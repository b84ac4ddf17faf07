# `renew` in place dropped appended receipts

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** 1 to 12 receipts of a running backend were gone after each run, with exit status 0.

**Cause:** The rename did not check the input again.

**Fix:** A file that changed, or is open for writing (the kernel then refuses a lease), is skipped. Bytes that reach the old inode
between that check and the rename are appended to the new file.

**Test:** `tests/cases/connectors/renew_drops_appended_receipts.py`. Also `crates/tools/src/renew/in_place.rs`.

**Found by an independent test of the first fix:** two renewals at once still lost receipts. The check and the rename now hold the
directory's lock, and an input that was replaced just after it was opened still counts as in place (`in_place.rs`).

**Without the fixes,** the case lost 1 or 2 receipts in each of 10 runs, and both unit tests failed. No test covers the directory's lock.
