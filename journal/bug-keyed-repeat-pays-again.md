# An answered retry paid again after the key period

**Found by** the independent test of recorded requests at cf09303, and that of the clients.

**How it showed.** A key paid at hour 0. At hour 20 a retry with a stale id got the first result. At hour 25 the same bytes paid again.

**Cause.** The range of replacement ids assumed that the key was bound within 12 hours of the ids of the request. Another request can have bound it
earlier, and the stale id left no trace in the log.

**Fix.** In protocol version 3, a key lookup names the last time at which its request can pay, and the ledger renews a key that would be due by then.
A request whose ids are not logged answers only after such a lookup. `crates/client/src/submitter/keyed/decision.rs` holds the whole decision as one
table. Rejected designs: renewing on every `duplicate_key` or every lookup lets retries keep a key forever and fail at a full capacity; a lookup
before each replacement adds entries to every payment of a backend with a wrong clock; a deadline of the caller's choice blocks the front of the
queue. A renewal lasts 60 s longer than a period, or one token could add a copy with each block and slow every search for that key.

**Cost.** Such a retry takes one more block. Ids about 12 hours or more ahead are `pending` even with a bound key. A cluster keeps the bug until it switches to version 3. No fix is possible for a request whose ids 4fc387a replaced across more than 12
hours: once its key is due, the log holds neither its ids nor a live key.

**Test.** `tests/cases/record/repeated_keyed_retry_pays_again.py`, `tests/cases/clients/keyed_repeat_with_same_id_pays_again.py`.
`crates/ledger/tests/ledger/key_renewal.rs`, `clients/tests/test_retry_table.py`. Its first run found that a bound key beside the id of another
request was `committed` and later `conflict`; the key now decides both.

**Failed attempts.** An independent test of the first fix paid twice in two ways. A renewal without capacity answered `pending`, which asked for the
repeat that paid; renewals now ignore the capacity (`record/full_key_capacity_retry_pays_again.py`). The key was retained for the oldest id, which a gateway may
have generated; it is now the newest (`record/partly_generated_ids_pay_again.py`).
