# A short overload stops the log on a slow network

**Partly fixed.** **Found by** the simulator (K45), and on real processes by the independent test under stress at cf09303.

**How it showed.** On links of 20 Mbit/s, no payment committed 15 s after an overload of 3 s.

**Cause.** The report named repeated block replies. Counting the simulator's bytes by kind showed three more causes:

| Cause | Fix |
| --- | --- |
| Each request for a block in transit was answered in full, also by the leader that had just disseminated it. | A peer gets the same block again only after its transit time at 500 kB/s, which doubles. The proposal is the first copy. |
| A leader asked for missing batches every 100 ms, and got them each time: 20 MB/s for links of 2.5 MB/s. | The same backoff. |
| A backlog let the leader queue eight blocks, of which one got a lock. The others were dropped, and still filled the link at its next term. | A leader whose block limit has fallen below a quarter keeps two unlocked blocks. |
| [Reports](bug-reports-fill-links.md) | Paced by their transit. |

In the simulator, the burst of 180,000 transfers was not final after 20 s with the backoffs and the pacing alone. The shorter pipeline made that 18 s, and counting the proposal 14 s.

**What remains.** On real processes the log now advances throughout, and one probe finalized the whole burst in 18 s. The case allows about 20 s, and in two runs on a busy machine 8 and 31 of 49 later payments
were still late. The sequencers sent about 210 MB for 8 MB of transfers. Not separated: direct broadcast of small blocks, repairs of shards that are timed at 40 MB/s, and streams that each new leader gets again.

An independent test of this fix found that one request of 8,192 transfers stops seven verifiers for a minute on sequencer links of 6 Mbit/s. Its block takes over 2 s to leave, and no view
lasts longer, so each leader sends it again. `tests/cases/stress/one_large_request_stops_slow_links.py` is expected to fail.

**Tests.** `log_resumes_after_a_burst_on_a_slow_network`. `tests/cases/stress/k45_repeated_block_replies_stop_slow_network.py` is still expected to fail.
