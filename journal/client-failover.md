# Client failover, batching and load generation

Release 0.2.0 replaced most of this design. Commit 4fc387a holds it, and [intake-streams.md](intake-streams.md) says why it went.

All figures are from one 32-core AMD EPYC machine that was shared with other load (load average 30 to 60), with 4
sequencers, 4 verifiers and 1 million accounts, in runs of 3 to 4 s of `attestlog bench`. Variants alternated, and each
cell lists all three runs. The noise is large, so small differences mean nothing. Each variant is a
one-line change to the constant or rule named, so none has a commit of its own.

## The problem

The sequencer role moves every 2 s, so handover is on the normal path: at a latency of 20 ms, 1% of all
transfers are in flight during one. The client therefore decides p99 as much as consensus does. It must also believe no sequencer: one may claim
to accept and drop everything, or refuse an envelope and include it.

Sending an envelope twice is always safe, since the ledger applies an id once. Every rule below trades latency against
wasted work, and none affects correctness. The rules are one module without I/O or a clock (`submitter/router.rs`),
tested in virtual time.

## When to resend

Hedges have since replaced the 1 s timer: see [client-paths.md](client-paths.md).

A killed sequencer closes its connection, and an orderly one answers `NotSequencer`; both cause a resend at once. A paused
sequencer says nothing, and still claims to accept.

| Fault at 25,000/s, 8 clients | Rule | p99 ms | Longest gap ms |
| --- | --- | --- | --- |
| SIGKILL | resend on disconnect | 44, 36, 100 | 49, 37, 85 |
| SIGSTOP | only the 1 s timer (`TAKEOVER_GRACE` off) | 1,020, 1,014, 1,035 | 542, 591, 626 |
| SIGSTOP | also 100 ms after a successor starts accepting (**chosen**) | 557, 643, 631 | 474, 484, 510 |

The gap is the verifiers' 500 ms progress timeout either way, so the gap alone would have hidden the difference: new
transfers flow while the old ones wait. The grace period is not zero because two sequencers accept at once in every orderly
handover, and resending then would duplicate all that is in flight.

A paused sequencer also overlaps every later handover. An envelope signed between one term's end and the next one's start
would go only to the paused node. The router therefore marks it as superseded, and sending to a superseded node does not
count as having routed the envelope.

**The cost:** a superseded sequencer still gets a copy of everything (about 72,000 resent of 100,000 transfers in the runs
above), until its connection fails or its queue fills. Not sending to it was rejected, without measuring: a liar could then
claim to accept and starve the real sequencer of envelopes.

## Overload

With all nodes confined to 3 cores and 700,000 transfers/s offered for 3 s (2.1 million transfers):

| Reaction to `Overloaded` | Final per second | Refused transfers |
| --- | --- | --- |
| Exponential pause, then send everything | 369k, 351k, 364k | 12.8M, 20.2M, 15.8M |
| Also limit what is outstanding to what was admitted, growing by a quarter of each receipt (**chosen**) | 343k, 384k, 353k | 1.2M, 1.2M, 1.1M |

The guess was that the window would raise the committed rate. It did not: on loopback a refusal is too cheap to matter. It
stays because it cuts the wasted traffic 10 to 17 times, which a real network has to carry. The window is kept for each
sequencer, so a liar can shrink only its own. The `retry_after_ms` of a refusal is ignored, because receipts are a better
clock.

## Linger

| Linger at 25,000/s, 8 clients | Transfers per envelope | p50 ms | p99 ms |
| --- | --- | --- | --- |
| none | 4.0, 3.2, 3.2 | 30, 28, 28 | 79, 57, 56 |
| 1 ms (**chosen**) | 6.9, 6.6, 6.2 | 20, 21, 20 | 43, 44, 37 |
| 3 ms | 15.8, 15.5, 13.2 | 25, 21, 21 | 52, 49, 39 |

On this busy machine, sending at once was slower than waiting in all three rounds, probably because every verifier checks
twice as many signatures. 3 ms was not better than 1 ms, but halves the signatures again, so it is worth trying where the
verifiers lack CPU. An idle submitter does not wait.

## Reads past a paused node

One of 4 verifiers was paused for the last 1.8 s of 3 s, with 4,000 reads/s:

| Ask a second node after | Read p99 ms | Max ms |
| --- | --- | --- |
| 1 s | 1,004, 1,006, 1,008 | 1,012, 1,015, 1,026 |
| 50 ms (**chosen**) | 7.6, 8.8, 8.6 | 55, 61, 54 |

The first hedge demotes the node for 5 s, so only the reads of the first 50 ms pay. A shorter delay would hedge every read
between sites 30 ms apart.

## What needs more than one node

These were decided by reasoning, and each has a test with lying mock nodes.

- **No refusal is final.** Treating `UnknownSigner` or `InvalidSignature` as an error would be convenient, but a sequencer
  can say so and include the envelope, and the backend would pay again under a new id. Definite errors come only from
  checks made before sending. After such a refusal the client looks the ids up, and keeps the envelope routed.
- **`pending` is asked of a blocking set too.** The first design accepted it from one node, since it is not final. But then
  one liar could make a gateway answer `committed` and later `pending` for the same id. The cost is about 11 queries instead
  of 1 with 31 equal verifiers, only for ids without an outcome.
- **A cache hit replaces the certificate.** Certificates are cached by block hash, so that 500 submitters check each once.
  Merely skipping the check on a hit would let a liar attach invalid signatures to a known block, and the client would hand
  out a portable receipt that fails at the auditor.
- **A floor height does not protect a new client.** Its floor is 0, so any old certified state passes. An answer more than
  1 s old now makes the reader ask all nodes, at most once a second.
- **A group with a future id is held, not sent.** Sent early, that id would get `out_of_window` and the other members a
  permanent `linked_failed`.

## The load generator

| Load, 4 worker threads | Cores used by `bench` |
| --- | --- |
| 1,000,000/s, 8 clients, 210 to 290 transfers per envelope | 1.5, 1.7, 1.7 |
| 25,000/s, 500 clients, one transfer per envelope | 2.1, 2.3, 2.2 |
| 25,000/s, 8 clients | 0.7, 1.2, 1.1 |
| The same with `--threads 1` | 0.6, 0.7, 0.8 |

Forty times the rate costs less than twice the CPU, because the work is per envelope and per wake-up rather than per
transfer: the pacing thread hands over whatever came due during its 100 us sleep as one batch.

- **Overload.** Dropping transfers at the in-flight limit would bound memory but leave them without a latency. The pacer waits
  instead and keeps the schedule, so the wait is measured. Ids then need the actual time of sending, or they would expire
  in the backlog.
- **Rejections.** With Zipf payers, the busiest of a million wallets sends 5% of all payments, and at 25,000/s would spend its
  1,000,000 in about 12 s. The rejected share would then depend on the length of the run. The generator tracks the net flow
  of the 65,536 busiest wallets and settles each with a merchant, and makes its rejections deliberately. A test applies the
  ledger's rules to 500,000 transfers and finds 9% to 11% in every fifth of them.
