# A keyed retry from before the genesis paid again

**Found by** the independent test of recorded requests at cf09303.

**How it showed.** A cluster started from exported balances paid a request that the earlier cluster had paid.

**Cause.** Only `history_pruned` stopped the replacement of ids, and `before_genesis` did not.

**Fix.** Both only look the key up, and are otherwise `unknown`. A genesis with generated test accounts has no earlier system, so there the ids are
still replaced.

**Cost.** A backend whose clock is behind the genesis gets `unknown` until it has passed that time.

**Test.** `tests/cases/record/keyed_retry_before_genesis_pays_again.py`. `clients/tests/test_retry_table.py`.
