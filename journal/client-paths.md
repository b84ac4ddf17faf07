# How a client chooses a path, and when it hedges

Release 0.2.0 replaced most of this design. Commit 4fc387a holds it, and [intake-streams.md](intake-streams.md) says why it went.

## The problem

Release 0.1.0 tied an envelope to one path. A standby that offered forwarding and dropped everything cost 800 ms on every small payment,
because any message from it cleared its timeout. A leader that only the clients could not reach cost its whole term, 2.3 s at p99: standbys forwarded
only small envelopes, and only for many clients. A standby that was merely 20 ms slower was never noticed.

With 400 submitters at 25,000 transfers/s, each sends about 21 envelopes a second. To keep a bad path out of p99, a client may use it about once in 5 s,
and must learn that from a few samples.

## What each part gains

The simulator with the production submitter: 4 verifiers, 8 submitters with 20 payments/s each, one long term, and a fault on one sequencer.
Cells are p99 from 10 s after the fault, and the slowest payment, in ms. Healthy is 30 and 34 with forwarding, and 25 and 28 without. One seed,
which is deterministic. "No hedges" fixes the hedge delay at 1 s, and "no choice" always takes the preferred standby; each is a one-line change.

| Fault | **Both** | No hedges | No choice |
| --- | --- | --- | --- |
| A standby drops everything | 30, 76 | 31, 1,030 | 531, 538 |
| A standby is 20 ms slower | 31, 70 | 31, 69 | 70, 76 |
| 100 ms slower | 30, 74 | 30, 228 | 209, 213 |
| 300 ms slower | 31, 76 | 31, 629 | 360, 372 |
| The leader is cut off from the submitters, no forwarding offered | 30, 67 | 30, 1,031 | 30, 67 |

The choice sets p99 and the hedge sets the maximum. Hedges alone are worse than expected: a third of the latencies are then bad, which raises the
hedge delay until it reaches its cap.

## Hedging against the verifiers' timer

Against a leader that censors, a hedge alone cannot help: every path ends at that leader. It is what brings the envelope to the standbys, which
report it to the verifiers. `sequencer_faults` with 7 verifiers, 30 s, p99 and slowest in ms; the verifiers' timer is on in both columns:

| Fault | One site | Without hedges | Four sites | Without hedges |
| --- | --- | --- | --- | --- |
| None | 17, 26 | 17, 26 | 147, 178 | 148, 185 |
| The leader pauses | 17, 166 | 19, 417 | 145, 330 | 170, 402 |
| It censors | 17, 415 | 17, 1,017 | 151, 787 | 152, 1,137 |

So the target of 1 s needs both, and hedges cost a healthy simulated cluster nothing. On the reference cluster, 0.6% of the transfers were sent again in a
quiet healthy run, the same as with release 0.1.0, and 3% in a noisy one.

## What failed

**A timeout that follows the mean or the maximum** was rejected by reasoning. A busy client's receipts arrive in order, so the last samples of a block are
always its shortest, and a mean collapses. A maximum is raised by every receipt that TCP rescued just before the hedge, and then creeps up. The p90 of
samples that are at least 16 ms apart has neither fault.

**A liar can raise the hedge delay** (commit 3271c60). The first design marked a forwarder as failed when a hedge was answered after a usual latency.
Seed 163 had no receipt for 30 s: a censor had first been slow, the usual latency was near 1 s, a hedge answered in 20 ms no longer looked usual, and
the censor stayed the preferred standby. The replacement (13c842f) has no failed state. Lateness is a latency sample, the direct path is a candidate
like the standbys, and the hedge delay is capped at 500 ms. It is also shorter.

**Blaming the path whose receipt came last** was rejected by reasoning: a standby can drop an envelope and still send its receipt promptly once a
hedge has carried it. Only the time from the first send counts.

**Hedging directly** (13c842f) passed every simulation and was bad on real machines. One sequencer there had lost 28% of its processor to other
tenants. In its terms every standby looked slow, so 400 clients hedged directly and then preferred the direct path, whose record was from a good
term. p99 was 69 ms against the release's 52 without reads, with 20,000 resent transfers against 3,800. Now the first hedge takes another standby, and
the direct path counts as no faster than the standbys until a trial shows it. One later run had 45 ms and 3,200, on quieter hosts, so the two are not a
fair pair. The simulator has no processor time, and could not have found this.

**Forwarding everything that reaches a standby** was rejected: a direct envelope that arrives just after a term's end would be forwarded, and a full
batch would answer `Overloaded` and shrink the client's window for that sequencer's next term. The client says which it wants, and keeps one window for each.

## Hedges caused a congestive collapse

[overload.md](overload.md) continues this, and removes the credits.

Every test of hedging ran below capacity, and the simulator has no processor time. The first run above capacity found the fault: 4 verifiers
and the sequencers on 2 cores, 40,000 single-signature transfers/s offered for 5 s. Cells are the range of final transfers/s, in thousands, over
2 to 8 runs on virtual machines whose speeds differ.

| Version | 8 submitters | 500 submitters |
| --- | --- | --- |
| 0.1.0 | 21 to 27 | 11 to 19 |
| With hedges and probes at a fixed rate | 5 to 7 | about 3 |
| With the client's backoff | 19.5 to 22 | 5.7 to 10.6 |
| Also refusing before screening, and excusing a few duplicates (**chosen**) | 17.5 to 23.5 | 6.2 to 10.8 |
| Also screening only a connection's first 16 envelopes | not run | 6.6 to 13.3 |
| The client's backoff, with no screening and no throttling | not run | 13.6 (one run) |

In an overload every envelope is late, so each client hedged, probed and looked up, and sent its whole backlog to each new leader.

- Credits for hedges at all times let a censor delay a payment by 1.3 to 1.5 s, since a client that gets no receipts earns none. They now
  apply only after an `Overloaded` refusal, or once an envelope is a second old.
- The gain of the server's two changes is within the noise. They stay because each removes work that cannot help.
- Screening only 16 envelopes was rejected. Its gain is small, and replays would let a party without a key pass forgeries to the builder.

**Not solved.** With 500 submitters the rate is about half of 0.1.0's. All are new connections of one party, whose budget covers about 4,400 screened
envelopes a second until each has a first receipt. Verifiers that lack processor time also shorten terms (16 to 24 views against 11 to 13),
because their execution time does not look high. Turning off those reports alone gained nothing.

The reference cluster shows the same at 1,000,000/s, with envelopes of 1,000 transfers. In four alternating pairs p99 was 8,344, 1,929, 497 and 706 ms
against 0.1.0's 500, 608, 326 and 429. The worst run had 37 views against 26, and skipped an honest sequencer for late heartbeats. The verifiers' executors were
busy about 45% of the time, just above the 40% that suspends the shortening of terms. Whether reports cause the backlog or follow it is not known.
