# An import paid 2 for the amount 2,750

**Found by:** an earlier independent check (K16); reproduced by the independent test of the connectors at cf09303.

**Symptom:** The row `1,2,2,750` under `debit,credit,amount,reference` paid 2.

**Cause:** The omitted last value hid the extra field from the check of the field count.

**Fix:** An unquoted amount of up to 3 digits, a comma and 3 unquoted digits are refused when the last column is optional, unless
a control total confirms them.

**Cost:** Files with small amounts before three-digit codes need quotes or `--expect-total`. A file that lost whole rows is still
valid CSV, which only control totals expose.

**Test:** `tests/cases/connectors/k16_split_amount.py`, `tests/test_tools_import_conflicts.py`.
