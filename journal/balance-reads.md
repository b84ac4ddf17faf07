# Balance reads through the gateway

## The problem

On the reference cluster, 25,000 transfers/s through the gateway with one balance read for each payment (16,450 reads/s)
gave a p99 of 58 ms for transfers, against 47 ms without reads, and **415 ms for reads**. Reading the path showed three
causes, which the measurements below confirm:

1. **Every read waited for finality.** The gateway's floor height comes from the sequencer's receipts, and goes into each
   read as `min_height`. Verifiers get that certificate later on purpose, to save packets: up to 15 ms with 31 of them.
2. **Every read was a query of its own**, with a packet each way and a reply of about 3 kB, half of it the same certificate.
3. **The generator allowed 256 concurrent reads.** At 16,450 a second they are all taken once the mean latency reaches
   15.6 ms, and the rest queue in the generator. Causes 1 and 2 put the mean near that, so the 415 ms was mostly this queue.

## Method

Unless stated: 4 verifiers, 2 sequencers and a proxy on 3 cores, the gateway and the generator on 5 others, 1 million
accounts, 25,000 transfers/s, runs of 10 s on a fresh cluster, variants alternating. The proxy adds 3.8 ms to the round trip
on the client ports only, and counts bytes and socket reads, a lower bound for packets. Data was on tmpfs. The 32-core machine
was shared with other load (load average 30 to 90), so only differences that repeat are meaningful.

## What each change gains

One read for each payment, three runs, with the new generator throughout. Each middle row removes one change from the last row.

| Variant | Reads p50 ms | Reads p99 ms | Transfers p99 ms | Gateway cores | Inbound MB/s | Socket reads/s, both ways |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 14.2, 14.1, 11.2 | 45, 96, 49 | 41, 54, 35 | 2.2 to 2.3 | 29 to 31 | 12,300 to 16,200 |
| Without batches | 9.8, 9.2, 11.5 | 68, 90, 168 | 46, 46, 50 | 2.2 to 2.3 | 22 to 24 | 17,100 to 19,300 |
| Without the known block | 11.4, 11.6, 11.5 | 24, 25, 25 | 26, 31, 27 | 1.8 | 15 | 3,300 to 3,500 |
| All, a batch every 500 µs | 7.3, 6.9, 7.7 | 14, 46, 16 | 27, 48, 27 | 1.7 to 1.8 | 14 | 3,700 to 4,000 |
| **All, a batch every 1 ms** | 7.8, 8.2, 7.7 | 15, 16, 14 | 26, 27, 24 | 1.7 | 13 | 2,400 to 2,500 |

(The two "without" rows were measured with 500 µs.) With 40 million accounts, old gateway and old generator against new
and new, reads had a p99 of 634, 1,005 and 1,846 ms against 16.0, 15.8 and 31.6 ms, and transfers 35, 36 and 41 against 27, 27
and 48 ms. The last of each was an earlier pair, before multiproofs.

On separate machines, with 1 million accounts and one run of 8 s, an intermediate version gave a p99 of 10.5 ms for reads and
47.5 ms for transfers. `docs/performance.md` has the current figures.

### Batches

Concurrent reads share a query. This is what removes the reads' effect on transfers. An interval of 1 ms costs 0.4 ms at the median
against 500 µs, and saves a third of the packets. Tokio's timers have a resolution of 1 ms, so the read that arrives after
the interval sends the batch, and the timer is only the fallback.

Absence has no proof and is asked of a third of the stake. Doing that with the whole batch would multiply its bytes by 11 for
one mistyped id, so proven accounts are answered first and the rest are asked again.

### Reading at the client's known block

The gateway holds a certificate that the verifier lacks, but the verifier executed that block two rounds earlier. Options:

| Option | Verdict |
| --- | --- |
| Send finality to verifiers at once | By reasoning: undoes a saving in the sequencer's packets, which are on the write path. |
| Read from the sequencer | By reasoning: it has finality first, and is the busiest node. |
| Send the certificate with the query | By reasoning: 1.4 kB and a 0.4 ms check for each batch, and a second way into the consensus core. |
| Lower `min_height` for callers without a recent write | By reasoning: breaks the promise that the gateway's height never decreases. |
| **Name the block by height and hash** | Chosen: 4 ms less at the median and 9 ms at p99. With 31 verifiers the wait that it removes is longer. |

The node proves the accounts against that block's state root, and the client checks them against its own certified header, so
nothing new is trusted. The node does not know that the block is final, but a client learns a hash only together with its
certificate, so it cannot name a speculative state. The node's published head does not move. A node that is ahead answers at its
head with a certificate, which keeps an idle gateway fresh. One that has not executed the block waits for its height, as before.

### Multiproofs

The paths of a batch meet towards the root. Sending each hash once took inbound bytes from 18.8 to 14.1 MB/s at one read for
each payment and 500 µs. Together with the longer interval, three reads at 40 million accounts went from 65 to 46 MB/s, in runs
that were both saturated. Each level is now hashed with one vectorized call; that CPU gain was not measured by itself.
A caller that wants `proof=true` gets its separate proof rebuilt from the multiproof.

### CPU for each request

| Change | Load | Before | After |
| --- | --- | --- | --- |
| Gateway: one synchronous middleware layer instead of two, and no copy of the proof for each read | 1.5 reads | 1.92, 2.20, 2.16 cores | 1.92, 2.07, 1.97 |
| Generator: hyper connections driven by the requesting task, instead of reqwest | 1 read, one run | 1.52 cores | 1.16 |
| Generator: reads handed over every 100 µs, as transfers are, instead of one by one | 2 reads | 1.97, 2.03, 2.06 cores | 1.84, 1.95, 1.92 |

The generator now allows 2,048 concurrent reads. With 256, three reads for each payment would need a mean of 5.2 ms over a 4 ms round trip.
The requests and their schedule are unchanged, and `--gateway-read-connections 256` restores the old limit.

## What did not work

- **A runtime for each core.** The profile is flat and looks like cache misses: the allocator takes 14%, nearly all in its
  free lists. Pinning connections to single-threaded runtimes gave 1.75 and 1.80 cores against 2.04 and 1.74, and read p99s
  of 151 and 120 ms against 85 and 24, probably because nobody takes over the work of a descheduled thread.
- **A thread for the submitter** (commit 45e5f05). With three reads on a saturated host, transfers had a p99 of 70 to 84 ms against 64
  to 104, better in five pairs of six. Reads were worse in four of six, and at one read the gateway used 6 and 13% more CPU. It does
  not help a host that keeps up, so it was removed.
- **Blaming the generator's pacing threads.** `top -H` showed two threads at 100%. It gives a process's main thread the time of
  the whole process. The pacers used 20% and 11%.
- **`nice` to protect a run from builds.** With `sched_autogroup_enabled` it applies only within one session. The first runs of the
  batched version had a median of 2.4 s while compilers held half of the cores, and looked like a regression.

Not tried: a cache of balances in the gateway. It would be valid for one block, about 4 to 8 ms, and a batch already merges
reads of the same account.

## Large batches and the write path

Batches were first proven on the async threads, like single balances. One connection may queue 4,096 queries, and each full
batch takes about a millisecond, so one reader could delay every submission and receipt. A client kept 3,000 batches of 256
accounts in flight at the only sequencer (4 verifiers on 6 shared cores, 1 million accounts, 5,000 transfers/s for 4 s):

| Batches run | Transfer p50 ms, each run | p99 ms |
| --- | --- | --- |
| None sent | 7.7, 7.1, 8.9 | 87, 14, 35 |
| On the async threads | 60, 634, 755 | 188, 2,019, 1,391 |
| The same, 8 at once for each connection | 114 | 373 |
| **Above 64 accounts as slow reads, 8 at once for each connection** | 11.5, 12.6 | 28, 75 |

The limit alone did nothing, because a task that never awaits frees its slot before another is polled.

## What remains

Three reads for each payment (49,300 a second) did **not** meet 50 ms here. The gateway needs 2.7 cores and the generator 2.4.
With the nodes on the same 8 shared cores, reads had a p99 of 48, 106 and 125 ms and transfers 64, 85 and 86 ms, with no
failures. Two reads fit in 5 cores: 23 to 25 ms for reads and 33 ms for transfers.

The rest is HTTP/1.1. Under `wrk`, a request that is refused for its missing token costs the gateway 32 to 34 µs, and a verified balance 45
to 50 µs. The kernel is 37% of the gateway's time and half of the generator's. Each request is also two packets, so 49,300 a second
exceed a host that handles 60,000 packets, unless they stay on loopback. HTTP/2 or a route that takes many ids would share those
costs. Both change what clients send, and HTTP/2 needs its own limits on streams and stalled readers. Until then, use several gateways.
