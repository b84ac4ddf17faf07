# The comparison of an import could join blocks of two logs

**Found by:** an independent tester of the clients, by reading the code. It was not reproduced on real processes.

**Symptom:** After a restore, a lying node that kept the replaced blocks could hide rows that another batch had paid, so they would be paid again.

**Cause:** The scan checked each reply's certificate, but no hash link between two replies. Replaced blocks keep valid certificates.

**Fix:** Each block of a scan must extend the one before. A scan of a lease starts at its record, which the replaced log lacks.

**Cost:** Such a node makes the import fail, and it must be run again.

**Test:** `block_of_a_replaced_log_does_not_continue_a_scan`.
