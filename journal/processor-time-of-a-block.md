# Processor time of a block

Verifiers of 4 cores limit the national load, and with a third of the stake down the quorum needs even the slowest. On one machine, 35 nodes are limited in the same way.
A profile of a verifier at 250,000/s, on Zen 4, showed 2.6 busy cores:

| Work | Cores | It grows with |
| --- | --- | --- |
| The machines' network tunnel and its kernel threads | 0.58 | Packets, so blocks |
| Envelope signatures | 0.50 | Envelopes |
| Shards and decoding, of which `eval_poly` is 0.14 | 0.37 | Blocks and bytes |
| Consensus and the journal | 0.37 | Blocks |
| Execution and the state tree | 0.34 | Transfers |
| Sealing segments; reads | 0.12; 0.09 | Transfers; reads |

No other function had over 2% of the machine. Transfers are the small part, so the gains are in fewer blocks and fewer envelopes.

## What was tried

Local runs have 31 verifiers, 4 sequencers and 400 submitters on 16 cores whose sibling threads ran builds, so only alternating runs can be compared. Cells are p50 / p99 in ms.

| Change | Without | With | Decision |
| --- | --- | --- | --- |
| The error locator is evaluated only at the shards' indexes, through the library's `Engine` trait | 0.14 cores, about 1 ms of each decoding | Some hundred table reads | Kept |
| A task of signatures has at least 96 instead of 16, and the calling thread takes one. At 25,000/s: | 63 / 106, 57 / 94 | 38 / 119, 50 / 92 | Kept. Signatures fell from 0.11 to 0.06 cores: a third had been waking and spinning. |
| Fat link-time optimization with one codegen unit. At 25,000/s: | 63 / 106, 57 / 94 | 46 / 75, 53 / 97 | Rejected. A node's processor time fell by 0 to 14%, and the build took 9 minutes on busy cores. |
| The linger's cap is 64 ms instead of 16. At 150,000/s: | 218 / 435, 188 / 355, 197 / 353 | 198 / 360, 205 / 427, 195 / 388 | No gain: envelopes stayed at 7 transfers. |
| A fixed linger of 25 ms; of 50 ms | The same | 146 / 314, 109 / 206; 94 / 226, 99 / 187 | It shows the gain, but would slow every calm cluster. |
| **A linger that follows the standing queue** | 253 / 475, 256 / 460, 263 / 509 | 202 / 375, 161 / 286, 154 / 344 | Kept. In the same rounds 0.3.0 had 192 / 381, 208 / 464, 330 / 745. |

## The linger

The cap was the wrong guess. The client took its lowest recent latency as the baseline of the queueing, and let it rise by 1/4096 with each receipt. That was a minute for one submitter,
but about a second for an engine that hundreds share. So shared connections had switched the rule off, which probably explains why 300,000/s on one machine had become slower than in 0.3.0.

A baseline that rises at all hides a lasting queue in the end, and one that never rises takes a longer path for a queue. The baseline is now what the client can derive: three round
trips to its farthest sequencer and 30 ms, or its lowest latency ever and 15 ms if that is more, which covers slow disks. The queue is the lowest recent latency above that, so a single stall adds little.

It gains less than the fixed 50 ms, probably because a client that starts on a full machine never sees a calm latency or round trip. The cost: while the cluster queues, a busy client's payment waits up to 48 ms instead of 16.

## Together

On an idle machine of 32 cores at 7fc9966c, with 400 submitters, p50 / p99 were 15 / 26 at 25,000/s and 73 / 126 at 300,000/s, as medians of three runs. At f478b913 they had been 37 / 68 and 181 / 332, and 0.3.0 had 116 / 248 at 300,000/s.
That host withheld more cores, and Jolteon's p99 has fallen too, from 38 to 32 and from 238 to 169. Cheaper sealing and the other changes since are in these figures.
