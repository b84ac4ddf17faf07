# A short overload stops the log on a slow network

**Found by** the simulator (K45), and on real processes by the independent test under stress at cf09303.

**How it showed.** On links of 20 Mbit/s, no payment committed 15 s after an overload of 3 s.

**Cause.** The report named repeated block replies. Counting the simulator's bytes by kind showed three more causes:

| Cause | Fix |
| --- | --- |
| Each request for a block in transit was answered in full, also by the leader that had just disseminated it. | A peer gets the same block again only after its transit time at 500 kB/s, which doubles. The proposal is the first copy. |
| A leader asked for missing batches every 100 ms, and got them each time: 20 MB/s for links of 2.5 MB/s. | The same backoff. |
| A backlog let the leader queue eight blocks, of which one got a lock. The others were dropped, and still filled the link at its next term. | A leader whose block limit has fallen below a quarter keeps two unlocked blocks. |
| [Reports](bug-reports-fill-links.md) | Paced by their transit. |

In the simulator, the burst of 180,000 transfers was not final after 20 s with the backoffs and the pacing alone. The shorter pipeline made that 18 s, and counting the proposal 14 s.

On real processes, later payments were still late in two runs on a busy machine, and the sequencers sent about 210 MB for 8 MB of transfers. The case passed after three more fixes, which were not measured separately:
[reports paced for each verifier](bug-reports-fill-links.md), [announced replies](bug-several-peers-send-one-block.md), and [fewer copies of a late block](bug-large-block-outlasts-view.md).

**What remains.** A burst still costs more than its bytes: a client's copies pass through every stream, and blocks under 2 MB of egress go directly to every node.

**Tests.** `log_resumes_after_a_burst_on_a_slow_network`, and the case `stress/k45_repeated_block_replies_stop_slow_network`.

**Still open.** The case passed five times at a421526f, and then failed 4 of 4 runs at f5d03911, which looked like a regression by 5ef47328. It is none. Optimized builds that ran side by side,
at load averages of 130 to 180 on 32 cores, failed 4 of 8 runs at a421526f and 5 of 8 at fa96976b, and no Control connection closed in any. The log needs 15 to 25 s to clear the burst,
and a later payment waits for whole blocks of it, so the case lies at its limit. With less processor time the load generator submits fewer transfers, and the case passes more often.
A fix must send fewer bytes: the reports alone are 30 to 50 MB, and the repeated blocks 10 to 27 MB.
