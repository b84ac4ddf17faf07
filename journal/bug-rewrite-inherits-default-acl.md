# A rewrite added the directory's default access control list

**Found by:** the independent test of the guards at cf09303.

**Symptom:** Another user could read a replaced export.

**Cause:** The new file inherited the list, and it was replaced only if the old file had one.

**Fix:** It is removed otherwise.

**Test:** `tests/cases/guards/rewrite_inherits_default_acl.py`.
