# An export with an overdrawn wallet was no valid accounts file

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** A wallet below a tightened limit blocked the whole file.

**Cause:** The file's check was stricter than the ledger.

**Fix:** A negative wallet needs only an explicit `min_balance`.

**Test:** `tests/cases/connectors/exported_balances_refused.py`.
