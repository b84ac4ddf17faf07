# Observer wipes lost blocks that the verifiers then pruned

Found by the independent test of storage at cf09303. The observers backfilled from the newest block while the verifiers
pruned from the oldest.

**Cause.** Copies that were about to be pruned counted like permanent ones.

**Fix.** An observer's gate and `history_safe` count only copies that last as long as its own; see [the
lifetimes](bug-wipes-of-longer-retention.md). Pruning is not delayed for a backfill, because one observer could then fill
every disk.

**Cost.** A cluster with `retention`, one observer and no archive reports `history_at_risk` from its first day, and not only
from its first pruning.

**Tests.** `tests/cases/storage/wipes_before_first_pruning_lose_blocks.py`, `copy_replaces_only_one_that_lasts_no_longer`.
