# An import that could not read the log did not say how to continue

- **Found by** `test_interrupted_import_pays_each_row_once_and_in_order`, which failed at times on a busy machine.
- **Cause:** the sequencers died between a block's commit votes and its certificate, so no fresh read was possible. That error lacked the
  advice that every other temporary failure of an import has.
- **Fix:** every temporary read error of an import says to run the same command again. No cost.
- **Failed attempt:** the advice on the read of the accounts alone. The read of the batch records then failed the same way. Moving the advice
  to the submission then removed it from the first read, so it now wraps the whole command.
- **Test:** the same one, which reaches this path only in that race, and `tests/test_tools_import_outage.py`.
