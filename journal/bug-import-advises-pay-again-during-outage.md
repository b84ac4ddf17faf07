# An import advised `--pay-again` during an outage

**Found by** the independent test of the clients at 766eaa6f.

**Symptom.** Only an observer held the blocks of an earlier batch, and it was stopped. A new batch was refused with "retention has pruned height 8",
and the only advice that got past the error was `--pay-again`, which would have paid a repeated row again.

**Cause.** `report_repeats` gave the advice for proven repeats also if the comparison had failed for lack of answers.

**Fix.** If no row is known to be paid and the comparison failed because nodes did not answer, the error says to run the same command again, and does not
name `--pay-again`. The import's other reads treat blocks that a silent node may hold as an outage too. It costs nothing.

**Test.** `test_feed_and_import_stop_if_their_blocks_were_pruned_meanwhile` in `tests/test_tools_log_states.py`.

The scan of release 0.1.0's blocks dropped the error's type, and so still advised a new `--batch`, as the independent test of the clients' fixes at 002686db found. It now returns the error itself.
`tests/test_stored_imports.py` checks that.
