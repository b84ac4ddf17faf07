# A needed verifier fetches each block from every peer

**Found by** the independent test of the fixes for slow links: a verifier that the quorum needed took 36 to over 48 s for 6 MB at 4 Mbit/s.

**Cause.** The requester asked further peers every 25 to 100 ms, because it could not tell a reply in transit from a silent liar. Replay backed off only after a blocking set had replied, and fetching by hash never did.

**Fix.** A peer announces a large reply on the Control lane. Announcements of a blocking set stop further requests for that block, and their age shows a slow link, on which one announcement suffices.
This replaces replay's estimate from the latency of requests. That cannot serve requests by hash: an honest peer may get the block only later, which would look like a slow link.

**State sync had the same fault**, which a run of this fix showed: it sent 42 MB in 90 s and did not finish. Its hedges and retransmissions queued behind the replies in transit, and its timeout of 10 s discarded them.
Its replies are now announced too, and no request ages while a slow link is busy. A first version waited only while a blocking set was sending, and still fetched each range of the id window from six peers.

**Cost.** Two new messages. Peers of 0.2.0 send none, and are asked as often as before. Until the link is known to be slow, the first block can still come once from each peer.
In one real run at 4 Mbit/s the log resumed after 18 s, and before the fix not within 50 s.

**A regression**, found by the independent test of this fix: after a cut-off of 4 s during a replay, payments waited for up to 57 s. The senders had closed their lanes and lost the announced replies, while their idle
Control connections survived. Any closed connection now cancels every announcement, and the sequencers' connections close in such an outage. A cut between verifiers alone can still cost 10 s, which a scenario in `crates/consensus/tests/scenarios/catch_up.rs` shows as an expected failure.
The exact signal would be the bytes of a partial frame, which only a state sync and the backfill use.

**Later faults:** [a state sync on a slow link restarted](bug-slow-state-sync-restarts.md), and [a paused verifier waited for lost replies](bug-pause-loses-announced-replies.md).

**Tests.** `any_disconnection_ends_the_wait_for_announced_replies`, the case `stress/lost_announced_reply_blocks_replay`, `needed_verifier_on_a_slow_link_fetches_few_blocks_twice`, `needed_verifier_on_a_slow_link_completes_a_state_sync`, and the unit tests in `crates/types/src/transfers.rs`.
