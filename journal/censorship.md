# Timing an overdue envelope

Release 0.2.0 replaced most of this design. Commit 4fc387a holds it, and [intake-streams.md](intake-streams.md) says why it went.

## The problem

A censor finalizes empty blocks on time, and verifiers never see what it drops. It cost 2.5 s in every rotation, and three of them 8 s.
[reputation.md](reputation.md) has the method and the figures with and without these reports.

## Who hands the envelope over

| Option | Verdict |
| --- | --- |
| The client | Rejected by argument. It needs a connection to every verifier, and any client could report an envelope that it never submitted. |
| A standby | Chosen. Clients already hedge through standbys, which check and forward the envelope themselves. There are only three to limit. |

A standby can lie too, so its report only shortens the term. Verifiers relay the envelope, and list a leader that still omits it.

## What each attack taught

| Attack | Result | Answer |
| --- | --- | --- |
| Include exactly what the verifiers relay | p99 646 ms; never listed | The word of most sequencers lists it: 17 ms. |
| End the term before two blocks prove anything, with blocks every 200 ms | p99 688 ms; not listed after 20 s | Most sequencers' first reports count as a warning. |
| Three liars get the honest one listed that way, then rotate every 15 ms, so that no view is old enough to blame | No payment for 33 s, the end of the run | See below: 3.0 s. |

The first escape from a false listing counted two terms in a row with an overdue envelope. It failed because the liars control what a
term is, and also the latency and the full blocks that excuse one. The rule is now an envelope's age alone. It suspends the lists
instead of clearing them, so real offenders are skipped again as soon as payments flow.

## What cannot be had

One liar that accuses three honest leaders looks exactly like one honest sequencer that accuses three liars. The second must get its
turn, so the first does. Requiring ids a second old denies it the envelopes of real clients, which hedge long before that. With a
client's key it keeps a short term in each cycle: p99 614 ms, slowest 645 ms. A turn in every 5 s that may last 50 ms is already 1% of the
payments, and is too short for an honest sequencer to clear 5 s of backlog. Only blocks that must include every standby's envelopes
would make the turn unnecessary.

## Overload

The design assumed that full blocks would excuse an overloaded leader. On real processes they did not: one report between two blocks
shortened the term, and starved envelopes ignore excuses on purpose. 4 verifiers and 4 sequencers on 2 cores of a busy machine, offered
40,000 single-transfer envelopes a second, one run each:

| Final transfers/s | Release 0.1.0 | Without reports | With reports |
| --- | --- | --- | --- |
| At first, 6 s of load | 13,958 | 7,279 | 2,395 |
| Verifiers that work over 40% of the time relay nothing, 5 s of load | 23,132 | 14,025 | 13,383 |

A leader can raise a verifier's utilization only with real load, but a colluding signer supplies that. So busy verifiers now
[end a term with a starved envelope at 600 ms](adversaries.md#the-5-s-bound-without-a-condition), whose cost in overload was not measured by itself.
They no longer count late heartbeats, which had cost an honest sequencer its turns at 1,000,000/s. The gap to the release that remained in those runs is there without
reports too, and came with four times as many resent transfers.

## The length of a short term

With 500 ms and three censors, the slowest payment took 4.2 s in one site and 5.4 s across four. Those maxima were at start-up, and
the p99 was 2.6 and 2.9 s. With 400 ms the p99 is 2.1 and 2.4 s. Other changes landed between the two measurements.

## A test that failed once

`test_log_stops_safely_when_blocking_set_differs_on_every_transfer[half-clock]` once left 204 transfers unresolved on a busy machine.
73 runs of the released binary did not repeat that: on one or two shared cores, with random pauses of up to 700 ms, with a fault
that lasted up to 15 s longer, and with syncs slowed by 10 to 150 ms.

Syncs of 20 to 60 ms did expose a defect on that path. Views then fail without any finality, a client resends its envelope in each
term, and each copy counted as a waiter. From the ninth on, a sequencer with an empty pool answered `Overloaded`, up to 2,118 times in a
run, and the client cut its window to what was outstanding. Only receipts widen it again, and expired envelopes earn none. That could
leave a backlog at the deadline, but it is a hypothesis. A repeated request now counts once. With that change, 40 consecutive runs at
d8ff4bc passed on 32 cores at a load average of 35 and more.
