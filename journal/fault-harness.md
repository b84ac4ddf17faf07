# An independent check of the promises

## Problem

The product's own tests share its authors' reading of the rules. The harness in `harness/` was written from the
requirements and `docs/` alone. The Rust source was opened only after a check had failed, to find the cause. It had to
follow 25,000 transfers/s, on hosts that have Python 3.11 and no packages.

## Design

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who sends the volume? | `attestlog bench` with the harness's own trace, plus a few Python HTTP clients for retries, conflicts and ids at the ends of the window | Python for everything. Not tried: it cannot sign at that rate, and through the gateway it would miss the native client. |
| How are concurrent answers checked? | Against the log. Every answer names a position or a height, so one replay on a model checks them all. | A linearizability search, which has to find an order that the product already publishes. |
| How is the log itself trusted? | The harness recomputes the hash chain from the genesis file, the last certificates, a sample of `entries_root`, and the last state root from its model. | Comparing the product's export with the product's audit, which would share their bugs. |
| How do millions of receipts fit in memory? | An 8-byte hash of each receipt in an array indexed by position. The model forgets ids after two windows. | A dictionary by id, at an estimated 200 bytes an entry. The price: a mismatch shows the log's entry but not the receipt. |
| Equal roots at each height on 35 nodes? | Every node's own log passes the audit and ends in the same block. Polled statuses and 100 random heights of each node are compared too. | Fetching every header from every node: 170,000 requests for one minute of load, for what the chain already implies. |
| Partitions? | One TCP proxy for each pair of nodes, which holds bytes and keeps the link open. Each node gets its own `addresses.toml`. | One proxy for each node, finding the dialer through `/proc`. Built first: under load the lookup took longer than the 5 s handshake, and the cluster never formed. |

The model, the hashes and the signatures matched the product on their first run, so `docs/formats.md` and
`docs/ledger.md` are enough for an independent implementation.

A checker that passes proves nothing until it has failed. `tests/test_promises_checker.py` applies 32 mutations to a valid
record, and a further test fails if a check has no mutation.

## Product bugs

None lost a transfer or forked the log. Each has a regression test.

1. **A gateway lookup stated a height below its own content.** With one committed and one pending id, it answered
   "height 2000" with an outcome of height 2003. The gateway kept its starting height whenever a result was `pending`,
   because `pending` holds only there. Stating the higher height would make `pending` wrong instead, and hiding the outcome
   would make reads stale. It now asks again for the pending ids until one height fits every result. The race is a few
   milliseconds wide under gateway load, and appeared in two of about 30 runs; without load through the gateway it
   appears at once.
2. **`export balances` failed now and then** with "height 16384 is above the final height 16383". A node publishes a block
   just before its ledger finalizes it, and in between it answered a chunk query with `NotFound`. Clients believe that from
   a third of the stake, and every node has the same lag. The manifest query already waited for the ledger; the chunk
   query now does too, and a published height is never `NotFound`. Seen once, at a load average of 198.
3. **A damaged snapshot stayed on disk.** Recovery skipped it and the node rejoined, but the file counted as one of the
   two kept snapshots, and `audit --node` called the log invalid. Nothing read a snapshot before it was needed. The
   scrubber now reads snapshots and removes damaged ones. Seen in two of three random runs.

One guard had no test at all: a peer with the right cluster id and a key outside the genesis. From outside, a foreign node
is always stopped earlier, by its cluster id, so that test is a unit test in `crates/network`.

## Wrong guesses of the harness

- It reported nodes for calling committed ids `pending`. The recorder had dropped the reply's `unavailable` list, with which
  a node that is backfilling says that it lacks the range. With the list recorded, the same seed passed.
- It audited a node right after flipping bits. Damage that no read touches waits for the scrubber, which starts after 60 s,
  at a random height, at 1 MiB/s: 122 s in one small run, and 3 minutes with 7.5 million transfers. `collect` now waits for
  the repair, for those nodes only.
- It guessed when `bench` would have parsed the trace, and was 2.3 s early on a busy machine. It now watches the log.
- The first outage of a total restart lasted until every node had rejoined, which would have excused any stall. It now ends
  5 s after the last start.

## Results

One 32-core machine, shared with compilers and other clusters at a load average of 60 to 190, so latencies mean little and
the gaps are pessimistic. Each row is one run with 31 verifiers of stakes 1 to 20, 4 sequencers, 1 million accounts and
25,000 transfers/s from 16 submitters. Every check passed. Only the last row ran with all three fixes.

| Scenario | Load | Longest gap in receipts |
| --- | --- | --- |
| The active sequencer killed, then two more | 60 s | 92 ms |
| The same with `--block-interval 200ms` | 60 s | 511 ms |
| SIGKILL for all 36 processes | 25 s | 1.4 s, restart included |
| Three sequencers and just under a third of the stake, paused and later killed | 40 s | 292 ms |
| That much stake and a sequencer on old, empty and damaged disks | 60 s | 231 ms |
| A third of the stake paused for 20 s | 40 s | 206 ms outside the pause |
| Rolling restart, with `--max-gap 1` | 75 s | 68 ms |
| Random faults, seed 1, with an observer, after the three fixes | 120 s | 348 ms outside the total restarts |

With 5 verifiers behind the proxies at 1,000/s, 120 s of two-way and one-way partitions left a longest gap of 1.6 s
outside the 15 s without a quorum.

### Soak

Five verifiers, 4 sequencers and an observer ran 300 s of random faults at 25,000/s (7.5 million transfers), before the fix
of bug 1. `check` took 3.7 minutes, so a 20-minute record should take about 15. Two checks failed:

- `lookups`, twice, with bug 1.
- `resources`, for the observer: the upper decile of its memory rose from 502 to 781 MB. It had been wiped 57 s before the
  end, and was backfilling and rebuilding its history index; the last samples were level, below the peak. That suggests
  catch-up and not a leak, but the run ended too early to show it. The next section follows it up. Verifiers (542 to 584 MB), sequencers
  (492 to 512 MB), the gateway and all descriptor counts stayed within the limit.

`random` restarts most processes every minute or so, which hides a slow leak. To look for one, also run `--soak` with
`--scenario none`.

### The observer's memory

Small clusters with 4 verifiers, 1 million accounts and 25,000/s, on the shared machine. One build counted the live heap in its
global allocator. Figures are MB, and vary by about 25 from sample to sample.

| Case | Resident | Live heap |
| --- | --- | --- |
| `--scenario none --soak`, 360 s, with the harness's reads: the observer's upper decile, which passes | 390 to 409 | |
| An observer without reads or faults, flat for 480 s | 210 | |
| Wiped at 180 s: the peak, and the 290 s after it | 474, then 410 | |
| The same with a purge delay of 0, a minute later | 440, then 373 | |
| A verifier before and after it served that catch-up | 245, 335 | |
| Counting build: an observer without faults | 240 | 100 |
| Counting build: wiped, from 40 to 220 s later | 400 | 180 |
| The same with the cache fix | 370 | 163 |
| Paused for 20 s of every 30, which caused 8 state syncs in one process: after the second and the last | 410, 425 | 161, 182 |

There is no leak: neither time nor further catch-ups add memory. But it does not return either, and both first guesses were
mostly wrong. The purge delay explains about 40 MB, and the mappings outside the allocator that I could see were equal on both
observers. The step has two parts. The history index reads the whole backfilled log, which fills the read caches of sealed
blocks (80 MiB, least recently used), as serving does on a verifier. And the allocator keeps about 70 MB more beyond the live
heap than before; whether that is fragmentation or pages of idle threads was not determined.

One defect showed up. The segment decoder reserves 61 bytes an operation, and the cache kept that capacity while it charged only
the length, so it exceeded its limit by about 17 MB. It now stores exact copies.

These runs did not reproduce the soak's peak of 800 MB, which combined the harness's reads, a wipe and other faults. Its samples
fit the same pattern: a rise during the backfill, and a drop of 120 MiB 30 s after the start. `resources` can fail on such a
bounded step when a role has one process and its catch-up falls in the last quarter. The check was left as it is.

The run without faults used a binary from before the fix of bug 1, and failed `lookups` once with that bug.
[soak.md](soak.md) removes most of the step, and has the soak of one hour.

## The check after the last fixes

Commit `5e50c8d`, with 31 verifiers of stakes 1 to 20, 4 sequencers, an observer, 1 million accounts and 25,000 transfers/s, on
the 32-core machine. Each scenario ran once, and every check passed.

| Scenario | Load | Longest gap in receipts |
| --- | --- | --- |
| Random faults, seed 1 | 120 s | 479 ms outside the total restarts, 6.1 s with them |
| SIGKILL for all 37 processes | 25 s | 2.1 s, restart included |

## The check after forwarding, batched reads and relayed certificates

A release build of commit `b83d8d2`. Each run below was made once. No run found a product bug.

### What the harness did not reach

Comparing the documents with the tests showed one gap. No test sent `PartlyLogged` between real processes: it needs envelopes
of 64 operations with an eighth of their ids logged, and the harness's envelopes averaged 2 to 9 with 2% retries. Its few gateway
clients also seldom read together. `--traffic flood` adds both. The default trace is byte for byte the same as before.

No metric counts `PartlyLogged`, so the evidence is rows of the trace that have no entry in the log. At 4,000/s for 12 s, 5,208
of 48,000 rows had none with `no-quorum`. Without faults nothing was refused.

### Separate machines

19 virtual machines: 4 sequencers, 13 verifiers with stakes 1 to 3 and an observer on 2 cores each, and 8 cores for the gateway
and the recorder. 1 million accounts, 25,000 transfers/s. Every sequencer offered to forward, and two relayed every block and
certificate. A minority is 8 of the 25 stake. A power loss drops the writes that were not synced.

| Run | Load | Transfers | Balance reads checked | Verdict |
| --- | --- | --- | --- | --- |
| 1 | 220 s, seed 1 | 5,500,000 | 79,320 | `audit` failed because of the set-up, see below. Every other check passed. |
| 2 | 75 s, seed 2 | 1,875,000 | 28,926 | Passed |
| 3 | 120 s, seed 3, `--traffic flood` | 3,000,000 | 94,376 | Passed. `PartlyLogged` kept at least 58,000 retries out of the log. |

Gaps in receipts, in ms. An empty cell means that the run lacked that fault. An outage ends when the partition is healed or the last
process is started, without the local scenarios' allowance of 5 s.

| Fault | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| The active sequencer killed | | under 100 | under 200 |
| The active sequencer paused for 6 s | | 433 | 587 |
| Three sequencers killed | under 250 | under 100 | under 200 |
| Three sequencers and a minority paused for 7 s | under 250 | 494 | 313 |
| Three sequencers, a minority and the gateway killed | under 250 | 108 | 261 |
| A verifier and a sequencer wiped | under 250 | under 100 | under 200 |
| Three sequencers and a minority cut off from the other nodes | 569 | | |
| Two sequencers and a minority cannot send | under 250 | | |
| Three sequencers and a minority cannot receive | 411 | | |
| A split without a quorum for 7 s: after its end | 340 | | |
| Power loss of a minority and a sequencer | under 250 | | |
| Power loss of every verifier: after the restart | | | 950 |
| Power loss of every node within 2 s: after the restart | 1,379 | | |
| Every process killed at one instant, then power loss of every node: after the restart | 1,340 | | 989 |

Run 1's fault script started 12 s late and missed its first two faults, which is why run 2 was added. The sets of three sequencers were
fixed in advance, so a set need not have included the active one. No node logged an error or exited by itself.

**The failed audit.** `collect` reported that all 18 logs ended at height 0. `audit --node` prefers a local data directory, and
`init --seed-file` had written an unused first disk for every node on the recorder's host too. On their own machines all 18 disks
passed `audit --replay` with one state root. With `data/` deleted on the recorder's host, `collect` and `check` passed on the same
record; the load was not repeated. `docs/promises.md` now has that step. The disks of runs 2 and 3 also passed on their machines.

### One machine

Six cores of the shared 32-core machine for each cluster, at a load average of 19 to 34: 4 sequencers, 7 verifiers with stakes 1 to 3,
an observer, 1 million accounts and 10,000/s. Each scenario ran with the default settings (seed 1), and with forwarding, stripes and
two sequencers that relay everything (seed 2). Every check passed. Gaps are the longest outside the declared outages, in ms.

| Scenario | Load | Default | Forwarded and relayed |
| --- | --- | --- | --- |
| `none` | 20 s | 13 | 30 |
| `kill-sequencers` | 30 s | 53 | 59 |
| `kill-all`, restart included | 25 s | 1,268 | 1,430 |
| `worst-case` | 40 s | 536 | 489 |
| `no-quorum` | 30 s | 141 | 132 |
| `rolling-restart` | 30 s | 91 | 51 |
| `disks` | 45 s | 124 | 85 |
| `random` | 60 s | 154 | 517 |
| `partitions`, at 1,000/s | 60 s | 1,919 | 1,918 |

The gap behind the proxies is within the promised 5 s, but above the target of 1 s that the real partitions met. Its cause was not
determined. Two more runs of `random` had 12 cores, with forwarding and relays, and passed:

| Cluster | Load | Longest gap | With the total restarts |
| --- | --- | --- | --- |
| 31 verifiers with stakes 1 to 20, 200,000 accounts, seed 1 | 120 s at 10,000/s | 359 ms | 6.6 s |
| The small cluster, `--traffic flood`, seed 3 | 60 s at 25,000/s | 163 ms | 3.8 s |

### A changed assertion

Commit `b6ae3b5` changed `faulty_standby_cannot_exclude_a_direct_client` from "the first envelope is 500" to "the first three are 0,
1 and 500". It is as strict. The direct client sends 0 and then 500. Its first envelope must still lead the block, and that is now 0,
because a direct copy moves a forwarded envelope. Envelope 500 follows exactly one of the standby's, as equal shares require. The
assertion failed for each of four mutations: no move, the standby wins ties, the standby always goes first, and the standby is charged
too little for an envelope.
