# An archive kept the epoch proof of a replaced log

**Found by** the second independent test of the operator's tools. After a restore that lost an epoch change, the archive failed an offline audit and could not be restored.

**Cause.** An archive got every proof that its node knew, also those above its last block, and a stored one was never compared.

**Fix.** Each new last segment leaves exactly the proofs up to its end, which also repairs existing archives.

**Test.** The case `archive_keeps_replaced_epoch_proof`.
