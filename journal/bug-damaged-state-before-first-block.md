# Damaged memory before the first block stopped the only sequencer

**Found by** random simulator seeds (K36), which have excluded the case since.

**Cause.** A repair needs a certified state, and the genesis has no certificate. The log did not start until the node was restarted.

**Fix.** If a quorum has no block either, the node reloads the genesis accounts, and the core continues from them without a checkpoint.

**Test.** `only_sequencer_repairs_memory_that_is_damaged_before_the_first_block`.
