# `backup` and `audit` passed over a damaged epoch proof

**Found by** the independent tests of the operator's tools and of the connectors at cf09303.

**Symptom.** After one flipped bit, both exited with 0. The restored nodes were ready in epoch 0 with a log of epoch 1, and no block became final.

**Cause.** Reading the proofs stopped silently at the first bad one, and nothing compared them with the final header's epoch.

**Fix.** A copy takes lost proofs from `epochs.bin` if they match the log, and otherwise fails. The audit's checksums cover the proofs. A node whose log is ahead of its proofs waits for a peer.

**Tests.** `tests/cases/operator/backup_without_epoch_proofs.py`, `tests/cases/connectors/audit_passes_damaged_epoch_proof.py`, `lost_proof_fails_the_checksums_and_fails_a_backup_unless_it_is_known`.
