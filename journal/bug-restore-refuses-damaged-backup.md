# `restore --allow-gaps` copied nothing from a backup with one flipped bit

**Found by** the independent test of open leads at cf09303.

**Symptom.** The operator had to delete the whole damaged segment.

**Cause.** The option covered missing files, and every read error still ended the copy.

**Fix.** It copies the intact frames of a damaged segment, takes an older snapshot or none for a damaged one, and rebuilds a damaged or missing manifest. A first version also read a damaged journal as a node would. The test of the fix showed that the backup then ended at the damage without any reported gap, so that is an error again.

**Tests.** `tests/cases/leads/restore_allow_gaps_refuses_damaged_backup.py`, `restore_with_gaps_copies_every_readable_block_whichever_file_is_damaged`.
