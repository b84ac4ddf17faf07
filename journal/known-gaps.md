# Known gaps

Every known fault and unmet target. [docs/performance.md](../docs/performance.md) has the methods. Lists of values are separate runs.

## Unmet targets

| Target | Measured | Cause |
| --- | --- | --- |
| Healthy p99 at 25,000/s no worse than 4fc387a; later 0.7 times | 98, 64, 58, 44, 36, 101 ms against 66, 48, 53, 32, 54, 118 | The tail follows the leader's machine, whose cost is the bytes of its proposals. Slow machines lead equally often. [Four attempts](intake-credits.md#the-healthy-tail). |
| Overload at 1.5 times the rate of 4fc387a | Batched 1.3 to 1.4 in runs of 60 s (1.4 to 1.6 in runs of 16 s); single signatures 1.3 to 1.7 | One block is built at a time, and a sequencer on a slow machine trails the log. |
| A small submitter's p99 of 250 ms in overload | Batched 258 to 296, once 652; met with single signatures | The same. The pipeline alone takes about 170 ms with full blocks. |
| One liar: p99 within 1.5 times the healthy one | Floods of peers 62 to 120, floods of batches 100 to 155, false credit 47, 274, 231; single runs of seven other faults 99 to 157 | Floods cost honest sequencers processor time. False credit is never listed, so each client must learn it alone, and noisy hosts probably move new clients to the liar. |
| One liar: slowest payment 1 s | 1,090 ms once with a delay of 100 ms | Not traced. |
| One liar with a signer's key, simulated | p99 0.6 s; slowest 0.72 s, 1.03 s across sites, and 1.05 s in a search | Verifiers cannot tell it from the last honest sequencer, so it keeps short terms. |
| One liar: 90% of the rate | Censor 91 to 97%; floods 82 to 98% | As above. The flooder's own transfers were not counted. |
| 1% loss: p99 within twice the healthy one | 72, 84, 87 on calm hosts, but 171, 204, 439 on noisy ones | [packet-loss.md](packet-loss.md) |
| Local cluster: p99 24 ms at 25,000/s, 100 ms at 300,000/s | 27 ms (4fc387a: 21 to 30); 120 to 155 ms (75 to 398) | Not isolated. A stream adds a hop and a second signature check. |
| 2 cores and 500 submitters: the rate of 0.1.0 | 9.0, 8.3, 10.9 against 10.8, 9.4, 5.6 thousand/s | The medians differ by 4%, within the noise. |
| A much smaller intake | 6,293 lines against 6,440. The router fell from 1,215 to 535. | Streams and credits grew the sequencer's side, and reports the reputation. |
| Fresh reads: p99 15 ms | 22 to over 100 ms, like 4fc387a | Not worked on. |
| The other rows of latency and highest rate, and the peers | Not measured with this intake | There is no trace of a payment's stages yet. |

The cluster figures precede commit `93a013a`. Later commits change the window of a lone or held-back stream, the order of copies, replay and clocks, and ran only on one machine.

## The 5 s bound

- Searches reached 3.96 s with three liars, 3.58 s with an epoch change and 4.85 s across sites. Most earlier searches found a new cause, so a longer one may exceed 5 s.
- The argument in [docs/intake.md](../docs/intake.md#the-5-s-bound) leaves out two cases that can each cost a rotation.
- It covers 27,000 transfers/s in payments of three, but 10,240/s with a signature on each. Above that load a strategy reaches 8.5 s.
- It is tested to 301 verifiers by their timers only. The constant grace has not run on a real cluster above 100.
- A leader can hold streams just below the reported lag, and a client's only near sequencer can slow down gradually. Neither is detected.
- Liars can deny a held-back stream the largest window, if they finalize twice the promised load of their own and serve that stream at least once a second. Read from the code.
  **That probably breaks the bound**: without that window, 103 to 259 of 400 variants of three seeds did ([intake-adversaries.md](intake-adversaries.md#when-to-open-the-window)).
- After an outage, old copies take a client's credit before its new payments.
- The fault harness checks gaps between receipts, not each payment's delay. Its soak of an hour was not run, nor were the two large model checks.

## Consensus and time

- A block whose honest signers hold under a third of the stake is replaced if none of them reports to the next sequencer (1 of 60 runs that killed every node). No client was told about it.
- Two promises are weaker than in 4fc387a, by design: a block's time has no bound of 4 s behind, and clock steps cover only new ids of the true time.
- Liars can keep a verifier that their quorum does not need from voting, while the only honest sequencer is listed. The log grows, and the verifier votes
  within 411 ms once it is needed ([adversaries.md](adversaries.md)).
- If half of the stake reboots while the remaining anchors differ by over `max_clock_skew`, and every sequencer has the later one, blocks wait for that difference. Read from the code.
- A new verifier, or one without its `clock.toml`, has a whole step budget, and one that reboots during a step is not charged for it. If such verifiers and liars are a quorum, as in a cold start,
  a second step of a quorum's wall clocks can exceed the limit.
- `attestlog recover` can adopt a lock more than 64 heights above every surviving certificate, and the log would then not resume. Read from the code.
- Liars that each hold a different withheld certificate can delay a state sync by 1.5 s each. Read from the code.
- A node that is not ready hedges no replay request, so each silent peer can cost it 1 s, and one that answers "unavailable" late can do so repeatedly. Read from the code.
- A state sync cannot be abandoned for a replay. A node whose execution always diverges repeats it without a backoff, limited only by its peers' `serve_bytes_per_second`.
  **Seed 26073350 fails** the limit on sent bytes (8.3 MB against 8): its only verifier serves two such nodes while an observer replays the whole log.

## Intake

- The default limits suit only nodes about as fast as the reference. In a simulated overload, nodes at half of that speed copy 0.1 to 0.25 of the transfers, and a small submitter waits seconds.
  At a third they copy half, and it waits over 20 s. At a tenth, the rate falls to under half of the capacity.
- When queues are as long as the id window, one submitter's ids can all expire while another's pay. Seed 18005129 passes, but 1 of 400 variants of it has no receipt for 30 s.
- A client timeout above the id window halves the final rate in a long overload, because expired ids are still sent.
- One token can hold up to 8 windows in the queue with credit that it has not used. The fair queue protects the others. Read from the code.
- `PartlyLogged` needs a full window. The figures of [retry-floods.md](retry-floods.md) were not measured again.
- `is_clearing_backlog` and `is_cluster_slow` override `Window` from outside, because it learns the capacity too late. The fix belongs in `Window`. The comment on `STALL_US` is false for slow nodes.
- 71 methods still take all of `Core`, and `ProtocolState` is open to every part.

## Keys, epochs and tools

- A request whose ids 4fc387a replaced after more than 12 hours must be looked up, and not retried.
- A read with a minimum height, by a reader that knows no later epoch, believes a third of its epoch's keys about holds, missing accounts and histories. It never believes `expired`.
- The members' statements, not a ledger rule, keep an epoch from losing history or reusing a retired key. No block can show either.
- An operation sent within 500 ms after the gateway's key loses a permission can still be `unauthorized`.
- Every client checks currencies, but the ledger does not, so the gateway relays an envelope that other code signed with any currency.
- Old command binaries pay nothing, but say that no sequencer was accepting envelopes, instead of naming their version.
- The key filter and the remembered ids have no checksum, and execution does not check those of the indexes. Damaged memory can make one node miss an id or panic. Read from the code.
- `audit --node` cannot tell a removed segment from an unfinished backfill. It fails and names the height.
- Without a token or a quorum, `backup` relies on the machine's clock. A sink table that fell behind retention cannot continue.
- A finished import whose blocks are pruned everywhere is refused when it runs again, and does not print its results.

## Tests

- The units' permissions are applied as directory modes, not through systemd.
- `test_flooding_members_*` failed on a machine with a load average of 150, where the flood stayed within its budget.
- `test_intake.py` allows copies of half of the envelopes in CI, and 2% at full scale. The simulator asserts none.
- Seed 27001450 with `--epochs` is not among the regression seeds. Its fault has a test in `clock/tests/cluster.rs`.
- Commits `1bca055`, `76b683d` and `0496f26` have regression seeds, but no scenario of their own.
- Most batches of 100,000 fresh seeds found a new fault ([simulator.md](simulator.md#batches-of-fresh-seeds)), so more remain although the last one passed.
- The seed generator has changed, so the old regression seeds are no longer the same runs. `Behavior::Postdate` has scenarios, but no random seed draws it.
- A test of the web page's reload passes on 4fc387a too, so it shows nothing about that fault.

## Not started

Proofs that outlast pruning, keys for a peak day, reads of holds and statements in the Python and Java packages, the archive for seven years, and the explorer.
