# Hundreds of verifiers

## The problem

301 verifiers on separate machines had a p99 of 850 to 1,165 ms at 25,000 transfers/s, against a target of 250. The
sequencers sent 250 MB/s, of which certificates explained 135 by calculation. [dissemination.md](dissemination.md) guessed
that repairs were the rest, and [certificates.md](certificates.md) that the remedy was BLS. Both guesses were wrong.

All runs: verifiers of one core with stakes of 1 to 3, four sequencers of 4 cores, 1 million accounts, default batching.
Each table is one cluster, and each row **one run**. The machines differ between clusters by up to a factor of 2, so
compare rows only within a table.

## Counting the bytes

The first step was a counter for each message kind. It took five minutes to write, and should have preceded the guesses.

| Kind | MB/s |
| --- | --- |
| Answers to `CertificatesRequest` | **103** |
| Lock certificates | 87 |
| Finality certificates | 42 |
| Handover certificates | 18 |
| Blocks, repairs included | 10 |

A sequencer holds back finality certificates for verifiers for up to 90 ms, to save bytes. Meanwhile the heartbeats of all
four sequencers state the newer height. A verifier without progress for 50 ms took that for a lost message, and asked
for 26 KB of certificates. With 31 verifiers the delay is 9 ms, so it never showed.

Runs of 8 to 10 s, after a first run that opened the connections:

| Change, cumulative | p50 ms | p99 ms | Egress MB/s |
| --- | --- | --- | --- |
| None | 195 | 428 | 262 |
| A node asks only if it is still behind a heartbeat later. Block spacing (38 ms) and retransmission timers grow with the cluster. | 157 | 360 | 163 |
| Only the next sequencer broadcasts the handover, and timeouts omit the lock that `EndTerm` carried | 166 | 399 | 145 |
| The same with terms of 60 s | 181 | 311 | 137 |

The second change shows in the bytes and not in the latency, and the last row shows that handovers were not the tail. It was
kept because it also removes 93 packets from each handover of 31 verifiers.

That change broke a simulator test, rightly. The new sequencer's request for a verifier's report can overtake the handover
certificate, and the verifier dropped it. The three redundant copies of the certificate had hidden that race. A verifier now
answers once it enters the view.

## The relays

A relay was 75% busy, and a verifier's own work was a seventh of that. Each shard cost it 304 packets, at roughly 150 µs each on
these hosts, so relaying took longer than a voting round.

| Option | Messages from one relay | From the sequencer | Drawback |
| --- | --- | --- | --- |
| One set of relays for all | 304 | 12 | The above |
| A tree of whole copies (not built again) | 17 | 18 | A silent relay costs its children a repair timeout |
| **Groups of up to 48 verifiers, each with its own relays** | 43 | 7 × 6 to 12 | The sequencer sends each shard seven times |

Groups also make it affordable to open the relays' connections at start: 43 for each node instead of 304. Before, the first
second of load had a p99 of 900 to 1,100 ms; with groups it was 230 to 940 in this noisy cluster, and 120 to 320 in the next.

| Change, cumulative | p50 ms | p99 ms | p99 of the best second |
| --- | --- | --- | --- |
| The version above | 187 | 363 | 212 |
| Groups | 178 | 1,250 | 172 |
| Finality certificates replace the leader's heartbeats, and never travel alone | 132 | 568 | 102 |
| 55 ms between blocks | 120 | 608 | 104 |
| 75 ms | 119 | 365 | 124 |

The good seconds halved and the tail got worse, which looked like a regression. Sampling every machine once a second showed
that no verifier stalled, and that every bad second fell in the term of one sequencer. Its machine needed about half again as
much CPU for the same work. At 2.3 busy cores its single-threaded tunnel was saturated, where the others peaked at 2.0 with a
p99 of 120 to 170 ms. So every leader was close to its limit, and the remedy was less work, not other timers.

## Certificates through the relays

The leader's remaining bytes were almost all certificates, and two fifths of its packets. They now use the same path as blocks
once a broadcast exceeds `max_direct_egress_bytes`, with the due finality certificate in the same payload as a lock. Small
payloads use 6 relays in each group instead of 12, so a verifier handles as many shards as before. Retransmissions stay direct.

Runs of 18 s after 2 s of warm-up, alternating:

| Certificates | Spacing ms | Unlocked blocks | p50 ms | p99 ms | Egress MB/s |
| --- | --- | --- | --- | --- | --- |
| Direct | 75 | 2 | 124 | 317 | 107 |
| Direct | 40 | 1 | 136 | 252 | 142 |
| Relayed | 75 | 2 | 108 | 170 | 19 |
| Relayed | 55 | 1 | 95 | 145 | 20 |
| Relayed | 40 | 1 | 99 | 174 | 22 |
| Relayed | 40 | 2 | 97 | 154 | 22 |

The extra hop is cheaper than waiting behind 300 sends. With relayed certificates the spacing matters little, so it is capped at
50 ms and the pipeline depth is the same at every size.

## What remains

The leader still receives two votes from each verifier for each block, and checks 2 × 201 signatures in 7 ms on its
consensus thread. That is linear in the verifier count and would saturate it at roughly 1,000 verifiers with this spacing.
Collecting votes in the groups would remove the packets, and BLS the checks. Neither is needed at 301, and BLS costs 15 ms at 31.
