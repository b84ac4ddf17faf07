# An import paid 2 for the amount 2,750

**Found by:** an earlier independent check (K16); reproduced by the independent test of the connectors at cf09303.

**Symptom:** The row `1,2,2,750` under `debit,credit,amount,reference` paid 2.

**Cause:** The omitted last value hid the extra field from the check of the field count.

**Fix:** An unquoted amount of up to 3 digits, a comma and 3 unquoted digits are refused when the last column is optional, unless
a control total confirms them.

**Cost:** Files with small amounts before three-digit codes need quotes or `--expect-total`. A file that lost whole rows is still
valid CSV, which only control totals expose.

**Test:** `tests/cases/connectors/k16_split_amount.py`, `tests/test_tools_import_conflicts.py`.

**Found by an independent test of the first fix:** `1,50,000` and `2750,00` passed, and are now refused
(`import_pays_part_of_split_amount.py`). `27,50` still reads as an amount and a two-digit code, because that is a common valid
row.
