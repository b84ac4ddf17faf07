# Overload without collapse

Release 0.2.0 replaced most of this design. Commit 4fc387a holds it, and [intake-streams.md](intake-streams.md) says why it went.

## The problem

With 400 to 500 busy submitters, hedging made the cluster slower than 0.1.0: rates that 0.1.0 held ended in a collapse from which the
cluster did not return while the load lasted. [client-paths.md](client-paths.md) first saw it on two cores.

Unless noted, figures are single runs of 5 to 7 s on 4 sequencers, 7 verifiers and 4 load hosts of 4 cores, with 1 million accounts. "Single" is 500
submitters with a signature on each transfer, and "batched" is 400 submitters with their default batching. Each table used one set of machines, and
sets differ by more than most changes do.

## Causes, in the order found

| Cause | Evidence | Change |
| --- | --- | --- |
| A backlog went to each of eight paths with an unlimited window | 4.1 million refusals for 700,000 envelopes (31 verifiers) | Any `Overloaded` restarts the other windows at 32 envelopes: 236,000 refusals (7 verifiers) |
| Every connection was screened, one signature at a time, until its own first receipt and again after duplicates | The largest symbols on a sequencer | One receipt ends the screening of the party. Screening counts as waste only if the envelope is refused. |
| A rise in latency made every envelope late | 543,000 copies for 420,000 transfers at 60,000/s, and p50 800 ms | An envelope behind older ones that are being served is queued, not late. With the next row: 7,500 copies, p50 73 ms. |
| Receipts were hashed and encoded under the pool's lock | Builds took 31 ms, with about 14 ms of processor time | They are built outside it. Not measured by itself. |
| One packet for each envelope | A sequencer's tunnel was as busy at 100,000/s as at 600,000/s | A busy client sends less often while the cluster queues, and small full envelopes share a packet. |

The client had four overlapping limits: credits, a backoff, a congestion flag and a limit on its backlog. Credits and the backlog limit are gone. What
limits sending is one window for each path, and what limits copies is one ration, which any sign of overload switches on.

## What each part gains

One binary with switches, on one set of machines. Cells are p50 and p99 of the worst host, in ms.

| Variant | Batched, 700,000/s | Single, 100,000/s |
| --- | --- | --- |
| 0.1.0 | 111, 318 | 326, 1,787 (81,000/s final) |
| The rule for queued envelopes, and windows that start at 32 | 120, 458 | 127, 878 |
| Also no move to the direct path, and no backlog for a new leader | 103, 201 | 141, 1,064 |
| Also a pool three times as large, and a longer linger | 81, 134 | 115, 799 |
| Also no hedge in the first second, and unlimited windows | 73, 108 | 78, 213 |

The product has the longer linger, stays with the standbys, and starts with unlimited windows. It keeps the hedges and the backlog for a new leader,
which the bounds against liars need, and the pool's size. [performance.md](../docs/performance.md) has its figures.

## What failed

- **Windows that start small.** A payroll burst is 2% of the traffic and comes from one client, so its slow start is the likely cause of the p99 in the
  middle rows. Windows now shrink only after a refusal.
- **At most four hedges at a time.** Two simulations failed: the rest of a censored client's envelopes missed the next leader and took 1.02 and 1.09 s.
- **Doubling the timer of a queued envelope.** One that only seemed queued at 500 ms was next examined at 1 s. It is now examined every 100 ms, and one that no
  path holds is never queued.
- **Longer terms under overload.** Starved envelopes shorten terms to 400 ms unless the verifiers are busy, and here the leader is. Counting full blocks as
  busy gave 6 views instead of 11, and no shortening gave 2. The final rates at 160,000/s were 64,000, 75,000 and 72,000/s, so handovers were not the loss, and nothing was changed.
- **Leaving a moving backlog with its standby** (commit 182bece, removed by ae8ba7d). The guess was that direct copies saturate each new leader. With 31 verifiers,
  140,000/s still ended at 52,000 and 67,000/s, against 61,000 and 62,000 without it.

## With 31 verifiers

The gains above did not carry over to the reference cluster's tail or its limit. Single runs at 100,000/s, single:

| Variant | Final/s | p99 ms |
| --- | --- | --- |
| 0.1.0 | 84,000 | 3,156 |
| The changes above | 66,000; 55,000 | 6,885; 7,008 |
| Also a backlog from 1,500 envelopes, or from 1,024 (**chosen**) | 97,000; 65,000; 95,000; 70,000 | 602; 6,382; 650; 3,033 |

A full pool of single transfers held just `backlog_operations`, so only two blocks could await their locks. The four runs of the last row also differ in their terms' length.

## Not solved

- **The cluster still has two states.** At the same offered rate it either keeps up, or falls to about 60,000/s (batched: 500,000/s) and stays there. In the second state a block takes
  100 ms or more to become final although it executes in 12, and half of the sequencers' processor time is idle. Longer terms do not end it. The cause was not found.
- **A small submitter is not protected** in that state: p99 3.9 s against 0.35 s with 0.1.0.
- **Two cores, 500 submitters** reach 11 to 43% of 0.1.0's rate. No sequencer refused or throttled anything in the run that was examined, so screening was not the main cause, as
  [client-paths.md](client-paths.md) had guessed. The generator is saturated by signing. The likely chain: a submitter's task waits seconds for its turn, finds every
  envelope late and sends copies before it has read its receipts. Postponing timers that are themselves late was not tried.
- **One run near the limit listed two honest sequencers**, one as censoring and one as slow (800,000/s, batched).

## Extra entries after `PartlyLogged`

A flood of retries left more entries than rows. A hedged copy of a returned envelope passed the filter as "sent again unchanged", and met its replacement in one
block. A set of all ids of a block would cost every transfer. The two envelopes have the same signer and the same first new id, so the builder compares only
such pairs. Extra entries went from up to 1,000 to 0 in four runs. Ten later runs counted 10 to 19, and in the one that was examined all were expiries of holds.

## Handovers at 25,000/s

A handover refused about 500 transfers to their clients, and both sequencers sent a packet to each of 400 clients while they collected votes. A standby now passes
those envelopes to the next leader, and clients that forward are told over 50 ms. With 31 verifiers and real traffic, refusals in 11 s fell from 3,537 to between 744 and 1,229.
**No gain in p99 could be shown**: 77 to 129 ms with both changes and 100 without, on machines whose sequencers lost up to 0.85 cores to their hosts.
