# Long terms under load

Ten minutes at 250,000/s had 118 views where terms of 40 s give 15, and 57% of the slowest 1% of the payments were in a term's first block ([national-rail.md](national-rail.md)).
One verifier's `RotationRequest` ended a long term, and seven verifiers had sent most of them. Which of the request's causes those had was not recorded.

A verifier on a noisy host blames the leader for its own stalls. It then has the leader on probation, which only a term without such a stall ends. Its opinion cannot
get a sequencer skipped, which takes a quorum, so each of those handovers gained nothing.

| Option | Result |
| --- | --- |
| One request ends the term (before) | 118 views in 600 s; p99 243 |
| A third of the stake must ask within a second. A verifier that asked still times out if the leader continues. | Not built: its timeout ends the term just as its request did. |
| The verifiers tally each other's requests, and time out only with a third | Not built: faulty verifiers can ask the verifiers and not the leader, which then needs an echo round, at a packet for each pair. |
| A third must ask. A verifier that is ignored sends a complaint, which stays in the tally. | The new scenario failed: three of four verifiers were slow at different times, their complaints added up, and an honest leader was skipped. |
| **The same, and these complaints count for at most a second** | 2 views in 80 s, both `complete`; p50 108, p99 173, p99.9 219, 0.005 sent again |

The two measured rows had different machines, so the count of views is the comparable figure. Sequencers now count and log why each term ends, which the earlier runs had to guess.

A restarted verifier asked for a whole cycle of short terms, to have other terms to compare with. That was six handovers in the ten seconds after a fault. It needs only one new view for its
fence, or two as an amnesiac. The cycle now takes a quorum's requests, as at the start of a cluster or an epoch.

What this gives up: a liar that is slow only towards some of the verifiers keeps its 40 s, where a third of the stake could end it after 2.5 s. So does one that ignores the requests of a cluster's start.
Neither touches the 5 s bound, which rests on reports and short terms.

## A leader did not measure its round

The change moved the simulator's random numbers, and `standby_that_grants_credit_and_drops_everything_is_avoided` failed: its leader yielded, in a network with 4 ms of jitter and
equal machines. It did so in 7 of 20 seeds. Only a received proposal was timed, so a cluster's first leader took a round to be 0 and a handover to be 7 ms, and later leaders kept the round from
before their term. The first guess, that a stall just above a round should cost less, made it 12 of 20. A leader now times its own blocks, and none of the 20 yields.
