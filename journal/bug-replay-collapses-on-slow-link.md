# Replay collapsed on a slow link

**Found by** the independent test of the core at cf09303: a verifier on 10 Mbit/s, of which the live load took 29%, fell further behind for good.

**Cause.** A range of up to 4 MiB expired after 1 s while in transit, and was hedged to another peer every 100 ms. The link carried mostly duplicates.

**Fix.** The first ranges have 4 blocks and 256 KiB, and double with each prompt reply. While the large replies of a third of the stake take over 400 ms, hedges and timeouts
wait for [announced replies](bug-several-peers-send-one-block.md), and above 1 s the ranges shrink. A plain backoff was rejected: silent liars would then slow the hedges that exist to pass them.

**Cost.** A node's first replay takes a few round trips more to reach full ranges.

**Tests.** The case `replay_collapse_on_slow_link`, which needs idle cores, and the unit test in `crates/types/src/transfers.rs`.
