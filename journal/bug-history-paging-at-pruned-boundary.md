# Paging a history out of a pruned period got 503

**Found by** the independent test of storage at cf09303.

**How it showed.** With a `from_time` in the pruned period, the first page beyond that period failed at every attempt.

**Cause.** A verifier resolved both lower bounds to heights, although one of them excluded the pruned period and the other lay in it.

**Fix.** A bound in the pruned period resolves to the oldest retained block.

**Test.** `tests/cases/storage/history_paging_fails_at_pruned_boundary.py`. `one_bound_may_lie_in_the_pruned_period` in `crates/history/tests/history.rs`.
