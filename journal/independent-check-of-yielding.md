# An independent check of yielding, long terms and the new vote paths

A model that wrote none of these changes read their diff, and then combined them with faults and with older features. No run broke a promise.
It found four defects, all in delays or monitoring.

Real processes ran on 2 to 8 cores of a 32-core machine whose load average was 20 to 270, so their latencies say nothing about speed. "Scenario" means the consensus
tests' cluster in virtual time. A real sequencer **stalls** by SIGSTOP for 2 to 30 ms and SIGCONT for 2 to 20 ms, repeatedly. A scenario pauses it for 20 ms in each 30.

## Findings

### Sequencers yielded to one that could not lead

A sequencer that reaches no verifier, or whose clock is ahead, is idle and so has the best score. A stalling leader yielded to it, that view failed, the failed cycle ended the
yielding, and one final block started it again. Only the doubling of the threshold ended the loop, and its debt had no limit. Real processes went through 34 views in 2.4 s after such a cut.

Scenarios in which all other sequencers stall, and the longest gap in finality is otherwise 25 ms:

| Fault of the idle sequencer | Before | No yielding to it until it finalizes a block (`beb985cc`) | For 10 s, with a limit on the debt (`379367f7`, measured at `e504dac9`) |
| --- | --- | --- | --- |
| Cut off from the verifiers, 2 sequencers | 16 views a second and gaps of 240 ms for 8 s. No yielding for 259 s after the repair. | A gap of 235 ms, and 116 ms at its regular turn. Yielding returns after 16 s. | A gap of up to 266 ms every 10 s. Yielding returns after 2 s. |
| The same, 4 sequencers | 30 views a second and gaps of 236 to 266 ms for 8 s. No yielding for over 300 s. | One gap of 149 ms; 16 s | 150 ms every 10 s; 1 s |
| Clock 30 s ahead, 2 sequencers | Consecutive gaps of 930 ms for 16 s | One gap of 954 ms | One gap of 929 ms |

The last column is the current rule: with the middle one, one failed turn of a healthy sequencer could leave a stalling leader its whole term. The gap every 10 s remains.

### Standby sequencers reported every verifier as down

`verifier_live` counts the votes of the last 10 s, which was one rotation. With long terms and votes only to the leader, `live_stake_ratio` was 0 on two or three of four sequencers of a healthy
cluster. Sending each `Commit` to every sequencer ended that: the ratio was 1 in all samples of two runs of 3 minutes. The metric now depends on that vote path.

### One skipped turn is reported for a whole cycle (open)

Pauses of the next leader during 4 s get its view skipped as `lossy`. In a scenario the status then names it for 149 s, against 15 s with terms of 2 s, and it leads again only then.
The alert's delay was raised to 3 minutes for this. The test `sequencer_that_is_skipped_once_is_reported_for_under_a_minute` is expected to fail.

### The quick failover was lost while all standbys yielded

A paused leader costs 50 ms in a scenario, but 155 ms if every other sequencer yields. Their declined views complete a cycle without finality, so the turn returns to the paused leader.
By the code, that cycle also clears all penalties. A killed leader costs 5 ms either way. Sequencers no longer yield to a leader that was just replaced, and `paused_leader_costs_under_two_heartbeat_intervals_while_all_standbys_yield` passes.

## Promises

Each row is one `python3 -m harness run` at `a1d86a7b`, with 20,000 accounts. Throughout, a random quarter to three quarters of the sequencers stalled, at least one, chosen anew every 4 s. That could end
a pause of a sequencer by the harness early. Every check passed, and so did `audit --replay` and `compare` afterwards. Gaps leave out the declared outages.

| Scenario | Verifiers, sequencers | Transfers/s, seconds | Seed | Longest gap, ms | Slowest request, ms |
| --- | --- | --- | --- | --- | --- |
| `random` | 4, 4 | 500, 45 | 21 | 162 | 747 |
| `random`, twice | 7, 4 | 10,000, 30 | 28 | 147; 141 | 3,970; 3,982. The second record shows a pause of the gateway of 3,974 ms. |
| `epochs`, 12 changes | 7, 2 | 300, 40 | 22 | 180 | 389 |
| `kill-sequencers`, `--traffic flood` | 4, 4 | 500, 25 | 23 | 136 | 101 |
| `disks`, `--block-interval 200ms` | 4, 2 | 300, 30 | 24 | 260 | 265 |
| `rolling-restart` | 4, 1 | 300, 30 | 25 | 325 | 472 |
| `worst-case` | 4, 4 | 300, 30 | 26 | 442 | 465 |
| `partitions`, twice | 4, 4 | 200, 30 | 27 | 1,600; 391 | 2,291; 660 |

Six other clusters shared the cores with the first `partitions` run. Release 0.3.0, beside the second, gave 312 and 580 ms. Nine runs of earlier commits passed too.

## Other checks

All are at `a1d86a7b`, with 4 verifiers and 4 sequencers, and ran at the same time on 8 cores.

| Check | Result | Release 0.3.0 |
| --- | --- | --- |
| From the start of a killed verifier until it votes | 1.24, 0.54, 0.78 s | 0.56, 0.95, 0.80 s |
| The same with an empty disk | 1.43, 0.82, 1.45 s | 3.33, 2.99, 2.64 s |
| A stalling leader loses its view | After 0.2 to 0.6 s | |
| It stops yielding after the stalls end | After 1.6 and 3.5 s. A third one was skipped instead. | |
| Seven changes of members and keys while one sequencer stalls, including its own rekey and removal | 0.5 to 2.1 s each. All 55,000 transfers resolved, with a longest gap of 111 ms. | |
| An idle cluster, 3 minutes | All four led. Four terms lasted 40 s, and three ended after 4 to 8 s for a reason that was not examined. | Terms of 2 s |
| Its processor use for each node | 3.6 to 4.2% | 2.7 to 3.2% |

The first row is within the noise. In scenarios with 1, 2 and 4 sequencers, a restarted or emptied verifier voted no later with terms of 40 s than of 2 s, to within 1 ms, in 60 pairs.
Reading the new messages' handlers found no overflow or panic from a peer's values.

## Not run

A calm machine, several machines or sites, more than 8 verifiers, more than 10,000 transfers/s, overload, large states, power loss, divergence, restores from a backup,
wrong clocks on real processes, the simulator, and lying nodes.
