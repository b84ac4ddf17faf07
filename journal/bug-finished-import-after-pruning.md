# A finished import failed when it ran again after pruning

**Found by:** reading (K48); reproduced by the independent test of the connectors at cf09303.

**Symptom:** The repeated command exited with 1 and `history_pruned`. Nothing was paid twice.

**Cause:** Only the log knew the rows' results. The record that closes a batch did not say whether all were committed.

**Fix:** That record now says so in its `name`, which no release reads from a closing record. If the lookup finds the blocks pruned, such a batch exits with 0.

**Cost:** None. A batch with rejected rows, or one that an earlier release closed, is still refused, because its results cannot be known.

**Test:** `tests/cases/connectors/k48_finished_import_after_pruning.py`.

**Found by an independent test of that fix:** a corrected batch failed earlier, in a scan, and `import accounts` failed too. The scan's error now counts as well.
Accounts are sent again and get `account_exists`, since only the pruned block knew who opened them (`corrected_import_refused_after_pruning.py`).
