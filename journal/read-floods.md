# Floods of reads and lookups

## The problem

Beside [the national load](national-rail.md), 100,000 status lookups/s raised the payments' p99 from about 130 to 676 ms, and nearly all of them failed. Three times the balance reads gave
payments 233 and reads 375. Times are in ms, and rates in thousands a second.

- Each lookup was a query of its own, with a switch to a blocking thread, and it cost a verifier 120 µs and its client 130. Half of the verifier's part was the kernel's scheduling.
- A late or refused lookup went on to every node, the sequencers included.
- The receipt of a sealed block carries up to a second of headers, since sealing keeps one certificate a second. Ids of a flood are scattered, so hardly two of a batch share a block.
- Reads on a node ran at the priority of consensus, and queries waited without a limit for a connection's slots.
- At a gateway, each step of a payment waited in the runtime's queue behind up to 2,048 reads.

## Method

Two verifiers of one core each, so that they are the limit, two sequencers on two cores, and 4 million accounts on tmpfs. One `bench --real-traffic --rate 45000` measures the payments. Two others, on six further cores, send the flood
with 6,000 transfers/s each to supply its ids, and with `--max-reads-in-flight 262144` where the binary has it. A run lasts 6 s. The flood's figures include its start and its refusals, and what is open 100 ms after the end has failed. The other cores
of the virtual machine ran compilers. Each cell has two alternating runs, not the usual three, since the cores were scarce.

## The curves

| Offered | Answered before | After | Payments' p99 before | After | The reads' p50 before | After |
| --- | --- | --- | --- | --- | --- | --- |
| None | | | 13, 13 | 14, 16 | | |
| 100 balances | 100, 100 | 100, 100 | 15, 18 | 20, 16 | 2.3, 2.7 | 2.0, 2.1 |
| 300 | 247, 270 | 300, 300 | 24, 29 | 21, 19 | 672, 303 | 5.7, 3.5 |
| 600 | 268, 264 | 479, 515 | 28, 31 | 22, 18 | 1,776; 1,772 | 276, 106 |
| 20 lookups | 17, 17 | 20, 20 | 46, 69 | 18, 21 | 532, 642 | 13, 13 |
| 100 | 25, 20 | 100, 100 | 111, 54 | 28, 40 | 2,368; 2,521 | 43, 24 |
| 300 | 21, 19 | 168, 152 | 51, 202 | 24, 29 | 2,888; 2,916 | 31, 24 |

The flood's p99 above the limit is 680 to 910, from the first 500 ms, in which a queue cannot tell an overload from a burst. Before, it was 3,500 to 5,700.

Through a gateway of three cores, with 15,000 transfers/s and 2,048 connections for the flood, in three runs:

| Offered | Answered before | After | Payments' p99 before | After |
| --- | --- | --- | --- | --- |
| None, one run | | | 14 | 10 |
| 100 balances | 75, 58, 66 | 46, 52, 72 | 43, 54, 49 | 23, 20, 28 |
| 100 lookups | 13, 14, 14 | 27, 27, 30 | 16, 42, 18 | 35, 32, 24 |

The gateway's limit is HTTP/1.1, where a refusal costs two thirds of an answer. So its excess waits for a connection in the caller, and is not refused. With twice the lookups answered, its payments' p50 is 2 higher.

## What each change gains

| Change | Gain by itself |
| --- | --- |
| Lookups in batches, with replies that omit known finality proofs | A lookup costs a verifier 14 to 16 µs instead of 120, and its client 25 instead of 130, with `bench`. The two were not measured apart, and few blocks of these short runs were sealed. |
| A multiproof built level by level | 4.3 instead of 4.6 µs for a balance on a verifier. The profile was cache misses in the tree. |
| Prefetching its paths | With it, a balance costs 2.8 to 3.0 µs at 300, against 5.0 to 5.5 before both changes. |
| Low priority beyond a budget | Five verifiers on four shared cores, 600 balances offered: payments 26 / 46 and 27 / 54 at p50 / p99, against 45 / 77 and 44 / 88 at normal priority. The reads lost 10 to 20%. |
| Turns for HTTP replies | With 16 turns, payments 6.8 / 11 against 15 / 37, and 56 balances against 76. It has 64, and costs about 15% of the highest rate. |

## What failed

- **One thread for balances at normal priority** (e553b2d8, "Batch lookups like balance reads, and refuse the reads of a lasting overload"). The guess was that a reader of low priority would hold the ledger's lock
  while execution waits for it. The table shows that competing for the cores costs more. Without the budget, low priority raised the reads' own p99 from 19 to 140 and 230 below the limit.
- **The first runs above the limit collapsed in `bench`.** With `RUST_BACKTRACE=1`, each refusal took a backtrace under a global lock. Set `RUST_LIB_BACKTRACE=0`.
- **The first version did not hold at full size.** See below.
- **Balances in a round's reply were not built.** A node proves no state before it has that state's certificate, which the round is still waiting for. It would save one round trip within a site, 2 of 38.
  At the measured cost, the proofs of 100,000 reads/s take 0.01 to 0.02 cores of each of 31 verifiers, so they are not what limits the national load.

## At full size

The national load, one run each on Zen 4. Cells are p50 / p99.

| Load | Version | Payments | Balance reads | Lookups |
| --- | --- | --- | --- | --- |
| 300 balances | Before | 112 / 233 | p99 375 | |
| | 96320f64 | 96 / 124 | 49 / 88, none failed | |
| 100 lookups | Before | 182 / 676 | p99 676 | Nearly all failed |
| | 96320f64 | 134 / 224 | 99 / 685, 603 failed | 387 / 7,770, 6% failed |
| | b705e693 | 121 / 210 | 49 / 180, none failed | 87 / 7,442, 3% failed |

With 96320f64 a lookup cost a verifier 180 µs. That run has no profile. Reading the code gave three likely causes. 78f79196 addresses them together, and only the row of b705e693 includes it:

- A reply after 50 ms demoted its node, which across sites is common. The replacement had to read and index each block, for a millisecond or more, and so was late too. A batch now asks a second node after 100, and demotes after 400.
- Ids older than 3 million entries, a quarter of these, were read from frames even if their block's index was cached.
- Balances and lookups had one budget, so the lookups sent the balances to low priority.

With b705e693 one verifier still spent 0.76 cores on reads, much of it on decoding entries and building the receipt indexes of blocks that were not cached.

## What remains

- A process whose own runtime is full answers about 350 balances or 175 lookups on four cores, and refuses late, since its reads wait for the runtime before they reach the queue.
- An old id that waits for a silent node delays the other old ids of its query.
- The exemption of a submitter's lookups is the client's. On a node they share the budget with a flood, and then get a fair share of the low-priority threads.
