# Syncs of a second stop the log

**Found by** the independent test of the core at cf09303, as a lead: with syncs of 1 s on every verifier, no block became final for 19 s.

**Cause.** A block needs two syncs within one view, and the backoff of the progress timeout ends at 2 s. Verifiers with fast disks also end the view of the slow ones, if they hold a third of the stake.

**Fix.** No timer ends a view before six syncs have had time. A verifier takes its own, or those of a quorum as the sequencers state them, whichever is longer. It believes the lowest statement of the
live sequencers, so one honest sequencer cancels every lie at once. A slow verifier keeps syncing in a view without finality, or a lying leader would keep its long view after the disk has recovered.
At first it did so only in a view without activity, and in seed 73000214 a liar's false proposals then delayed a payment by over 5 s.

| Option | Result |
| --- | --- |
| Four own syncs, only in a view with a backoff | The first fix. An independent test saw no block in 35 s with syncs of 2 s, because one view of five has a backoff, and only after two failed cycles. |
| A higher limit for the backoff | Not built. Liars cause a backoff during any outage, and would get a long view after it. |
| Believe a blocking set of slow verifiers | Not built. With one of four verifiers dead, the one slow verifier is needed, and is no blocking set. |
| Time out only once a quorum has complained | Not built. It adds a round trip to each liar's term, and can deadlock beside verifiers of 0.2.0. |

**Cost.** A new message, which is sent only while syncs exceed 500 ms, with their wait for an earlier one. A faulty leader then holds its view for six syncs.
The limit was 83 ms at first. With syncs of 220 ms and three late sequencers, an independent test then measured payments of 6.7 s, against 3.9 s on 0.2.0.

**A gap below that limit** showed later, when another change shifted the simulator's random stream. After two failed views a view lasts 750 ms, and two syncs of 400 ms do not fit,
although neither exceeds 500 ms unless it has waited for another. A verifier now also states a slow disk if a sync alone takes over a third of a second. Disks of 220 ms are not affected.

**Limit.** If fast verifiers hold a third of the stake and are no quorum, a live sequencer that lies, or runs 0.2.0, still lets them end every view after 2 s.
So does a verifier that answers pings and withholds its votes. Each has a test in `slow_links.rs` that is expected to fail.

**Tests.** `payments_commit_while_every_sync_is_slow`, `payments_commit_while_the_fast_verifiers_are_a_blocking_set_but_no_quorum`,
`false_statements_of_slow_syncs_prolong_no_view_once_the_honest_disks_are_fast`, and the case `stress/slow_syncs_stop_payments`.
The case `stress/slow_syncs_prolong_views_of_late_sequencers` shows the limit of 83 ms.
