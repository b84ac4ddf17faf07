# Floods of retries

## Problem

On the local cluster (31 verifiers, 32 cores, highest rate about 550,000/s), an offered 1,100,000/s kept 501,000/s. With
`--retry-share 0.5` only 139,000/s were answered, and 68% were unresolved 15 s after the end. Beside one submitter at
1,100,000/s, a submitter at 500/s had a p99 of 686 ms.

A retry is answered with the receipt of its first outcome. The submitter learns that an id is a duplicate, looks it up, and
verifies the proof. The generated retries repeat a random one of about the last 100,000 new transfers, one by one, inside new envelopes.

## Method

Unless stated: 15 verifiers, 4 sequencers and the load generator on 8 cores of a 32-core machine, 1 million accounts, 8
submitters, 10 s at 1,100,000/s, single runs. Compilers shared those cores, so the rate without retries varied from 270,000 to
530,000/s between runs. Differences under about 30% mean little, and the profiles decided more than the rates did.
"Answered" counts retries too. About 51% of the answered transfers are new.

## Steps

| Step | Answered/s | Log entries for each answer | Largest cost afterwards |
| --- | --- | --- | --- |
| Start (481,000/s without retries) | 146,000 | 1.65 | Queries, 42% of all CPU with 7 verifiers |
| 1. One receipt for each block | 158,000 | 1.65 | |
| 2. Lookups partitioned by id time, in batches of 8,192 | 159,000 | 1.40 | Queries, 49% |
| 3. Receipts from an index of the encoded block | 290,000; 217,000 | 1.08 | Execution and sealing; queries 15% |
| 4. Envelopes with 1/4 duplicates returned to the signer | 391,000; 398,000; 200,000 | 0.65 to 0.70 | Execution; blocks of 10,000 to 12,000 entries |
| 5. Blocks refilled, threshold 1/8, 3 unfinalized blocks (462,000/s without retries) | 464,000; 461,000 | 0.61 to 0.64 | Execution; queries 17% |

A value above 1 means that duplicates were logged and still waited for their lookups at the end.

**1. The first guess was wrong.** Each id came with its own certificate (1.7 KB with 31 verifiers) and its own Merkle path, hashed
one node at a time, so replies looked like the cost. A `BlockReceipt` shares both among the ids of a block and hashes a level in
one batch. Alone it gained nothing measurable, because the time went elsewhere: verifiers decoded whole blocks and rebuilt their
trees. The ids of one query lie in more blocks than the 16 that were cached, so each block was decoded about 60 times in the cluster.

**2. The second guess was wrong too.** Sending the ids of each 256 ms to one node should have left each node a few blocks. Under
overload, however, the submitters' backlogs drift seconds apart, so every block holds ids of many periods. Periods of 1,024 and
4,096 ms were no better (207,000 and 228,000/s against 290,000, all after step 4). The partition stayed, since old ids are logged close
to their own times: see the sealed ids below. The same step stops a large lookup from being repeated at a second node after
50 ms, and stops one pending id from sending all 1,024 to a third of the stake.

**3. The cause was that a proof cost a whole block.** A `ReceiptIndex` keeps the encoded block, the decoder's state at every 16th
entry, and the tree above those groups: about 35 bytes an entry instead of 160. A receipt decodes and hashes only the groups that
it touches. The cache holds 128 MiB, about 3.5 million entries, which is less than the 16 largest decoded blocks took. A node still
reads a block once when the first lookup hits it.

**4. Duplicates took half of every block**, so new transfers could reach at most half of the highest rate. Only the signer can remove
an operation from an envelope. The options:

| Option | Verdict |
| --- | --- |
| The client remembers recent outcomes | Not built. It would answer the load generator's retries without the cluster, but not those of a client that restarted. |
| The client looks ids up before sending | Not built. It adds a round trip for everybody, and under a backlog the original is often not logged yet. |
| Blocks that omit duplicate operations | Not built. It changes the block format, and the signature could no longer be checked from the log. |
| **The sequencer returns the envelope with a flag for each id** | It knows every ancestor block, and the work falls on one node and the client instead of on all nodes. |

The flags are only a hint, since a flagged id is looked up and sent again if it is not found. The sequencer samples every 31st id,
and only under a backlog, so ordinary traffic pays little and never a second round trip. It includes an envelope that comes back
unchanged, so the protocol needs no field that says whether the sender holds the key. The replacement keeps its envelope's
rank in the client's queue, or it would wait behind the whole backlog. The lookups start after the replacement's receipt, when the
flagged ancestors are final.

**5. Returned envelopes used up the block's limit**, and so did wholly logged ones. Blocks were less than half as large, and each has a
fixed cost. The builder now takes more envelopes in their place, up to 8 times. The three changes of this step were measured together, except that
3 unfinalized blocks alone changed nothing here (193,000 against 200,000/s).

## Whole envelopes sent again

A trace in which 4 submitters send 500,000/s for 6 s between uniformly random accounts, and 4 others repeat every transfer 1 s later.
Such envelopes were already refused without entering a block, and their ids are adjacent in the log, so this case was never as bad.

| | Answered/s | p99 s | Verifiers' CPU seconds in queries |
| --- | --- | --- | --- |
| Start | 475,000 | 6.2 | 9.2 |
| After step 5 | 575,000 | 4.0 | 2.7 |

## Ids in sealed segments

800,000 transfers at 100,000/s on 7 verifiers with `--id-window-after 5s`, looked up 22 s later through the gateway, by 8 threads with
1,000 ids a request. Every position was compared with the original receipt.

| Ids/s | Every 8th id, in order | Random ids |
| --- | --- | --- |
| Start | 17,700 | 7,000 |
| Steps 1 to 3 | 85,000 | 13,200 |
| A block that confirms one id is scanned for the others | 168,000 | 43,800 |

An id that is alone in its block still costs an index page for each segment of its window, and the decoding of its block.

## A small submitter beside a bulk one

The fair queue already put the small submitter's envelope first in the next block. That block then waited behind 8 full ones of
32,768 entries, which is 520 ms at 500,000/s. One submitter at 1,100,000/s beside one at 500/s:

| `max_unfinalized_blocks` | `max_block_operations` | Bulk, final/s | Small, p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| 8 | 32,768 | 454,000 | 245 | 529 |
| 4 | 32,768 | 502,000 | 244 | 352 |
| 3 | 32,768 | 523,000 | 202 | 302 |
| 2 | 32,768 | 531,000 | 156 | 321 |
| 3 | 16,384 | 349,000 | 143 | 277 |
| 2 | 16,384 | 320,000 | 116 | 197 |
| 3 | 8,192 | 254,000 | 92 | 172 |

The last three rows ran while compilers took about a quarter of the cores. The table suggested that a shorter pipeline is free on shared
cores, so `cluster up` set 3 for a while (commit 00edc14). That was wrong for 35 nodes on an idle machine, as the next section shows: in
each of three pairs of runs, 3 cost 2 to 12% of the rate, for a median p99 of 260 instead of 335 ms. The small submitter is served in full
either way, so the default stayed 8 and the limit became a setting. A much lower latency needs smaller blocks, which cost more of the rate.

## Result on the local cluster

31 verifiers and 4 sequencers on an otherwise idle 32-core machine, 1 million accounts, 10 s at 1,100,000/s, three alternating runs
of commits 94b8f00 and 896bd75. The latter has 3 unfinalized blocks, and unrelated changes too. The flood had 15 s to drain, the others 1 s.
This machine was faster than the one of the first figures, so the load is only about 1.4 times what it can finalize.

| | Before | After | After, with 8 unfinalized blocks |
| --- | --- | --- | --- |
| No retries, final/s | 653,000; 856,000; 868,000 | 810,000; 787,000; 759,000 | |
| Half retries, answered/s | 141,000; 150,000; 152,000 | 951,000; 1,000,000; 916,000 | |
| Unresolved | 68%, 66%, 66% | 0 | |
| p99, s | 23.8, 23.6, 23.3 | 2.1, 1.9, 2.8 | |
| Peak memory of a node, MiB | 753, 749, 747 | 666, 631, 668 | |
| Bulk submitter, final/s | 655,000; 806,000; 862,000 | 851,000; 741,000; 776,000 | 962,000; 793,000; 791,000 |
| Small submitter beside it, p99 ms | 390, 359, 393 | 191, 260, 286 | 330, 338, 335 |

In the flood, new transfers were final at 467,000 to 510,000/s, of 561,000/s offered. That is 85 to 93% of the published highest rate of
550,000/s, but about 62% of what this machine finalized without retries. Duplicates were still 14% of the log's entries.

A separate flood on 7 verifiers, with a sequencer paused for 3 s, checked the answers: all 7.2 million transfers were resolved, and each of
the 3,672,981 ids had one result at one position of its own.
