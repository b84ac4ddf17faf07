# `restore --allow-gaps` copied nothing from a backup with one flipped bit

**Found by** the independent test of open leads at cf09303.

**Symptom.** The operator had to delete the whole damaged segment.

**Cause.** The option covered missing files, and every read error still ended the copy.

**Fix.** It copies the intact frames of a damaged segment, takes an older snapshot or none for a damaged one, and reads a source with a damaged manifest or journal as a node would.

**Tests.** `tests/cases/leads/restore_allow_gaps_refuses_damaged_backup.py`, `restore_with_gaps_copies_every_readable_block_whichever_file_is_damaged`.
