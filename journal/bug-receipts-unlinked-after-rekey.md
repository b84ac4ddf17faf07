# A gateway returned receipts of retired keys without a link

**Found by** the second independent test of the clients.

**How it showed.** After a rekey, a retry's reply verified as `unconfirmed`, and a package's lookup of 200 earlier payments stayed `PENDING`.

**Cause.** The gateway's reader linked a proof to its epoch's boundary only if it had not verified that certificate earlier. The package then fetched each link in sequence, within 3 s.

**Fix.** The reader links every proof of retired keys. A package, which still needs links for a node's reply, fetches 32 at a time.

**Test.** `tests/cases/clients/retry_reply_does_not_verify.py` and `lookup_after_rekey_stays_pending.py`.
