# `compare --height` omitted new members

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** It reported `identical` while a joined verifier was down.

**Cause:** It used the last stored epoch.

**Fix:** It searches for later epochs first, and fails if one begins meanwhile.

**Test:** `tests/cases/connectors/compare_omits_new_members.py`.
