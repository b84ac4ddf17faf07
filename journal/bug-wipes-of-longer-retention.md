# Wipes erased what verifiers with a longer retention kept

Found by the independent test of storage at cf09303. Two verifiers kept seven years. Each was `history_safe` seconds after
its wipe, so the second wipe erased their old blocks.

**Cause.** A node with any `retention` never counted as a keeper. A statement had only the expired height, which is 0 on a
wiped node and on every node before the first pruning, so it could not tell 90 days from seven years.

**Fix.** A statement now has `lifetime_ms`. A node that lacks a block is `history_safe` only if a majority of the stake, or
two observers, keep it at least as long. That also closes K3, where liars and a pruning minority passed for a pruning
majority: the honest pruners' lifetime is too short to count. Inferring lifetimes from expired heights was tried on paper,
and rejected: statements are not simultaneous, so equal retentions looked different.

**Cost.** Borsh rejects a further field, and a new message would make every older peer log a warning in each round. So the
value is encoded as one more accepted loss, at a height above 2^63, which older nodes sign, verify and ignore. A wiped keeper
is `history_safe` only after its backfill.

**Tests.** `tests/cases/storage/wipes_lose_blocks_of_longer_retention.py`, `copy_replaces_only_one_that_lasts_no_longer`,
`liar_and_pruning_minority_do_not_make_a_wiped_keeper_safe`.
