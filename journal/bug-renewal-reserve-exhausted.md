# A keyed repeat paid again once the reserve for renewals was used up

**Found by** a review of the fix that added the reserve.

**How it showed.** With `max_keys` plus the reserve in the queue, a lookup returned the first results and renewed nothing. The identical request then paid again once the key was due.

**Cause.** One key can gain a copy every 60 s, so the queue needed a bound, and the bound refused renewals.

**Fix.** Beyond the reserve a renewal lasts two key periods instead of one. A key then gains at most one copy in a period, and no new key enters a full queue, so the
queue stays within the reserve plus three times `max_keys`.

**Cost.** That much memory and disk in the worst case. Such a copy delays the removal of the keys behind it by up to a period, during which new keys may be `pending`.

**Test.** `crates/ledger/tests/ledger/key_renewal.rs`.
