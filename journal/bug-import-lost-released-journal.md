# An import of release 0.1.0 was paid again without its journal

**Found by:** an earlier independent check (K14); reproduced by the independent test of the connectors at cf09303.

**Symptom:** With the journal and the results file deleted, a payroll was paid twice.

**Cause:** That release kept no batch records, and the comparison read only those and local files.

**Fix:** The comparison also reads the blocks of format 1 in its period. Account histories would be quicker for one payer, but
need a query for each payer.

**Cost:** Any equal transfer from before the upgrade causes a refusal, and an import without a name reads that whole part of the
log. If all those blocks are pruned, the payment cannot be found: the genesis does not say which release created it, so a refusal
would stop every cluster with retention.

**Test:** `tests/test_stored_imports.py`.

**Found by an independent test of the first fix:** the scan gave up while the only holder was down, and a continued journal
skipped it. The first is now a refusal, and the second is compared with all payments since its first id
(`import_repays_while_holder_is_down.py`, `released_import_repays_rows_of_copy.py`).
