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

## Reboots beside outages and liars

The first rule anchored on the median of any quorum that answered for 2 s. With 2 of 7 verifiers down and 3 rebooted an hour fast,
the three were that median. They then reported anchors, the other two stepped to them, and a quorum attested a block an hour ahead.
One liar and one fast reboot of four did the same. The random seeds missed it because they kept reboots and liars below a third together.

| Rule for a node that finds no agreeing blocking set of anchors | Verdict |
| --- | --- |
| Anchor on the median of a quorum | The fault above. |
| Do not vote | 3 reboots and 2 outages of 7 stop the log although every clock is right. |
| Stay without an anchor, and vote with the latest time that a quorum's clocks have reached | Safe. But in a bare quorum one slow clock stops the log. And the first node to anchor in a cold start leaves the rest short of a quorum without anchors. |
| **Chosen:** the same, but a later time counts if every anchor and half of all stake have reached it. A quorum that agrees anchors at once, and a cold start stays one once it was seen | `reboots_with_wrong_clocks_set_no_wrong_anchor_without_a_cold_start` covers the splits of 7 into liars, reboots and outages: under 30 ms of error. |

The second and third rows were rejected by argument, and not run. The cold start's median is now of all stake, so verifiers that are down cannot
make a minority the median. A reading with a round trip of over half of `max_clock_skew` sets no anchor, since its error is that large.

## Small forward steps

After a step of all clocks by 9.5 s, a payment with the backend's own id took 5.5 s, and after 20 s it stayed `pending`. The cluster cannot tell
whether such a step is a correction or an error, but it need not: an id may be 5 s ahead of its block and 60 s behind. At the later of the two
times, both kinds of id pay. So a quorum's forward step is followed at once up to 30 s, half of the window. It uses the path of `accept-clock`:
verifiers report the later time, and all step with the median.

- Following any step would bring back the first fault on this page. Beyond 65 s no time serves both kinds of id.
- A wider `id_window_before` would let a liar date payments further back, and existing logs cannot change it.
- Without a budget, four wrong steps of 20 s would expire every true id. The budget refills at the slew rate, so it adds 30 s once to what slewing could do.
- The slew limit grew from 10 s to 40 s, so that a wrong step is undone. The cost is that a wrong backward step of 10 to 40 s is now followed too, at 1%.
- A gateway held an id of the future for a delay that it computed once, so the first payments after a step would still wait. For 2 s after its own wall
  clock steps, a submitter now waits for the cluster's time before it judges such an id.

## Block time

The first design refused to attest or carry over a block older than 4 s, to stop backdating. After a handover of 3.2 s that replaced a block which all
31 verifiers had attested, and a liar could widen the limit to 16,384 s by failing views. No limit works: a signed block must survive a handover of any
length, and a verifier cannot tell it from a backdated one. So age now causes only a complaint, and `id_window_before` bounds how far a new payment
can be dated back.

## What the tests found

- A sequencer that had just booted an hour behind cut a block before its first replies, stamped 0.67 s before the payment was sent. A
  node without an anchor now waits up to 2 s for one before it joins consensus.
- `clock_skew` used to fail the readiness probe. A step of every clock would then have removed every gateway from its load balancer while
  all of them could pay.
- The step budget was only in memory. A simulated cluster followed a step of 3.4 s, its only verifier restarted, and it followed 2.3 s more, with a
  limit of 4 s. The spent amount is now stored with the anchor. Storing the time of the refill instead would trust the wall clock after a reboot,
  and starting with an empty budget would ignore a right step for 50 minutes after each start. A new node still starts with a whole budget.
- A node whose wall clock is far off anchors at the near end of the range, up to one round trip from its peers. That adds up over successive reboots
  (20 ms after two), until the wall clocks are right again.

## Anchors that disagree

In seed 13074642, two wrong forward steps left two of four verifiers anchored 3.9 and 4.3 s ahead, while the other two rebooted with right clocks. The anchors
differed by more than the tolerance, so the rebooted half adopted neither, refused every block as early, and the log stopped.

A node without an anchor now votes with any time that the anchors of a blocking set have reached, since one of them is honest. Taking that time as an anchor was
rejected: a liar could then anchor a rebooted node with a slow clock at any time before the honest one.

## Steps that added up

Seed 18048410 certified a block 5.7 s ahead with a step limit of 4 s. All wall clocks stepped by 2.7 s for 160 ms, so only one of three honest verifiers saw it. With the liar it was half of the
stake, and the other two followed. A node was charged for a step only while it saw stepped wall clocks, so those two kept their budgets, and one of them paid for a second step of 3 s.

Every forward step that a budget could have covered is now charged. The condition had been meant to spare a paused machine that catches up, but such a machine sees later wall clocks and was charged anyway.

Seed 18074256 failed alike and passes too. It also shows what remains: a verifier that rebooted during the first step took the new time as its anchor, and kept its budget. Adopting the
peers' spent budget was not built. Liars in the anchoring set could report none, and adopting it continuously would let old readings stop the refill.

Seed 27001450 with `--epochs` then failed for that reason, with half of the stake rebooted. Each reply now says whether the sender's wall clock exceeds its own budget, and such a clock does not count towards the quorum
for a step. No budget is copied, and a second step needs a quorum that was not charged.
