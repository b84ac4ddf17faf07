# Thousands of submitters

## Problem

The national load (250,000 transfers/s with keys from 3,000 submitters, four sites 30 ms apart) had a p99 of 1.2 to 3 s, and sent 0.55 to 1 transfer again for each final one.
No machine was full. The typical payment waited 130 to 150 ms for the stream's window and 60 to 86 ms for credit, and a payroll waited 2 to 11 s.

| Cause | Arithmetic |
| --- | --- |
| The spare credit was divided by 3,000 | 49,152 / 3,000 = 16, and a payment weighs 18. Each envelope needed a grant and its packet, and a payroll's credit started at 16. |
| The largest window was too small for one origin | 1.5 million weight/s for 100 ms is 150,000, against 98,304. |
| Every connection may send one envelope without credit | 12,000 connections are outside the credits' bound, and clients without credit use all four. The latency then passes the retry timeout of at most 500 ms. |
| Only a sequencer's own terms shrank its window | With terms of 40 s, a standby's window never followed a slow leader. |
| Copies fed the overload | See below. |
| `update_levels` sorted all connections in every step | 17% of the intake's thread, under its lock. |

## Decisions

[docs/intake.md](../docs/intake.md#shared-connections) has the rules.

**Submitters share the whole engine, not only the socket.** Credit, the choice of the origin and the timers belong to a connection, and a submitter of 28 payments a second learns too slowly from
its own receipts. Two alternatives were reasoned about and not built. One task for each submitter over a shared socket needs a lock around the credit, and keeps three wake-ups an envelope. One engine for the whole
process is limited to one core for signing, or needs a thread pool in the library. So there is one engine for each worker thread, and a certificate is sent up to 8 times to a process and verified once.

## What each change gains

Local runs have 4 sequencers, 4 verifiers and the generator on 16 cores of one machine, beside unrelated builds, with `--real-traffic --keys`, no reads and no delay between nodes.
Each figure is one run of 8 to 10 s. The binaries also differ by the staged executor, which does not run on the threads named here.

| 100,000/s from 3,000 submitters | Before | `--isolated-clients` | Shared |
| --- | --- | --- | --- |
| A sequencer's threads `clients`, cores | 0.57, 0.53 | 0.49, 0.43 | 0.18, 0.15 |
| Its thread `intake`, cores (the intake was split meanwhile too) | 0.32, 0.26 | 0.19, 0.17 | 0.19, 0.16 |
| Thousands of packets a second on loopback, sent and received | 345, 392 | 338, 346 | 116 |
| The generator's runtime, cores; its memory, MiB | 3.3, 3.3; 1,150 | 4.2, 3.6; 790 | 2.2; 84 |
| p50 / p99, ms | 54 / 151, 24 / 109 | 33 / 123, 14 / 64 | 12 / 65, 22 / 104 |

So nearly all of the gain is the sharing. A submitter in its own process still costs a sequencer an envelope's packet, a receipt's packet and their acknowledgements.

| Change, by itself | Without | With |
| --- | --- | --- |
| The mean latency takes one sample in 2 ms. A block's receipts end with its newest envelope, so the mean was the block's lowest latency. Locally, 150,000/s | 42,000, 41,000 resent; p99 59, 45 | 14,000, 15,000 resent; p99 67, 51 |
| The engine yields after sending. Tokio keeps a woken writer on the engine's thread. Locally, 250,000/s, the way to the client for the slowest 1% | 56, 207 ms | under 19 ms in both |
| The rules for copies below, with a target latency that no overload raises. Simulated `overload 4200 --scale 50 --single-signatures --seconds 20`, seeds 0 to 5, resent for each final | 0.13, 0.04, 0.01, 0.01, 0.02, 0.08 | 0.01, 0.01, 0.03, 0.02, 0.01, 0.02 |

Not measured by themselves: the larger spare credit, shrinking under other leaders, the sharing of the largest windows, `Busy`, the pings and the single timer for tokens.

On 39 machines whose hosts withheld 1 to 4 cores of a sequencer, with all changes but the last section's, and with the same day's changes to execution and dissemination:

| Load | p50 / p99, ms | Resent for each final |
| --- | --- | --- |
| National, shared connections, 30 s from a cold start | 144 / 846 | 0.16 |
| The same, isolated | 126 / 701 | 0.27 |
| Two submitters send 80% | 94 / 170 | 0.006 |
| 400 submitters offer 1,600,000/s in one site: 1,288,000 and 1,476,000/s final, against 1,113,000 and 1,208,000 before | | 0.011, 0.010 |

Within long terms the national p99 is 130 to 180 ms. The rest is episodes of short terms: the cold start or a stall leaves a stream 400 ms behind, its origin reports, and the handover causes the next report.
Sharing alone took a sequencer from 76,000 to 14,000 packets a second, and its `clients` threads from 0.81 to 0.25 cores.

## How copies fed an overload

A simulated trace showed an oscillation of about 750 ms. One envelope reached its timeout, and every newer one at that sequencer was copied with it: the median copy was 250 ms old. The copies took the credit of new envelopes, so
blocks fell from 81 entries to about 10. The low latency that followed opened the windows, and the next wave was late again.

- While receipts arrive, each envelope now waits for its own timeout. Only a silence copies the newer ones too.
- An envelope that waited in a backlog has the longest timeout.

The 5 s bound assumes the longest timeout for each envelope, so neither rule changes it.

## A slow origin across sites

75 to 90% of the slowest national payments went through the one sequencer whose host withheld two cores. `Slow` counted as 15 ms, so its clients stayed. It now counts as 50 ms, and a loaded leader announces `Busy`, which counts as 15.
Simulated p99 in ms for three seeds, four sites, one sequencer that pauses for up to the given time about every 100 ms. Without pauses it is 77.

| Pauses | 15 ms | 50 ms |
| --- | --- | --- |
| 30 ms | 90, 92, 90 | 106, 108, 106 |
| 60 ms | 118, 118, 119 | 106, 106, 105 |
| 120 ms | 219, 233, 195 | 219, 206, 171 |

It loses for short pauses, and was chosen because its cost has a bound. It did not fix the longest ones, and the reason was not examined.

## What failed, and wrong guesses

| Idea | Result |
| --- | --- |
| A largest window of 9 B for every stream: "Size windows and credits for a national load" (`d161544c`) | In an overload on noisy machines, 975,000/s with 3.3 million resent, against 1,035,000 and 0.85 million. The streams now share the 12 B that they had before. |
| A target latency of 200 ms in one site, since the rate seemed to be the window divided by the loop time | 919,000/s with 10.9 million resent. |
| The rising target latency alone causes the simulated copies | With that fixed, the test still resent 0.12. |
| Copy only a probe while the origin answers in order; or give copies a budget | Not built. A liar can imitate an overload, and each variant adds to the 5 s bound. A stall of over 500 ms therefore still sends everything in flight three more times, within the credit. |
| Keepalives every 15 s on idle connections | Not built. After a partition, a reply that the node sent meanwhile would block the connection for its retransmission backoff. |
| Lower scheduling priority for the client port's threads | Not built. With shared connections they use a quarter of a core, and every payment passes through them twice. |

An envelope costs the generator about 53 µs locally, with hyperthreads shared, and 42% of that is the constant-time signature. That is 1.1 cores on each of four load hosts.
