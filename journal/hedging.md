# Steering and hedging

## Problem

A quorum hides slow verifiers, and a yielding leader hides itself, but nothing hid a slow origin. The client copied an envelope only after twice its peak latency, and then to every
sequencer. A client of the main job sends about 20 envelopes a second, so it learns slowly from its own receipts. A new leader also lacked the envelopes of abandoned blocks until a
repair, 100 to 200 ms later.

## Decisions

[docs/intake.md](../docs/intake.md#slow-origins) has the rules.

- **One hint with three states** replaces `Accepting`. A yielding sequencer could not say `Accepting(false)`: a gateway that reaches only that one would report that it cannot pay.
  The intake's thread sends the hint, so that the consensus thread does not write to thousands of connections while it ends its term.
- **One expected delay for each sequencer** replaces the separate rules for near, accepting and avoided ones. `Slow` counts as 15 ms, which is less than a detour to another site.
  That figure is reasoned, not tuned. The sequencer's score would be a better one.
- **The successor gets a stream only during a stall.** Supplying it always would double the batches' packets, and an overload's bytes. That alternative was not measured.
- **A hedge goes to one other sequencer at 1.5 times the mean latency.** The retry timeout and its copies to all stay, since the 5 s bound rests on them and they have no budget.

## Results

One machine, 7 verifiers, `--real-traffic --keys --rate 25000`, on 16 cores beside unrelated builds (load average 70 to 220). Both binaries have yielding and steering, and alternated.
The hedging one preceded two rules: the retry timeout of at least twice the hedge delay, and free hedges from an avoided origin. Times are in ms.

| Load | Without hedging | With |
| --- | --- | --- |
| Calm, p99 | 14.5, 24.7 | 12.6, 35.6 |
| Two sequencers at a time stall, p99 | 39.5, 51.6 | 22.9, 20.0 |
| The leader pauses, slowest payment | 170, 161 | 87, 69 |
| The leader is killed, slowest payment | 76, 111 | 104, 90 |

With stalls, p99 is 1.6 to 1.8 times the calmest run's, against the 1.5 that was required. Steering was not measured apart from yielding: release 0.3.0 had 73 and 99 in that row.

On 35 machines in one site without a fault, hedging gains nothing that three runs can show. It sends 1.1 to 2.5% of the transfers again.

| | Without hedging | With |
| --- | --- | --- |
| p99 | 59, 82, 99 | 61, 104, 82 |
| Slowest payment | 112, 178, 157 | 103, 150, 115 |

## What failed

| Rule | Result | Now |
| --- | --- | --- |
| A threshold that falls with quick receipts and rises only with late ones, and a change of origin at each hedge: "Hedge a late receipt to one other sequencer" (`b0bd4c4a`) | It settles where 3.5% are late however calm the cluster is. The simulated median fell by up to 1.3 ms, which suggests that clients gathered at the leader. One liar delayed a payment by 1.39 s. | The mean sets the threshold. Only an origin is judged, and only by another's receipt. |
| Envelopes of a backlog are hedged | A simulated overload sent 12% again, against a limit of 5%. | They are not. |
| The latency of a won hedge is not recorded | The peak latency then omits the tail, so the retry timeout falls. With this rule, the next and the one above, p99 on 35 calm machines was 103 and 81, against 66 and 73 without hedging. | It is recorded. |
| 90 timely answers undo a failure, so that failures stay below 1% | Across simulated sites, a liar that made origins late once a cycle drove the clients to other sites: the median was over 100 in four of six seeds, against 74 to 88. | 21 do, and the median is 73 to 75. |
| The slowdown rule is redundant | A wrong guess. Any threshold that adapts follows a gradual slowdown, and no hedge then wins. | It stays, on the mean latency. |

The router, its link and its timer have 617 lines, and had 578.

## Not tried

Batches every 2 or 3 ms, fewer client pings and fewer ACKs on the client port. In a model of the tunnels, batches every 3 ms saved 17% of the leader's packets and added about 1 ms.
