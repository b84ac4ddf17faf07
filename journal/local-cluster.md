# Speed of the local cluster

## Problem

With 35 nodes on 32 cores and one disk, every cost counts 35 times. The aims were a p99 of 24 ms at 25,000/s, and
600,000/s with a p99 of 250 ms. The first measurement gave 34 ms, and 620 ms at 600,000/s. The result is in
[docs/performance.md](../docs/performance.md#local-cluster): the first aim is met by the median run, and the second is missed.

Times come from `scripts/benchmark --details` on an otherwise idle 32-core virtual machine. **Each row below is one run of
6 to 11 s**, so small differences are ties. Profiles come from a like machine under other load. The hypervisor spoiled three
of the seven series: with 5 cores withheld, p99 at 25,000/s was 2 to 4 times higher. The script now prints steal time.

## Block cutting

At 25,000/s half of the cores were idle, yet a block took 25 ms to become final, of which execution and syncs explained 4.
The cost is for each block: the sequencer's consensus thread sends 68 messages, reads 62 votes and checks two batches of
signatures. With two blocks in the first round, that thread appeared to be saturated: cutting fewer blocks removed the wait.

| Spacing, blocks without a lock | Blocks/s | p50 ms | p99 ms |
| --- | --- | --- | --- |
| 4 ms, 2 (the default) | 169 | 25.5 | 34.3 |
| 8 ms, 2, same series | 123 | 16.4 | 22.9 |
| 8 ms, 2, later series | 122 | 17.9 | 27.6 |
| 10 ms, 2 | 97 | 17.9 | 25.3 |
| **4 ms, 1** | 183 | **14.7** | **22.0** |

The last row contradicts the first explanation, because it has the most blocks. What hurts is probably the overlap: one
block's votes queue behind another's broadcast, on the sequencer and on each verifier. Commit 7c76c5f holds a spacing that
grows with the node count. One block at a time won, and it needs no formula.

At 600,000/s, the rule that cuts a block whenever 8,192 operations wait makes more blocks just when CPU is short:

| Variant | Final/s | p50 ms | p99 ms |
| --- | --- | --- | --- |
| Backlog 8,192, at most 16,384 a block | 536,000 | 319 | 1,254 |
| 24 ms spacing, at most 32,768 | 589,000 | 122 | 220 |
| No backlog rule, at most 32,768 | 595,000 | 85 | 250 |

With one block at a time some backlog rule is needed, or the stages do not overlap, so `cluster up` sets it to 16,384. These
settings apply only where nodes share cores.

## Sealing

Sealing took as much CPU as execution. The table gives its user time divided by the executor's, at 400,000/s:

| Version | Ratio |
| --- | --- |
| zstd level 1, bytewise transposition, comparison sort of the id index | 1.00 |
| Level -64 with entropy coding, transposition by shuffles, radix sort | 0.93 |
| Also the index in 256 partitions, and rows written straight into the tile | 0.71 |

Match search in the columns was the largest item and bought almost nothing: 30.1 bytes a transfer at level 1, 30.3 at -64,
and the same 50.2 kB/s on a quiet night. Its samples fell from about 3,300 to 800, but entropy coding took some back. The
plain radix sort gained only a fifth, because four passes over 16 MB miss a cache that 35 nodes share. Partitions cut it from
1,013 samples to 298. The shuffles gained little for the same reason: the time is in loading and storing cold rows.

Half of the samples in decoding a body were store-forwarding stalls, from returning each operation through the stack.
Inlining cut the function from 0.10 to 0.06 of the executor's time.

## Signatures

Eight submitters that linger 1 ms sign several thousand envelopes a second at any rate, and every node checks each. That was
17% of a verifier's CPU at 25,000/s. A linger of 3 ms, with one generator thread, cut execution from 0.75 to 0.47 ms a block.
A longer fixed linger would slow a fast cluster, so it now follows the last receipt's latency: an eighth of it, from 1 to
8 ms. The one run that measured this alone was spoiled by steal time.

## Scheduling

The low priority of sealing applied only within a node. `cluster up` gave each node its own session, and Linux's autogroup
scheduling shares the CPU equally among sessions. So one node's sealing competed as an equal with another's execution, and
the sequencer got a verifier's share. The nodes now get process groups instead. At 600,000/s, with 8.7 and 6.8 cores
withheld, the rate rose from 404,000 to 594,000/s. That is weak evidence, and there is no quiet pair of runs.

## Tried and not kept

| Attempt | Result |
| --- | --- |
| `SCHED_BATCH` for verifiers, so that they cannot preempt the sequencer | p99 27.6 to 23.3 ms at 25,000/s, 250 to 242 at 600,000/s: within the noise |
| A lower priority for verifiers' sessions | 23.4 ms and 304 ms: the same |
| Huge pages for the whole heap | p99 442 instead of 250 ms at 600,000/s |
| Thin LTO with 4 code generation units | 19.1 busy cores instead of 19.4, in spoiled runs. Not shown to be worth slower builds. |
| Data on tmpfs, to find the limit | 673,000/s of 750,000 offered, so the disk is not the only limit |

## The remaining distance

At 600,000/s the nodes use about 8.4 cores for execution, 5.3 for sealing, 4 for TLS and decoding, and 2.7 for consensus:
1 µs for each transfer and node. The disk takes a computed 1.3 GB/s, of the 1.9 that `dd` reaches. The p99 is probably the
payroll burst, which doubles the rate for 100 ms and is 2% of all transfers: draining it in 250 ms needs a capacity about
240,000/s above the mean rate.

## The disk decides the highest rate

The final measurement (ad33c2c) used three like machines, and they disagreed. The first ran rate after rate without a pause, and
missed 450,000/s three times with a p99 of 1.7 to 3.6 s and half of its cores idle. Those runs came directly after four
heavier ones, but 500,000/s, which came before them, failed too. The second paused 10 s before each run, and sustained 550,000/s at 153 and
158 ms, writing 25 GB in a run. Machine and pause changed together, so their effects are not separated. The third missed
600,000/s three times, yet passed 700,000/s once, at 171 ms, so the cores can carry that rate. The disk was not traced in these
runs; [cpu-per-transfer.md](cpu-per-transfer.md#result-on-35-nodes) has the traces that show it slowing down.

## Overload

These figures precede the changes in [retry-floods.md](retry-floods.md). One run each, at 1,100,000/s offered for 10 to 12 s.
The hypervisor withheld 2 to 10 cores on average.

| Load | Final/s | Unresolved | Peak memory of a node |
| --- | --- | --- | --- |
| 8 submitters | 501,000 | 0 | 770 MiB |
| The same, half of the payments being retries | **139,000** | 7.5 of 11 million, 15 s after the end | 812 MiB |
| 1 submitter, beside one that sends 500/s | 373,000 | 0 | 751 MiB |

The small submitter got every receipt, with a p99 of 686 ms, while the bulk submitter's was 19 s. The excess was refused and
sent again. The flood of retries is a miss. Retries that share an envelope with new transfers enter a block as duplicates,
and each then needs a lookup with a proof. That is the likely cause, but it was not profiled.

200 verifiers on one machine, with 100,000 accounts, carried 25,000/s for 10 s at p50 379 ms and p99 554 ms (3.4 cores
withheld).
