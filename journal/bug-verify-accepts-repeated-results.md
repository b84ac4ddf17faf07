# `verify` counted a repeated receipt again

**Found by:** the independent test of open leads at cf09303.

**Symptom:** One payment verified three times, and an unrelated one as a linked entry.

**Cause:** Each receipt was checked alone.

**Fix:** Repeats are printed once, since an honest reply can have them. A linked entry must be a linked neighbor of a result.

**Test:** `tests/cases/leads/verify_accepts_repeated_results.py`.
