# A disk held an epoch proof without the blocks up to its boundary

**Found by** the independent test of the operator's tools at cf09303.

**Symptom.** After a crash at a boundary and the loss of every verifier's disk, `recover` advised emptying the only copies of the log.

**Cause.** The proof's file became durable while the blocks before it were still buffered.

**Fix.** A node writes the blocks that it has up to the boundary, and syncs the journal, before the proof. A lagging node can still hold a proof alone. `recover` then advises a backup and a restore of that node, which discards the proof and keeps every final block.

**Cost.** One more sync in each epoch change.

**Tests.** `tests/cases/operator/recover_refuses_survivor_with_epoch_proof.py`.
