# A Turkish batch name in capitals paid again

**Found by:** the independent test of open leads at cf09303.

**Symptom:** `nisan` and `NİSAN` were two batches.

**Cause:** The lower case of İ is i with a combining dot.

**Fix:** Normalization drops that dot. Records hold only hashes, so the dotted spellings are also looked up; otherwise the fix
would itself pay stored batches again.

**Test:** `tests/cases/leads/batch_name_case_pays_again.py`, `crates/tools/src/import/name.rs`.
