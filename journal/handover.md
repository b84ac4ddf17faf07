# Handover and the voting rounds

## The problem

A sequencer dies after some verifiers have signed block 90,000. Its successor sees only part of the votes and must never
certify another block at that height. Sequencers hold no stake and may all lie, three of four may be down, and the role
moves every two seconds without showing in the p99.

## Method

Unless stated, figures come from the test cluster in `crates/consensus/tests/scenarios`: real cores and signatures,
virtual time, 0.1 to 0.5 ms a hop, 1 ms a sync, 4 sequencers and 4 or 7 verifiers. They are deterministic and count
protocol steps and timers, not processor time. Each "without" figure is the same run with that one mechanism removed by a
temporary patch. Processor times were taken on a 32-core AMD EPYC that was shared with other load (load average 50 to 80).

## One round or two

The customer's description has one round: sign if execution matches, and finalize with a quorum. It cannot work with a
sequencer that equivocates. Take verifiers A, B, C, D and a sequencer that sends valid block X to some and valid block Y
to others. The successor hears "A signed X, C signed Y, D signed Y", and B is silent.

- If D is faulty and B slow, A, B and D may have certified X.
- If B is faulty, B, C and D may have certified Y, and B will never speak.

The evidence is the same, so choosing forks one case and waiting stalls the other.

| Option | Verdict |
| --- | --- |
| One round, sign once for each height | Safe, but A and B on X, C on Y and D silent is a deadlock. |
| One round with 5f − 1 verifiers | Tolerates 6 faults of 31, and the promise is 10. |
| Two chained rounds, as in Jolteon | Needs two consecutive good views, which one surviving sequencer of four never has. It also needs a following block before a quiet payment is final. |
| Two rounds inside one view, many blocks in a view | Chosen. One live sequencer is enough, and a block is final without a successor. |

The price is a second sync and a second certificate for each block. These options were decided by argument; only the last
was built.

## Changes made while building it

**The handover certificate may carry a higher lock than its timeouts name.** The first design carried exactly the highest
named lock, which makes a sequencer verify the lock inside each timeout to know whether it may count it. A lock that ranks
higher, from no later view, descends from every block that the named ones could have finalized. So the sequencer attaches
its own highest lock, and verifies a timeout's lock only if it is higher still. A finality certificate counts as a lock
for the same reason, and observers and standby sequencers never need lock certificates on the good path.

**Several handover certificates of one view have different bases.** Every sequencer assembles one, from whichever quorum
reaches it first. A verifier that kept the first could refuse the new sequencer's honest proposal under A2. The
certificate from the view's own sequencer now replaces any other.

**Reports carry the sequencer's signature.** With bare `(view, height, hash)` tips, one faulty verifier could build a valid
empty block, claim it for a high view and displace the block that honest verifiers signed.

**A failed block is passed over after two failed views, not one.** One failure under a live sequencer is usually the
network's, and dropping the block would break "a signed block keeps its height" for no gain.

**Waiting 20 ms for reports beyond the quorum.** Without the wait, the scenario in which one verifier of seven signed the
block fails: the quorum did not include that verifier. The wait ends as soon as every connected verifier has reported, so
it cost 0.2 ms or less in the failover runs, and a scheduled handover skips it.

## Failover

Longest gap in finality with a block every 4 ms:

| Fault | With skipping | Without |
| --- | --- | --- |
| One sequencer killed | 5.5 ms | 505 ms |
| Three killed | 10.6 ms | 1,509 ms |
| One paused | 481 ms | 505 ms |
| Three paused | 484 ms | 1,509 ms |

Skipping needs heartbeats from standby sequencers, 10 a second. A verifier skips only while it hears another sequencer,
so one that is cut off from everybody does not race through views.

## Rotation

Time from submission to finality at 1,000 transfers/s for 20 s, which is 10 rotations:

| Variant | p50 | p99 | p99.9 | Maximum |
| --- | --- | --- | --- | --- |
| As built | 5.38 ms | 7.31 ms | 7.57 ms | 8.61 ms |
| The successor is not told that the term is ending | 5.49 ms | 7.49 ms | 7.67 ms | 9.02 ms |
| The last lock and the end of term are separate messages | 5.38 ms | 7.31 ms | 7.57 ms | 8.61 ms |

Joining the last lock with the end of term was expected to matter and changed nothing here: a lock takes about 2 ms and
blocks are 4 ms apart, so the last block was always locked before the term ended. It applies when a round takes longer
than the block spacing, as with slow disks or distant sites, where it saves one sync. A scenario covers that path, but
its gain was not measured.

## Overload

A progress timer that counts from the last finality turns a slow cluster into a stopped one. Share of the executor's
capacity that became final over 20 s, with at least that much load offered:

| A full block executes in | Fixed timer | Activity extends the timer | And blocks shrink by their time to a lock |
| --- | --- | --- | --- |
| 100 ms | 94% | 94% | 94% |
| 300 ms | 8% (30 views) | 86% (6 views) | 89% (8 views) |
| 600 ms | 1% (37 views) | 7% (35 views) | 81% (10 views) |

The extension is capped at three timeouts, because a faulty sequencer can cause activity.

The first attempt at shrinking blocks acted after a term that finalized nothing. It could not have helped the 600 ms
case: a term that starts with a small block finalizes it, and one whose build outlasts the view proposes nothing, so
neither counts as failed. (Its floor of 1,024 operations was also above the block size of this test.) Exponential backoff
does not help either, because any small final block resets it. The age of each block at its lock is a direct signal. The
floor is an eighth of the maximum, so that a slow disk, which smaller blocks cannot help, does not cut throughput further.

## Processor time

Inside the core, for each block, with 31 verifiers and 250 blocks/s, verifying every certificate:

| Role | Total | Of which |
| --- | --- | --- |
| The view's sequencer | 1.30 ms | 62 votes in two batches: 1.26 ms |
| Verifier | 1.16 ms | lock 0.56 ms, finality 0.53 ms, proposal 0.05 ms |
| Standby sequencer | 0.58 ms | finality 0.54 ms |

So it is nearly all Ed25519. Re-evaluating every condition after every input, instead of keeping timers and pending-work
lists, was a worry and costs about 3 µs an input.

No receipt waits for a verifier to learn of finality, and one certificate covers its ancestors. Checking only the latest
one every 15 ms took a verifier from 1,007, 1,017 and 1,291 µs a block to 613, 681 and 777 µs, in three alternating runs.
The cost is that its reads lag by up to 15 ms under load. `verifier_finality_spacing_us = 0` turns it off.
