# An id that expired on its way left its neighbors `linked_failed`

**Found by** a review of the fix for keyed groups with an expired id.

**How it showed.** A keyed group was sent with current ids, and one expired before its block. The request paid under new ids and was answered rightly, but a lookup of
another of the caller's ids said `rejected`.

**Cause.** The ledger gave every admitted id of a failed group an outcome.

**Fix.** From protocol version 3 on, every member of a keyed group with an expired id is `out_of_window`. That depends only on the block's time, so it precedes the
remembering of ids, and sequencers do not count such ids as new. Clients stop waiting for them, and keep them in the next attempt. Key lookups are exempt.

**Cost.** A ledger rule. A package of 0.2.0 sees such a group as `pending` until its other ids have expired too.

**Regressions,** which the fix's tester found. The client restored a caller's expired id when its replacement had stayed unused, so ids that expired one after another alternated until
the timeout. And it kept waiting for a new id beside an expired one that had an outcome. Both have tests in `keys.rs`.

**Rejected.** No margin in the client closes the interval, since an envelope cannot be withdrawn. Refusing the whole envelope would keep the other groups of a signed one from paying.

**Test.** `tests/cases/clients/id_expires_before_its_block.py`, `crates/ledger/tests/ledger/key_renewal.rs`, `id_whose_neighbor_expires_on_the_way_pays` in `crates/client/tests/mock_cluster/keys.rs`.
