# One future id let a committed id pay again

**Found by** the independent test of recorded requests at cf09303.

**How it showed.** A committed payment was resent with a key, beside a new id 6 s ahead, and paid again.

**Cause.** One future id made the client replace all ids without trying the others.

**Fix.** Current ids stay in the group, so the ledger itself checks them. Stale ones are looked up first. A lookup of current ids was rejected as the
fix, since no proof shows that a current id is absent.

**Test.** `tests/cases/record/future_id_hides_conflict.py`. `clients/tests/test_retry_table.py`.
