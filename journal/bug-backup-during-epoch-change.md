# A backup held the proof of a boundary above its last block

**Found by** the independent test of the operator's tools at cf09303.

**Symptom.** 4 of 48 backups taken during epoch changes passed their audit, and `recover` then refused the restored cluster.

**Cause.** `backup` copied every stored proof, and a node can know a proof before it has the boundary.

**Fix.** A copy holds exactly the proofs up to its final header. `restore` uses the same code, so existing backups and archives are repaired too.

**Tests.** `tests/cases/operator/backup_during_epoch_change.py`, `backup_holds_exactly_the_proofs_up_to_its_final_height`.
