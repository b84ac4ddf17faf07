# An import that could not read its accounts did not say how to continue

- **Found by** `test_interrupted_import_pays_each_row_once_and_in_order`, which failed once on a busy machine at ba072926.
- **Cause:** the sequencers died between a block's commit votes and its certificate, so no fresh read was possible. That error lacked the
  advice that every other temporary failure of an import has.
- **Fix:** it says to run the same command again. No cost.
- **Test:** the same one, which reaches this path only in that race.
