# An old accepted loss let wipes erase new blocks

Found by reading the code (K1), and shown by the independent test of the operator's tools at cf09303. A restore had given the
accepted heights to new payments.

**Cause.** A loss had only heights.

**Fix.** `accept-loss` also records a time by which the log had reached them. A later block at such a height proves another
log, and the node then cuts the loss back in its file. The hash of the next block was rejected: a node that has pruned or not
yet backfilled that block could not check it, while the final block's time shows the restore at once.

**Cost.** Earlier releases refuse a file with the new field. Losses that they recorded stay valid, so delete those before a
restore.

**Tests.** `tests/cases/operator/k1_accepted_loss_outlives_restore.py`,
`crates/storage/tests/storage/retention/last_copies.rs`.
