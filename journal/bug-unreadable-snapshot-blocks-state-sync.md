# An unreadable snapshot kept a node down

**Found by** the independent test of storage at cf09303.

**Symptom.** When reading the newest snapshot failed with another error than EIO, the node neither used the older one nor finished a state sync.

**Cause.** Recovery, and the state sync's search for reusable chunks, propagated every error that does not count as damage.

**Fix.** Both skip such a snapshot. The definition of damage is unchanged, because damaged files are removed. It costs nothing.

**Test.** The case `unreadable_snapshot_blocks_state_sync`.
