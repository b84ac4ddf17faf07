# Tuning on separate machines

31 verifiers and 4 sequencers on virtual machines of 4 cores, 40 million sparse accounts, and one load host of 8 cores.
The machines share their hosts with other tenants and are joined by tunnels that use their own cores. Unless a table says
otherwise, each cell is **one run of 10 s** from a fresh start, so differences under about 15% are noise. One sequencer
lost a quarter of a core to its host during some runs.

## The floor

A plain TCP echo, with nothing else in the path:

| Exchange | p50 ms | p99 ms |
| --- | --- | --- |
| One peer, 200 bytes | 4.0 | 7.5 |
| 31 peers, until the 21st reply, 200 bytes | 5.7 | 10.1 |
| The same with 8 KB | 5.8 | 11.2 |

This round trip is twice that of the hosts that the targets were derived from. A payment needs one exchange with the
sequencer and two with a quorum: **15.4 ms at the median before any work**. The rest of a 25 to 30 ms median, from the
nodes' stage timers:

| Stage | ms |
| --- | --- |
| Linger in the client and the wait for the next cut (calculated) | 4 |
| Build | 1.0 to 1.6 |
| Execute | 0.6 |
| Two syncs | 1.3 to 2.2 |
| Four certificate checks, at 0.4 ms | 1.6 |
| Wake-ups, TLS and queueing in the tunnels (the remainder) | 1 to 5 |

## Latency at 25,000 transfers/s

| Change | p50 ms | p99 ms | Verdict |
| --- | --- | --- | --- |
| First working version (20 s) | 36 | 155 | The first two seconds of each sequencer's first term were at 115 to 276 ms. |
| The allocator keeps freed memory; cubic | 36 | 69 | |
| Also no huge pages; reno | 33 | 53 | `perf` had shown huge-page zeroing in every thread. |
| Huge pages for the ledger only, IFMA, decompressed node keys; BBR | 30 | 50 | Kept. A verifier's consensus CPU fell from 1.6 to 0.9 ms a block. |
| 8 ms between blocks instead of 4 (against row 3) | 35 | 52 | No gain. |
| 1 unlocked block instead of 2 (against row 1) | 34 | 66 | No gain that noise does not explain. |
| 4 unlocked blocks (against row 4, threads pinned) | 34 | 57 | Worse: finality went from 19 to 22 ms. |
| Terms of 60 s (against row 4) | 32 | 52 | Rotation is not what sets p99. |
| The executor and the pool pinned to cores; also the main thread | 31; 32 | 49; 56 | No gain. Not kept. |
| Finality certificates to verifiers share a packet | 31 | 59 | No gain shown at 31 verifiers. Kept for 301. |

Wrong guesses:

- **That a deeper pipeline would cut the wait for a block.** It does, and each round then takes longer, because every
  block is 160 packets through the sequencer's single tunnel thread.
- **That the handover set p99.** A handover delays about 1.5% of transfers, which looked decisive. Removing it changed
  nothing: the tail is the hosts' jitter, as the echo's p99 shows.
- **That the guest scheduler, which packs threads onto few cores, was the cause of slow builds.** Pinning halved the build
  time at 600,000/s in one run (50 to 26 ms) and left p99 at 565 ms. The scheduler's own setting cannot be changed on these
  machines, so that was not tested directly.

## Throughput

At 600,000 transfers/s:

| Change | p50 ms | p99 ms | Longest gap ms | Build ms a block |
| --- | --- | --- | --- | --- |
| First working version | 185 | 480 | 211 | 59 |
| No huge pages in the allocator; reno | 168 | 1,431 | 254 | 50 |
| Signatures verified beside execution, cutting under a backlog, memory kept for 30 s | 92 | 504 | 239 | 43 |
| Also blocks of at most 16,384 | 73 | 606 | 76 | 24 |
| Also cubic instead of BBR, and a 20 ms minimum retransmission timeout | 57 | 122 | 76 | 8 |

The first version was in a feedback loop. With two blocks in flight, a late lock made the next block larger, which made
build, dissemination and execution each slower, until every block had 65,536 entries and a payment waited for four stages
of 50 ms. Cutting whenever 8,192 operations wait, and capping the block, keeps the stages short and overlapped. The ledger
is only 25% cheaper for each transfer in the largest blocks, so little is lost.

The last row changes two things in one run and may have been lucky. Cubic was kept because of the mechanism: a sequencer's
links are idle for three terms in four, and BBR paces the first blocks of a term at the rate of the idle period. The
retransmission timeout was not kept, since it is a system setting.

At 800,000/s a leading sequencer has all four cores busy, and its compute threads wait for a core two to three times as long
as they run. Over 8 s, in core-seconds: executor 2.3, compute 1.8, erasure coding and TLS 2.4, the tunnel 2.1, and sealing
2.5. Sealing is not urgent, so its thread now has a niceness of 10. That change was not measured by itself.

What separates this from 1.7 million/s, the limit of a verifier's link: the leading sequencer executes, assembles, encodes
and sends on the same four cores that run its tunnel.

## Mistakes in the method

- Resetting nodes while others still ran gave first disks to a live cluster. The nodes found their own signatures in its
  certificates and became amnesiacs, as designed, and the run was lost.
- A script restarted nodes as soon as the killed process was a zombie, but its other threads still held the directory lock
  while the kernel freed 2 GB. Every restart failed. A supervisor can do the same, so the node now waits 3 s for the lock.
- That left 21 of 61 stake wiped at once, and the log stopped. `attestlog recover` on one verifier of stake 1 resumed it.
- A run of 280 s of faults had no load, because the generator's start time had passed while it loaded the accounts.
- Nine site partitions all missed the active sequencer's site, so that gap is unmeasured. Long terms did not help: verifiers
  that return from a partition have timed out, which ends the term and moves the role.

## Against the baseline

Three alternating runs of each, afterwards, are in `docs/performance.md`. At 600,000/s the changes above halve p99, from
218 to 255 ms down to 91 to 109 ms. At 25,000/s the median of p99 went from 55 to 50 ms, which is inside the noise. With a
signature on every transfer nothing improved: 202 to 263 ms, against a target of 100. There, a sequencer's
tunnel thread averaged a quarter of a core while it led a quarter of the time, which suggests that it was saturated, and building 400 envelopes took 10 to 15 ms instead of the 3 ms that it takes
on idle cores. The untried remedy is to let standby sequencers take the client connections and forward in batches.

The baseline's 218 to 255 ms is far below the 480 to 1,431 ms that nearly the same code gave an hour earlier. The hosts'
other tenants move these figures more than most of the changes do, so the single runs above rank the changes only roughly.

## Restart after a burst

On a small cluster, a restart 70 s after a burst of 27 million transfers took 3.5 s and 824 MiB, against 1.5 s and 328 MiB
after 3 million. The log's length was not the cause. The newest snapshot had been taken during the burst, and a restart reads
the id window below its snapshot. A snapshot is now also due when that window has moved on. Afterwards, logs of 1 and 11 million
transfers took 0.7 and 1.5 s, and 192 and 361 MiB. What remains is the replay of up to one snapshot interval. Lookup of an old
id took 0.5 and 0.7 ms at the median in the first pair, and 1.1 and 1.5 ms in the second.

## Block spacing, measured properly

Single runs had hidden every effect: one setting gave a p99 of 49 and 39 ms in two of them. Four rounds of six settings in
turn, each a fresh start and 6 s after 1 s of warm-up, with 1 million accounts and a round trip of 2 ms:

| Setting | Blocks/s | p50 ms | p99 ms | Proposal to finality, ms |
| --- | --- | --- | --- | --- |
| 4 ms between blocks | 188 | 27.6, 28.4, 27.1, 27.2 | 45, 44, 40, 64 | 16.4 |
| **8 ms** | 118 | 26.0, 24.7, 25.5, 24.5 | 39, 39, 41, 44 | 13.8 |
| 8 ms, shared packets | 118 | 25.8, 24.2, 24.6, 25.8 | 38, 38, 36, 43 | 14.1 |
| 4 ms, shared packets, 1 unlocked block | 124 | 27.1, 25.9, 26.4, 26.4 | 40, 38, 37, 39 | 15.2 |
| 8 ms, a quarter of the client's linger | 117 | 24.6, 26.1, 25.1, 25.4 | 37, 43, 38, 99 | 14.4 |
| 8 ms, every block through the relays | 116 | 30.3, 28.7, 29.6, 30.9 | 45, 40, 42, 82 | 16.0 |

Fewer blocks are faster, although each transfer waits longer for its block: at 4 ms the leader's tunnel is half busy, and
the bursts of two blocks collide. The first table's "no gain" for 8 ms was noise. The default is now 0.25 ms for each verifier.
On one machine that cost 2 to 3 ms at the median, because packets are cheap there, so `cluster up` keeps 4 ms.

"Shared packets" (commit 3ae34bc, then removed) holds a lock certificate for up to 3 ms until the next proposal is built, and a
commit vote until the next attestation, so that each pair takes one packet and one sync. The prediction was 4 to 6 ms. It
gained nothing at the median and perhaps 2 ms at p99, for two more timers in the voting path.

A wrong reading on the way: `top -H` showed the leader's main thread at 74%, which suggested a saturated consensus thread.
That row is the whole process.

## Blocks of 32,768

At 1,000,000 transfers/s for 20 s, one run each: a limit of 16,384 operations gave a p99 of 2,267 ms and 925,000/s, and 32,768
gave 159 ms. The average block was 14,000 in the second run. The leader's four cores were 27% idle, so the limit is the serial
build, and only larger blocks, which cost less for each transfer, let it work off the backlog of a handover.

## The final runs

`docs/performance.md` has them, from commit 9ac7e1e (22f4965 for the table of verifier counts). What they taught:

- Five minutes at 1,000,000/s were no worse than 20 s. The data directories moved to the machines' larger root disks for that.
- With full envelopes of 2,048 the cluster finalized 1.6 to 1.8 million transfers/s under overload, which is the calculated limit of a
  verifier's link. With envelopes of 520 it was 1.3 to 1.5 million. What separates 1,000,000/s from those is headroom: the
  payroll burst doubles the rate, and each handover leaves a backlog.
- In a flood of retries the cluster answers as fast as under plain overload, so new transfers get only half of that. Answering a
  duplicate costs about as much as executing a transfer.
- The first default run had a p99 of 58 ms, and the others 42 and 39. Its slow seconds did not follow the rotation, and `baseline` was
  slower in that round too. The cause was not identified.
- Partitions at irregular times hit the active sequencer's site four times in twelve, which the sampled view confirmed. Regular
  times had locked onto the rotation, because each heal ends a term.
