# In an overload, every id of a submitter expires

**Found by** the independent check of the intake (K67) and the simulator (K46), and on real processes by the independent test under stress at cf09303.

**How it showed.** With an id window below the submitter's timeout, a long overload gave few receipts or none.

**Cause.** The builder filled a block with the oldest envelopes, and only then dropped the expired ones. On real processes, blocks of 64 operations held 10 on average, nearly all of them the gateway's.

**Fix.** An expired envelope takes no space in a block, whether it is in a stream or required.

**The first fix was in the client, and is removed.** After an id had expired in transit, the backlog dropped the operations that it expected to expire too. An independent test showed that one late retry during
an outage then made a gateway drop every token's payments that had waited 1.25 s, for 144 s.

Receipts in 30 s of the simulator, with blocks of 64 operations, syncs of up to 250 ms and 8,000 transfers/s offered, one seed:

| Id window | No fix | The client's | The builder's |
| --- | --- | --- | --- |
| 8 s | 261 | 9,677 | 4,004 |
| 2 s | 124 | 278 | 3,941 |

**Tests.** `expired_envelopes_take_no_space_in_a_block`, `submitters_keep_getting_receipts_while_their_backlog_outlasts_the_id_window`, and the cases `stress/k46_every_id_of_a_submitter_expires` and
`record/one_expired_retry_drops_later_payments`.

**The margin before an id expires.** The client sent operations with 1 s of their id window left, and most then expired in transit. With hedging, 6 of 18 seeds fell below the test's 3,000 receipts
(mean 3,800, against 4,500 in 0.3.0). A fixed margin of 2 s for the id window gives a mean of 6,400 and at least 3,717.
