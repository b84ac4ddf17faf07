# A slow sequencer yields, and terms are long

## The problem

On separate machines one sequencer led 89 to 100% of the slowest payments, while its host withheld about two of its four cores. In nearly every second another sequencer was calm.
The [verifiers' reputation](reputation.md) looks at the shortest ping, judges a term after its end, and retries a slow machine with live payments. Across sites, the slowest
payments met one of the handovers, which came every 2 s.

An earlier prototype averaged each sequencer's round trips over 200 ms and yielded on a ratio. It changed its leader about once a second, which made four sites worse.

## Measuring a stall

| Option | Why not, or why |
| --- | --- |
| One probe at a time, and leave out the slowest third of the stake | A stalled process sends nothing, so one stall delays one probe, which is then left out as a slow verifier. |
| The lateness of the own timers | It misses the network, which here has threads of its own. |
| Timestamps in the votes that every sequencer gets | It needs no packet, but sees only the inbound direction, and nothing while the leader stalls. |
| Probes among the sequencers | With three slow ones, the calm one finds itself as slow as they are. |
| Three random verifiers, and the most prompt reply | A third of liars makes 3.7% of the rounds late, and one late round must matter. |
| **Three verifiers from a queue, in which a late one moves to the end** | One prompt verifier stays at the front, so liars get one false stall for each pass of the queue. |

Only the last was built. Its first version let four liars cause two stalls in a row, through the rounds that were in flight. A round now counts only if it was due after the last stall was found.
Probes cost a sequencer up to 1,200 messages a second under load, and 120 when idle.

How late a sequencer executes blocks is not part of its score. A leader builds and a standby executes, so the two are not comparable, and hosts withhold time from all threads alike.

## Deciding

A moving average needs a long time constant to rank calm machines, and a short one to react. With 1 s, a sequencer that has just become slow passes twice the average of one that has just
recovered after 1.1 s (calculated), and 1% of a run of 40 s is 0.4 s. So each sequencer keeps a cumulative sum against each other one, which has no time constant.

Two sequencers at a time stall for 2 to 30 ms, with 7 verifiers on one machine, at 25,000/s. The machine ran builds meanwhile, and all rows but the first two used tmpfs. The calm seconds of these runs had a p99 of 11 to 13 ms.

| Version | p99 | p99.9 |
| --- | --- | --- |
| 0.3.0 | 83 | 109 |
| The leader yields, and clients stay | 56 | 86 |
| Clients leave too. One stall counts as at most 0.6 of the threshold. | 22; 21 | 68; 53 |
| **One stall of 10 ms suffices** | 13.4, 12.9 | 31, 31 |

My guess that one stall predicts nothing cost about as many payments as the stall itself. The limit of 0.6 also kept a pause of the whole machine from moving the role. A sequencer
now waits one voting round for the others' costs instead.

**The role circled on real machines.** Without AVX-512, a leader's broadcast alone takes 3.4 ms, so its probes were often 4 ms late. It entered 4 to 6 views in 20 s on calm hosts, and 26% of the
slowest payments were in the first block of a term. Stalls shorter than a voting round no longer count, and a handover is priced at three rounds. The doubling threshold remains for heavier loads.

**A score is not enough.** An [independent check](independent-check-of-yielding.md) found that a sequencer that cannot lead is idle, and so has the best score. The others yielded to it after
every block. A failed turn now outweighs the score for 10 s, like the verifiers' statements that a term was slow. A standby cannot judge that by the finality that it sees, because its own stalls delay that too.

## Long terms

Across four sites, p50 / p99 in ms of runs of 20 s on 35 machines, with the [derived pipeline](pipeline-depth.md) in the last two rows:

| Terms | Runs | Payments in the first block of a term |
| --- | --- | --- |
| 0.3.0, 2 s | 138 / 206, 133 / 194 | 4.2% |
| 2 s | 103 / 219 | 5.1% |
| 20 s, with yielding | 92 / 128, 96 / 187, 100 / 201, 90 / 112, 98 / 134, 92 / 154 | 0 to 2.2% |

One handover in 20 s is 0.56%, so terms are 40 s. The runs above 180 had a sequencer that lost 0.6 to 0.9 cores, and several handovers.

- A verifier asks for a rotation, and an honest leader always grants it after 2 s. A budget for each verifier would not stop ten liars, and would leave a verifier unable to tell an overrun from a refusal. Without one, liars get the terms of 0.3.0.
- Warnings lasted 60 s, which is less than a cycle of long terms, so a sequencer that stalled each of its terms was never listed. The window now grows with the cycle.
- The recorded attacks began inside the honest sequencer's first long term, and so did nothing. With any liar, simulated sequencers now rotate after 2 s while verifiers still allow 40 s.
- I blamed a growing backlog with slow disks on long terms, and added a rule for it. The run was identical with the rule, and the cause was the pipeline.

## Replacing a silent leader

Heartbeats every 15 ms would cost an idle leader 2,000 packets a second. Instead, a proposal promises another message within 15 ms, which is `Idle` if no block follows.
Verifiers complain after 45 ms. A verifier whose own machine stalls complains too, and in a long term such complaints added up to a quorum, so each final block cancels them.
On 35 machines the gap in the log under a paused leader fell from 198 to 90 ms (one run each).

A resumed leader caused a second gap, which [latency-at-full-size.md](latency-at-full-size.md#attempts-at-the-paused-leader) describes with the attempts that failed.

## Not built

- **A first block that is prepared while the timeouts travel.** A build takes 0.6 to 2.2 ms at this load.
- **An end of term that is announced with the last proposal.** It would save one of four hops (calculated), for 0.3% of the payments.
- **Deleting `lossy` and probation.** The most prompt of three replies does not show a loss of 5%, and liars still need probation. So the reputation code has grown.
