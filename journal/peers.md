# Comparison with other BFT systems

## Problem

Published BFT figures come from different hardware, node counts and definitions of a transaction, so they cannot say
whether attestlog is fast. Two open systems were therefore run on the machine that runs attestlog's local cluster:

- **Constantinople** (commonwarexyz/constantinople, f88bb6d553, with the Commonware library at dc1a3dfc15) is the
  closest peer: it checks client signatures, executes transfers, computes a state root, syncs and answers the client.
- **Jolteon** (asonnino/hotstuff, dc01ac8626) only orders opaque bytes. It shows the cost of consensus alone.

This repository holds none of their code, and no recipe that builds them.

## Method

Each system runs 31 validator processes on one machine, over loopback, with one disk and no added delay. The client is
open loop: it sends every 10 ms for 12 s, and the first 2 s (Jolteon) or 3 s (Constantinople) are left out. Latency runs
from the scheduled send time. A transaction that is refused, or not committed 4 s (Jolteon) or 6 s (Constantinople)
after the last send, counts as infinitely late. The committed rate counts the commits inside the measured window.

| | Jolteon | Constantinople |
|---|---|---|
| Transaction | 100 bytes, mostly zeros | a signed transfer of 147 bytes; 100,000 accounts, used uniformly |
| Sent to | all validators, in equal shares | one upcoming leader, in one HTTP request |
| Latency ends at | the commit in the receiving validator's log | the HTTP reply |
| Threads for each validator | 1 runtime | 2 runtime, 1 compute |
| Batching | 500 KB, or 25 ms (50 ms from 100,000/s, 100 ms above 200,000/s) | blocks of at most 1.9 MB |

## Changes from upstream

No protocol rule was changed. Every listener binds to loopback.

Jolteon:
- `TCP_NODELAY` on every connection, and a pause of 1.5 s before the first round, so that all validators listen.
- Upstream's later one-line fix in `quorum_waiter.rs`, which keeps sending a batch to the slower validators.
- Debian's RocksDB 7.8.3 replaces the bundled one. Log timestamps have microseconds.
- Our client replaces upstream's, which sends every 50 ms. It times the first transaction of each burst.

Constantinople:
- The optional indexer is removed.
- The block limit is 1.9 MB instead of 8 MiB. In an earlier run with 4 validators, larger blocks exceeded its 1 MiB shard
  limit and stalled the chain.
- Our client replaces the load generator and the relayer. It signs everything before the run, polls the last finalized
  view, and posts each batch once, to the leader three views later. A batch that misses its leader waits for a whole
  rotation of 31 views, where the relayer would send it again. That can overstate the tail latency.

## What each system leaves out

| | attestlog | Constantinople | Jolteon |
|---|---|---|---|
| Client signatures | one for each envelope | one for each transfer | none |
| Execution and state root | yes; state in memory | yes; state on disk | none |
| Replay protection | id window | account nonce | none |
| fsync | before every vote | yes | none |
| Encrypted peer links | yes | yes | no |
| Reply to the client | a receipt with a proof, verified | a status without a proof | none |

Constantinople does more than attestlog in two rows. For equal signature work, run `attestlog bench` with
`--envelope-size 1 --unlinked`. With 31 validators on one machine each has about one core, so these runs measure CPU
cost, not what separate machines would reach.

## Results

Three alternating rounds on one 32-core machine, with attestlog at b83d8d2 (`scripts/benchmark --duration 12s RATE -- --warmup 2s`).
The machine was idle before each run of the first two rounds. In the third, other work used 1 to 6 cores. The hypervisor
withheld 2.6 cores during attestlog's first run, and at most 1.2 otherwise. Constantinople ran with two compute threads and
each batch posted two views ahead, and committed 11,960, 10,373 and 11,200/s. The others kept up with the offered rate.

| System | Offered/s | p50 ms | p99 ms |
| --- | --- | --- | --- |
| attestlog | 25,000 | 18, 13, 16 | 34, 20, 24 |
| Jolteon | 25,000 | 32, 30, 31 | 47, 47, 47 |
| attestlog | 300,000 | 21, 35, 28 | 46, 91, 64 |
| Jolteon | 300,000 | 74, 80, 82 | 185, 242, 260 |
| attestlog, a signature on every transfer | 12,000 | 14, 18, 23 | 21, 29, 36 |
| Constantinople | 12,000 | 355, 434, 361 | 6,294; 7,198; 6,716 |

By the median of the runs, attestlog's latency is about half of Jolteon's at 25,000/s, and a third or less at 300,000/s. An earlier
version gave a p99 of 290, 201 and 142 ms at 300,000/s, no better than Jolteon's; [cpu-per-transfer.md](cpu-per-transfer.md)
has the changes since. Constantinople's p99 probably reflects this client's missing resends; an earlier measurement gave 1.2 to
1.3 s, so compare its median.
