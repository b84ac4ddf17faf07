# The cluster's time

## The problem

Release 0.1.0 stamped and judged blocks by each machine's wall clock, with an upper bound only. Three faults followed:

- If most clocks step forward, a quorum certifies a future timestamp. Timestamps never fall, so every id of the true time
  is `expired`, and after the correction the log stops until that time has come. No restart helps.
- A sequencer whose clock is behind stamps `parent + 1`, so a payment sent after a cut-off lands before it.
- Verifiers wait for a sequencer whose clock is ahead, until its view times out.

The simulator missed all three, because its random runs limited a verifier's lead to `max_clock_skew`.

## Result

Real processes under libfaketime: 2 sequencers, 4 verifiers, 1,000 accounts, `bench --rate 300 --duration 8s`, the two
binaries alternating. The machine had 32 cores and a load average of about 75 from other work, so only large differences
mean anything. The new binary also has other changes, such as the skipping of slow sequencers.

| Case | 0.1.0, three runs | Now, three runs |
| --- | --- | --- |
| No fault, p99 in ms | 101, 23, 26 | 57, 44, 26 |
| One sequencer 3 s ahead, p99 in ms | 519, 519, 515 | 15, 15, 21 |
| All servers an hour ahead for 3 s, `expired` of about 2,350 | 1,953, 1,950, 1,973 | 0, 0, 0 |
| The same, p99 in ms | 978, 990, 975 | 21, 18, 104 |

In the simulator (7 verifiers, 4 sequencers, the production submitter), the slowest payment takes 16 to 17 ms during a step
of all clocks or a minority, against 16 ms without one. Restarting every node during the step makes it 0.7 to 1.2 s. With
all machines booted an hour behind, payments resume 141 ms after the correction.

## What moves a node's time

A node's time is its boot clock plus an offset, so a step of the wall clock does nothing by itself. The question is what may
change the offset. Each variant below was a one-line change, run against `crates/clock/tests/cluster.rs` with 10 ms each way.

| Variant | Largest error | Why |
| --- | --- | --- |
| Slew to the other nodes' time | 36 s after 10 h with crystals up to 0.2% off | Nothing ties the cluster to true time. |
| Slew to the node's own wall clock | 261 ms on a node whose clock is 3 s off | It slews away until the median steps it back. |
| Slew to wall clocks at any distance | 200 ms after 20 s of an hour's step, and growing by 1% | An uncorrected step would expire ids in the end. |
| A median of whoever answers | 73,000 years | With few honest nodes reachable, liars are the median. |
| No floor at the last block | 60 s | Liars with 33% and one paused machine with 20% are a majority. |
| Anchor as soon as a quorum has answered | 1 h | Four rebooted verifiers of seven outvote anchors that answer late. |
| **Chosen** | Under 20 ms through steps and reboots; 100 ms with 33% lying for two hours, which is the honest wall clocks' own error; 1.2 s in the row with the floor | |

The chosen rule has two inputs that do not feed each other. A node *steps* only to the median of the verifiers' times, and *slews*
only to the median of their wall clocks. No node's wall clock depends on the cluster's time, so liars can choose among the honest wall
clocks but cannot accumulate anything. A reading is a range (the reply was made between request and receipt), and a clock moves only
to the near end of a range, so delaying messages moves nothing either.

The first plan was to follow a step of the wall clock at once if it led towards the median. That turned out to be unnecessary: the
node steps to the median anyway, so a paused virtual machine heals even without NTP. It was also unsafe, since with few replies one
end of the median's range is a liar's.

With the stake split exactly in half, "more than half" moves neither side, for good. So ties are broken: to the later time
among anchors, since a pause only makes a clock late, and to the earlier time at a cold start, since only that can be corrected.

The rate of 1% and the limit of 10 s are judgments. A wrong step just under the limit costs 0.6 s a minute, and a real one, such as a
5 s pause of every machine, is gone in about 8 minutes.

## What was rejected by argument

- **Starting from the last block's time** when all wall clocks are earlier. The log would run, but stay behind or ahead for good.
  A log that 0.1.0 stamped an hour ahead would expire every backend's ids until an operator stopped it. Waiting without an anchor
  heals by itself.
- **Believing a few anchors** over a rebooted quorum. After a real power cut, liars could claim anchors and hold the cluster at the time
  of the cut. So anchors count only above a third of the stake, and two thirds rebooting with wrong clocks is a cold start.
- **An operator's backward step.** Blocks cannot go back, so it is a pause of the log by another name. The docs give that procedure.
- **A step on each node by command.** The median would pull back each node until a majority had stepped. Instead the node *reports* the
  accepted time and keeps using the median, so all nodes step together, and the order of the commands does not matter.
- **Clients taking the time from final blocks.** A certificate proves a lower bound only: one node could show a new client an old head,
  and its ids would expire. Clients ask a quorum, every 5 s. They reuse the status query, which needs no new message.

## Block time

The lower bound has to cover ancestors, since attesting a current child also locks its old parent. It is judged once, on arrival, so
that overload cannot turn into refusals. Without it, `lying_sequencer_cannot_date_a_block_back_into_a_stall` fails. The limit of 4 s
is a judgment: it must cover building and sending the largest block, and a false refusal costs a view.

## What the tests found

- A sequencer that had just booted an hour behind cut a block before its first replies, stamped 0.67 s before the payment was sent. A
  node without an anchor now waits up to 2 s for one before it joins consensus.
- `clock_skew` used to fail the readiness probe. A step of every clock would then have removed every gateway from its load balancer while
  all of them could pay.
- A node whose wall clock is far off anchors at the near end of the range, up to one round trip from its peers. That adds up over successive reboots
  (20 ms after two), until the wall clocks are right again.
