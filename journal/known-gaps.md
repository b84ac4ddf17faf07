# Known gaps

Every known fault and unmet target. [docs/performance.md](../docs/performance.md) has the methods. Lists of values are separate runs.

## Open bugs

`AREA/NAME` is a script in `tests/cases`. Those that set `NEEDS_IDLE_CORES`, as all of `stress` do, are skipped in CI.
Each test is marked as expected to fail.

### Lost or replaced data, and double payments

| Trigger and effect | Test |
| --- | --- |
| An import of release 0.1.0 pays again if its journal and results are lost and every node has pruned that release's blocks. | `tests/test_stored_imports.py` |
| A signed block is replaced if its sequencer and all its signers are dead, paused, cut off or late during the handover. No client had a receipt. | `core/k50_signed_block_replaced` |
| A faulty sequencer can replace a signed block that has no lock. No client had a receipt. | `crates/consensus/tests/scenarios/carry_over.rs` |
| The feed skips lines if its output is copied and later deleted by another machine, or across a kill of the feed. Rename the output first. | `crates/tools/src/feed/tests.rs` |
| A sink with `--from now` that loses both its table and its `--dir` restarts at the new present. Pass a position. | `tests/test_tools_sink_parts.py` |
| A Python signal handler that raises just after `next(follower)` drops that entry. Resume from the stored cursor. | `clients/signal_after_next_skips_entry` |

### Wrong answers

| Trigger and effect | Test |
| --- | --- |
| The blocks that a recovery by release 0.3.0 or earlier replaced still verify. A disk or archive that missed that recovery, or a liar, can serve them or stop the cluster. Never start such a disk. | `crates/catchup/tests/catch_up/replaced_log.rs` |
| A package that ran before a recovery can get `committed` for a retry of a replaced payment from a lying gateway, or from an old disk while no gateway answers. So can its lookup while it reaches no quorum. Create a new client. | `clients/tests/test_python_continuity.py` |
| Lying observers can omit an entry from a pruned period's history while the verifier that still holds it is silent. | `crates/client/tests/mock_cluster/history.rs` |
| A liar can spend the clock step budget of a verifier that restarts twice in a row. | `crates/clock/tests/cluster.rs` |
| A lying sequencer can date a late payment back into a stall if its client does not wait for a new block, and can use up an id whose signer lacks a permission. | `crates/simulator/tests/simulator/clocks.rs`, `crates/replica/src/admission.rs` |
| A gateway that reaches only lying sequencers that refuse every envelope stays ready. | `crates/cli/tests/faulty_replies/diagnoses.rs` |

### Hangs and delays

| Trigger and effect | Test |
| --- | --- |
| The log stops if needed verifiers have syncs of over 1 s, those with a third of the stake do not, and a sequencer lies, or a verifier withholds its votes. | `crates/simulator/tests/simulator/slow_links.rs` |
| Three lying sequencers delay a payment by 6 to 9 s with a flooding client, a block interval of 200 ms or a progress timeout of 2 s, and by over 10 s with syncs of 200 ms. | `crates/simulator/tests/simulator/attacks.rs`, `crates/simulator/tests/simulator/known_delays.rs` |
| Three liars stop the log for 5.1 s if the fourth sequencer has only just stopped equivocating. | `crates/simulator/tests/simulator/random.rs` |
| An overload leaves only a part of the capacity if the nodes are 7 or more times slower than the reference, or the network far slower than the processors. | `crates/simulator/tests/simulator/overload.rs` |
| On links of 20 Mbit/s, a burst delays later payments by 5 to 20 s. | `stress/k45_repeated_block_replies_stop_slow_network` |
| Writes stall for over 5 s if the last sequencer needs a state sync, and for over 10 s if every node is killed and must replay a long log. | `stress/k54_last_sequencer_needs_state_sync`, `stress/k53_long_replay_delays_restart` |
| A cut of only the links between verifiers holds a catch-up for up to 10 s, and a large report that is lost in a reconnection waits 8 to 30 s. | `crates/consensus/tests/scenarios/catch_up.rs`, `crates/consensus/src/core/overdue/pacing.rs` |
| After most machines were paused for over 30 s, or rebooted with slow clocks while others were down, the time or the log waits for an operator. | `crates/clock/tests/cluster.rs` |
| If a recovery drops a change of over two thirds of the stake's keys, running clients' payments stay `pending`. Restart them with the new checkpoint. | `connectors/package_pays_pending_after_restore_of_old_keys` |
| With `min_archive_count = 0`, a pruned id stays `pending` if the gateway and the verifiers restarted after a node stopped. Only a lookup names the awaited node. | `storage/restarted_cluster_keeps_pruned_id_pending`, `crates/cli/tests/faulty_replies/diagnoses.rs` |
| Without archives, after a loss and a change of the verifiers, some earlier blocks that only observers hold cannot be proven. Retries of their ids stay `pending`, and tools call them pruned. | `operator/accepted_loss_hides_held_blocks_after_epoch` |
| A node on a full disk cannot start if `retention` frees less than 16 MiB. Enlarge the disk. | `crates/storage/tests/storage/retention.rs` |
| During a recovery, a running node that lacks the proof can still take replaced blocks from an excluded node or a liar, and then needs an empty disk. If every sequencer does, the log waits for that. | `crates/simulator/tests/simulator/recovery.rs` |
| If over a million holds are due at once, some stay open for over 10 s. They cannot be captured. | `crates/ledger/tests/ledger/holds.rs` |
| Lying sequencers can keep a verifier that their quorum does not need from voting. With tiny blocks and an id window of 600 ms, an overload can keep an epoch from activating. | `crates/simulator/tests/simulator/random.rs` |
| With blocks of 4 entries, an id window of 1 or 2 s and faulty members, an overload can leave every new payment without a receipt for over 30 s. | `crates/simulator/tests/simulator/random.rs` |
| One lying sequencer can delay a payment by up to 1.4 s, and raise p99 by more than half. | `crates/simulator/tests/simulator/known_delays.rs` |
| A sequencer that delays each block by 40 ms keeps its turns, and pauses of 300 ms on every node can cost an honest one its turns. | `crates/simulator/tests/simulator/known_delays.rs` |
| Heavy page reads or old retries can raise the payments' p99 by more than half. | `tests/test_read_isolation.py` |
| The rest of a split request holds other tokens back for up to 500 ms while its first sequencer gives no credit. | `crates/client/tests/mock_cluster/split_requests.rs` |

### Other faults

| Trigger and effect | Test |
| --- | --- |
| A node that cannot seal its blocks keeps every id in memory, and grows by about 2 MB/s at 90,000 transfers/s. | `crates/catchup/tests/catch_up/lookups.rs` |
| One skipped turn is reported as `sequencer_skipped` for a whole cycle of terms, about 150 s. | `crates/consensus/tests/scenarios/yielding.rs` |
| Each Java class loader's copy of the native library stays mapped. A relocated Java package fails, with an error that says to exclude it. | `clients/tests/test_java_cluster.py` |

### Without a test

The later sections have more, on the 5 s bound, time, the intake and stored proofs. Each is read from the code unless it says otherwise.

- A node that was paused or cut off during a recovery answers direct reads from its replaced blocks until it reaches the recovered cluster and stops with `fork`.
  A lagging one also publishes its buffered replaced blocks just before it stops.
- A liar's step budget also stays if the honest verifiers that adopted none hold no third of the stake.
- On real machines, one liar's floods and false credit exceeded 1.5 times p99. The simulator does not show that.
- The feed's test covers a kill, but not a copy on another machine. An uploader that reopens the output for each part may hide an incomplete copy.
- Twice, on real processes, an observer did not backfill the blocks below an accepted loss within 75 s. [A plausible cause](bug-anchor-of-an-ended-epoch.md) is fixed.
- A state sync at 4 Mbit/s with few sources is still replaced a few times. On real processes, six runs took 12 to 58 s.
- A peer whose connection flaps may defeat the detection of slow links.
- [The last record](independent-record-at-1b6a2ca7.md#failed-checks) saw three retries of pruned ids take 5.6 to 5.9 s while nodes were killed or restored. They were not traced.
- [An earlier record](independent-record-at-f0d8f144.md#failed-checks) twice saw a keyed group pay, once, under new ids where `docs/payments.md` says `conflict`: another request had just had one of its members rejected.
  One state download in it took 8.4 s for no known reason.
- With `min_archive_count = 0`, after `retention` was raised on all nodes, wipes of half of the stake while another node is down end in the advice to run `accept-loss`. Nothing more is lost.
- A retired archive with a proof above its blocks may make `restore` refuse.
- With a `retention` of 1 s on busy cores, 6 of 152 runs of `--from oldest` still failed as pruned. After a wipe, an import said for about 10 s that a node did not answer.
  While the only holder is down, `renew` rightly counts a receipt that needs renewal as unavailable, but gives pruning as the cause.
- After a restore that drops a change which added a node, a stale `next-epoch.json` makes `recover` ask for that node. Seen on real processes. The procedure now deletes the file.
- A lying sequencer's `PartlyLogged` or `MissingPermission` may split an import's envelope, and so reorder its rows. `audit --archive` may skip segments above the manifest.
- A state sync may wait for a lock of the maintenance thread, `find_replacement` reads the disk on the event loop, and `FairSemaphore` charges a pause to the token that was reading.
- A package's concurrent lookups open a connection for each distinct `min_height` above its verified height.
- An old id that waits for a silent node delays the other old ids of its shared query.
- A bit that flips in the page cache's copy of a run of keys is detected, but the repair finds the disk's copy intact, and repeats until the page is evicted.
- Wipes of several verifiers at once, faster than their backfill, lose blocks whose object is corrupt in every archive ([journal](history-gate-with-archives.md)).
- A half-connected sequencer may cancel the allowance for slow syncs.
- With `serve_bytes_per_second` at 120,000, a lying sequencer and restarts, payments stopped for over 60 s on real processes. The default gave at most 4.1 s.
- While the others stall, a sequencer that reaches no verifier causes a gap of 150 to 270 ms every 10 s. Seen on real processes ([journal](independent-check-of-yielding.md)).
- Under CPU starvation and a flood of batches, verifiers once listed an honest leader as `censoring` ([ci-time.md](ci-time.md)).
- An id that only an observer holds stays `pending`, with `unavailable`, if that node sheds the query for the whole timeout.
- Tools with `--url` may wait about 7 s for a name's silent first address. `cluster down` kills a gateway after 10 s, although its drain may take 20 s.
- Submitters that share connections also share a sequencer's penalty for an unknown signer. One lookup failed, for no known reason, in [a run that killed every node twice](independent-check-of-the-stages.md).
- `bench --trace` holds the whole trace in memory, also with `--trace-shard`. At 296,000 reads/s on one machine, the shared client's p99 was 17 to 88 ms against 15 to 30 before.
- A long database lock can raise the sink's timeouts to 16 minutes.
- Seen on real processes, and not traced: a status once said that the log had stopped while payments committed with syncs of 600 ms.
  A node that was paused during a state sync and a restore repeated the sync every second.

### Limits by design

These are documented limits or costs of a fix, and have no expected failure.

- With `min_archive_count = 0`, nothing protects the only observer with the whole log, or a longer retention on a minority, from a wipe or a removal.
- If a restore dropped a change of most keys, a node on its earlier disk stops a new gateway or tool with `log_changed`.
- An `export`, or a new client with `min_height`, that has no checkpoint and reaches no quorum within 1 s gets what its node holds, which may be a replaced block.
- A package's `ProofVerifier` that is given two contradicting recoveries follows the last.
- After a rollback of every disk without `recover`, a package notices only while the log is shorter than its head.
- A token of 0.1.0 is sent to nodes as it is. Valid transfers have no quota, and a token's addresses multiply its processor budget up to 8 times.
- A verifier behind a link with a constant delay counts as distant, and is not named slow. If most verifiers are slow, none is named.
- A sequencer's score leaves out how late it executes blocks.
- Each liar that is asked can cost a download 500 ms.
- Growing from 31 to 100 verifiers stalled payments for 6 s when each voter shared its one core with two new nodes.

### Fixes left to try

All but the last two need a new message, format or ledger rule.

| Bug | Fix |
| --- | --- |
| A faulty sequencer replaces a signed block | A handover that every verifier checks. Two attempts failed ([journal](bug-signed-block-without-a-reporter.md)). |
| A third of an ended epoch denies a hold | Merkle proofs of absence |
| A liar includes an operation without its permission | A rule for votes |
| Holds stay open for over 10 s | Refusing a hold whose deadline already has 10 s of releases |
| Blocks below an accepted loss cannot be proven | A commitment to them in the epoch's boundary |

## Unmet targets

| Target | Measured | Cause |
| --- | --- | --- |
| One site: p99 40 ms | 42.1, 42.4, 38.6 against 54, 87, 51 of 0.3.0 | [latency-at-full-size.md](latency-at-full-size.md) has the obstacles of this row and the next five. |
| Four sites: p50 80 ms, p99 115 ms | 85, 83, 83; 199, 179, 122 against 127, 123, 120; 191, 182, 197 | Handovers and a noisy load host |
| Reads' p99: 0.6 times that of 0.3.0 | 0.74 in one site, 0.69 in four | Packages' reads and reads with a minimum height do not choose their server by its delay. The cost of signed rounds is not measured. |
| A paused leader: slowest payment 200 ms | 362, 199.7, 118. Before the last fix: 259, 231, 214. | Met by one median, without margin. |
| 301 verifiers: 0.5 times the p99 of 0.3.0 | 0.85 | Not worked on |
| A national rail: p99 200 ms and p99.9 500 ms for 10 minutes | 228 and 531. Runs of 20 s had a p99 of 240, 197 and 232 on noisy hosts, and one of 70 s 173 on calmer ones. | Stalls of the leader's builds, from the hosts or from snapshots; which was not measured ([journal](national-rail.md#what-stands-in-the-way)). |
| The same with 300,000 reads/s; with a flood of lookups | 210; 210, with 3% of the lookups failed and their p99 at 7 s | Within the noise of the plain load. A connection for each submitter, and sequencers of 4 cores, were not measured again. |
| A third of the stake down at 250,000/s: slowest payment 5 s | Killed 7.9 s, cut off 7.6 s. Eight later kills on other machines stayed under 1 s. | An origin cannot tell a slow quorum from a liar, so its reports cause short terms. |
| p99 back within 5 s while a site or a third is down | 7 to 15 s in 9 of 14 runs | The slowest remaining machine is in every quorum. |
| A verifier 90 million transfers behind votes in 30 s, with p99 at most 20% higher | 100 s and 23%, under 250,000/s on a slow host. Not measured at 25,000/s. | The id window takes as long as the state, and replay competes with the load. |
| Every receipt matches the log after each fault | Fully compared after 2 of the 10 audited runs, and partly after 2 | The slow `export transfers` below |
| A restart after the highest load: 15 s at 40 million accounts, 30 s at 200 million | 15.2 and 15.5 s; 36.3 s. Single runs, with some nodes' data in memory. | One thread writes a snapshot, so at 200 million the interval does not bound the replay ([journal](incremental-snapshots.md#the-large-state)). |
| 1.2 snapshot bytes for each byte of new keys | 1.0 for the keys, but 3.2 with the accounts | Every chunk of accounts changes. |
| One account's statement of a past day in 1 s | 1.2 to 1.4 s, for a day of only 3 million transfers | Commands scan blocks, and do not use the archived index. |
| Pages at 10,000/s with p99 20 ms; 20,000 old ids/s | Met in 7 of 11 runs; 30,000 in batches, but 13,500 to 17,200 singly | A busy machine; three threads for each request |
| The rows on the past with a cold cache, and at 300 million entries on nodes | Measured in memory only, and nodes at 30 million | The disk was shared with builds. |
| Payments' p99 at most 20% higher beside archiving | 2.3 to 5 times, while the only verifier archives a backlog to its own disk | The writes are not paced, and probably delay the journal's syncs. Beside the other reads of the past it is not established. |
| 1,400,000/s; 1,200,000/s with keys; 200,000/s with a signature each | 940 and 1,169; 577 and 732; 169 and 183 thousand, with sequencers of 8 cores on noisy hosts | The verifiers' execution ([journal](national-rail.md)) |
| 1.7 times the rate on 12 cores as on 4 | 1.49 | The load generator was probably the limit on 12 cores. The thread that seals segments was 80% busy. |
| Half of Jolteon's p99, the aim, with 400 submitters on one machine | 26 against 32 at 25,000/s, and 126 against 169 at 300,000/s, where p50 is 73 against 45 | 35 nodes share 32 cores. |
| An operation with a key takes 1.7 times as long as one without | 1.46 times the same operation at 100 million keys, and 1.39 at the full state; but 1.67 and 2.19 times the benchmark's linked payments | [key-filter.md](key-filter.md#what-stands-in-the-way) |
| A small submitter in overload, which the longer linger can delay by 32 ms more; the brief's size on calm hosts with this commit | Not measured | |
| Less code for reputation and routing; `crates/client` a fifth smaller than in 0.3.0 | About 400 lines more; 0.7% smaller without tests | The shared verifier replaced three, but the submitters and recoveries added as much ([journal](one-client-verifier.md)). |
| At most four known issues about recoveries | The archive ended one of seven, and added that of an unmounted volume. | [recover-command.md](recover-command.md) |
| p99 280 ms with blocks every 200 ms | 262, 260, 355 against 251, 252, 257, on a noisy host | Met by the median only |
| Overload: 0.05 copies, nobody listed, recovery from a pause in 10 s | Batched 0.137, 0.039, 0.106; one of six runs listed a sequencer as slow; one of three pauses had not recovered after 11 s | Not isolated. `3e7f5c7` met all three on other hosts, at other rates. The hosts were noisy, but the backlog that a stalled origin now collects also doubles or triples the copies after a simulated pause. Compare with `ef3ff86` on one set of hosts. |
| A small submitter's p99 of 250 ms in overload | Batched 707, 486, 652 (258 to 652 at `3e7f5c7`); single signatures 441, 215, 172 | The pipeline alone takes about 170 ms with full blocks. |
| One liar: p99 within 1.5 times the healthy one | Floods of peers 62 to 120, floods of batches 100 to 155, false credit 47, 274, 231; single runs of seven other faults 99 to 157 | Floods cost honest sequencers processor time. False credit is never listed, so each client must learn it alone, and noisy hosts probably move new clients to the liar. |
| One liar: slowest payment 1 s | 1,090 ms once with a delay of 100 ms | Not traced. |
| One liar with a signer's key, simulated | p99 0.6 s before the longer terms; slowest 1.07 to 1.24 s in searches | Verifiers cannot tell it from the last honest sequencer, so it keeps its terms and can claim the longer ones. |
| One liar: 90% of the rate | Censor 91 to 97%; floods 82 to 98% | As above. The flooder's own transfers were not counted. |
| 1% loss: p99 within twice the healthy one | 72, 84, 87 on calm hosts, but 171, 204, 439 on noisy ones | [packet-loss.md](packet-loss.md) |
| Local cluster: p99 24 ms at 25,000/s, 100 ms at 300,000/s | 27 ms (4fc387a: 21 to 30); 120 to 155 ms (75 to 398) | Not isolated. A stream adds a hop and a second signature check. |
| 2 cores and 500 submitters: the rate of 0.1.0 | 9.0, 8.3, 10.9 against 10.8, 9.4, 5.6 thousand/s | The medians differ by 4%, within the noise. |
| A much smaller intake | 6,293 lines at `ef3ff86` against 6,440, and more rules since. The router fell from 1,215 to 535. | Streams and credits grew the sequencer's side, and reports the reputation. |
| Within twice the hardware's limit | 3 to 13 times in latency and 4 to 6 times in rate, on one machine | [where-the-time-goes.md](where-the-time-goes.md) |
| The other rows of latency and highest rate, and the peers | Not measured with this intake | Only the trace of a payment's stages is built. |

The rows on one liar and on packet loss precede commit `93a013a`. Later commits change short terms, credits and copies.

## The 5 s bound

- Without a block interval, searches reach 4.6 s. Most earlier ones found a new cause, so a longer one may exceed 5 s. None combines processor time with an outage of a quorum.
- With a block interval and a flooding client, 48 seeds took about 7 s and at most 8.8 s. One draft took the recorded strategy over 5 s in 2 of 52 seeds, so it passes with little margin.
- The leader's predecessor can leave it blocks that count as evidence of censorship. A starved leader keeps its term, but is listed.
- A leader that reports any envelope with old ids, even a final one, is not suspected for overrunning a short term. The verifiers still end the term. Read from the code.
- It covers 27,000 transfers/s in payments of three, but 10,240/s with a signature on each. Above that load a strategy reaches 8.5 s.
- It is tested to 301 verifiers by their timers only. The constant grace has not run on a real cluster above 100.
- A leader can hold streams just below the reported lag, and a client's only near sequencer can slow down gradually. Neither is detected.
- The fault harness's soak of an hour was not run.

## Consensus and time

- Two promises are weaker than in 4fc387a, by design: a block's time has no bound of 4 s behind, and clock steps cover only new ids of the true time.
- Liars can keep a verifier that their quorum does not need from voting, while the only honest sequencer is listed. The log grows, and the verifier votes
  within 411 ms once it is needed ([adversaries.md](adversaries.md)).
- Each stalling source of a state sync costs 500 ms. Their order is secret, so the bound is statistical: at most 3.9 s in 45 cases with a small state. Liars can waste the attempt that uses the highest head.
- A state sync's speed on real machines was not measured again with the new order of sources.

## Intake

- The default limits suit only nodes about as fast as the reference. In a simulated overload, nodes at half of that speed copy 0.7 of the transfers, and a small submitter waits 2 s.
  At a tenth, the rate falls to under half of the capacity.
- **A cluster whose network is far slower than its processors collapses in a simulated overload.** With receiving 30 times dearer, it keeps 36 to 177 of about 1,000 transfers a second, and `ef3ff86` kept 229 to 480.
  A stalled origin limits its backlog only by its speed of execution.
- On real processes, harness seed 8205 (an overload with blocks of 16) left transfers pending at the drain timeout, as on `ef3ff86`. In seed 8304 (an overload with syncs of 60 ms) the rate fell
  from 2,000/s to between 350 and 1,300/s after a pause. The cause is unknown.
- A stall of over 500 ms copies everything in flight to the three other sequencers. No budget for those copies was found that keeps the 5 s bound.
- A submitter in its own process costs a sequencer as many packets as in 0.3.0. The client port's threads have the priority of consensus and execution.
- Across sites, leaving a yielding origin costs 16 ms of p99 if its pauses are under 30 ms (simulated).
- A node builds a signer's table at its first signature, so starting under the load of 3,000 signers costs it 0.3 to 0.7 core-seconds at once.
- While holds expire in every block, the leader's stages do not overlap, because expiry ids use the parent's hash. Nor do they while a token that may issue sends through a signer that may not.
- Certificates are still verified on the consensus thread.
- A hedge that the budget skips is not tried again, and only the first envelope of a submission is hedged.
- `standby_that_a_liar_keeps_behind_still_leads` exceeded 5 s once, on an intermediate build with hedging. Seeds 0 to 59 passed at e504dac9. The cause is unknown.
- A client timeout above the id window halves the final rate in a long overload, because expired ids are still sent.
- One token can hold up to 8 windows in the queue with credit that it has not used. The fair queue protects the others. Read from the code.
- `PartlyLogged` needs a full window. The figures of [retry-floods.md](retry-floods.md) were not measured again.
- The short term's length is computed in `find_short_term_end_us` and again in `is_term_over`, and the inherited height in `cut_block` and `is_pipeline_full`.
  `has_unconfirmed_starvation` corrects a disagreement that arises because the leader and the verifiers each decide who is starved.
- `send_backlog` calls `send_waiting_envelopes` even if no envelope was delayed, and `skip_old_routes` scans the routes once for each sequencer. Their cost was not measured.
- 71 methods still take all of `Core`, and `ProtocolState` is open to every part.

## Keys, epochs and tools

- A request whose ids 4fc387a replaced after more than 12 hours must be looked up, and not retried.
- The members' statements, not a ledger rule, keep an epoch from losing history or reusing a retired key. No block can show either.
- The ledger does not check currencies. Clients and the gateway do.
- A command binary of another wire version pays nothing, but `transfer` says that no sequencer was accepting envelopes, instead of naming the versions.
- Execution does not check the indexes' checksums, so damaged memory can make one node panic. Read from the code.
- A sink table that fell behind retention cannot continue.

## Size

- A start reads and hashes every key, at 40 ns each on 4 cores: 100 s for 2.5 billion (calculated). `audit --replay` keeps all keys in memory, at 16 bytes each.
- The full state was measured in one ledger without a disk, so no figure has cold reads of keys. A real node needs more than that ledger's 9.5 GiB at 720 million keys.
- At a full capacity, an envelope that was signed elsewhere and mixes new keys with other groups is still logged, as is the excess while keys expire. While any sequencer is down, a refused key is `pending` only at its timeout.
- The two kept snapshots share their keys, so a damaged run needs a peer, the whole log or a backup. The scrubber's 1 MiB/s covers a quarter of the keys at 250,000/s; every read of a key is checked.
- Under load every chunk of accounts changes, so each snapshot writes all accounts, 1.5 times as often as in 0.3.0 at 40 million.
- A wiped node within `max_replay_entries` whose peers have pruned still builds the genesis state first.
- Serving a state sync or a backfill has fixed limits, and does not follow the server's load.
- A gateway's excess of reads waits for a connection in the caller, instead of being refused. A flood of lookups there doubles the payments' p99 ([journal](read-floods.md)).

## Archives and the past

- A wiped writer, or a restored verifier that restarts before the recovery, begins an empty archive in the mount point of a missing volume ([journal](independent-check-of-the-archive.md)).
- On separate machines, at least 4 of 18 runs of `export transfers` read the 40 million accounts slowly, one at 0.9 MB/s, which takes over 20 minutes instead of 15 s. The cause is unknown, and it has no test.
- Crashes at each write of an archive are no longer injected, and nothing interrupts an import in place.
- Only SeaweedFS on loopback and directories were run, and no remote S3. The simulator has no archives. Archived states are not scrubbed.
- While verifiers postpone indexing, above 100,000 entries/s, a gateway's history and past balances get 503 for every period. Observers still answer.
- A new or wiped node indexes the archived blocks from a queried period up to its own before it answers that period's history, and gives 503 meanwhile. `balance_after` is null before an accepted loss.
- A history that reaches discarded blocks gets 503 with `Retry-After` for an older account, although that is permanent. The packages cannot read a period that only observers hold.
- A key is found only during its period, and only at a gateway. Each such lookup asks a blocking set. `history --archive` and `balance --archive` rebuild the whole state for their balances.
- Segments of earlier releases are not rewritten, so an entry in them costs about 1 ms.
- A backup holds no account index. `export statement --account` and `history --archive` scan the day's blocks. A past day through `--dir` or `--url` still undoes the log from the present.
- A backup lacks the blocks between the last certificate and a gap. A second backup takes earlier objects by name, so only an audit finds later damage.
- A killed audit keeps its progress only on an archive, and a killed export starts again. No command lists the replaced objects of an archive that has continued after a recovery.
- An expiry needs `accept-loss` on the nodes, and blocks backups and archived states until it ends. It was tested on a directory only.
- A running node that has not listed its archives yet reports none to `recover`.

## Stored proofs

- A renewed receipt is a current quorum's signature on the old header, not a path in an accumulator. It needs a quorum, and expires at the next change of the verifiers.
- Statements cannot be renewed. Nor can a block of format 1 that lies over about 1,000 blocks before the upgrade, if only an archive holds it.
- With pruned verifiers, renewing a receipt of format 1 takes linear time (87 s for 5 million blocks). A gateway answers 503 after 5 s, and the retry that continues has no test.
- `POST /v1/transfers/lookup` at a node does not link old receipts. Bulk renewal from a node competes with its lookups, and its effect on payments was inconclusive.
- The fault harness's own parser does not know renewed receipts.

## Tests

- The units' permissions are applied as directory modes, not through systemd.
- [restored-checks.md](restored-checks.md) has the checks that remain intermittent or show less than they claim: unresolved transfers after a divergence, and old retries on a long log.
- `test-races-*.md` list the races that were removed from the tests, and the bounds that a long stall of the machine still breaks. The tightest are `guards/unknown_signer_outlasts_deadline` (0.5 s of margin),
  `freeze_without_quorum_outlasts_deadline` and `recovered_quorum_resumes_slowly` (1 s), and the handover test with 31 verifiers (a fetch in 200 ms). `crates/cli/tests/renewal.rs` failed once on starved cores, for an inferred cause.
- CI requires the throttling of empty frames with 2 peers, and with 11 only on idle cores. The status page's tests hide a sequencer that is skipped as slow.
- `storage/full_disk_prevents_start_with_retention` fills a disk of 122 MiB instead of 90, so that enough can be pruned. The package's lock for absences has no test with `fork`.
- `test_intake.py` allows copies of half of the envelopes in CI. With idle cores it allows the hedges' 4%, as the simulator does.
- The simulator lacks the client's `Reader`.
- No test has a liar that starts inside an honest sequencer's long term, or liars beside yielding on real processes.
- Looser than in 0.3.0: the failover test waits longer for a resumed sequencer, hidden locks are tested only without the mesh, and the rate after a pause in overload is the sum of 8 seeds.
- Also looser: the rate of nodes seven times slower is the mean of 8 seeds, a throttled sequencer may be skipped as `lossy`, and the key filter may take 11 bytes a key instead of 10.
- The simulator runs the executor's stages in series. Seeded tests on real threads cover their overlap. Binaries with fault injection overlap less. No target without AVX2 was compiled.
- `recover --without` ignores a liar's claim that it can vote, and nodes refuse their report to retired keys. Neither has a test.
- A disk that missed a recovery of 0.3.0 or earlier was refused in 0.3.0, and is now an expected failure. The tests of such a log's locks, views and archives, and of a liar that serves it to a new client, are deleted.
- Looser since incarnations: a new client that first hears a dropped change of most keys needs the recovery or its checkpoint, and a node that `recover` excluded loses its blocks even if it returns before the log resumes.
- `recover` reports a sequencer's lock without its block, and no longer refuses it. `operator/recover_reports_hole_in_running_log` ends at "needs no recovery", before the check that it was written for.
- No test covers a server URL with a password, or the fork that two finality certificates with opposite orders of view and height show.
- That a denied account needs a round is tested only in Python. The spread of clients over the sequencers is tested only with `--isolated-clients`.
- The catch-up tests of replaced logs store the fork or the proofs directly. No test has a forked verifier in a freshness round, or a node that restarts in a new incarnation while it writes to a closed pipe.
- With the counting of keepers, three cases and about 30 Rust tests of it and of the old archive directory were deleted. Looser: `test_wipes`, `test_last_copies` and `test_observer_replacement` no longer expect a report
  of a single copy or a refused removal, and a backup beside pruning is tested at one point instead of 24.
- No process test in CI has a state sync with full runs of keys; [one check](independent-check-of-keys-and-snapshots.md) ran it. The full-scale expected failures of `test_read_isolation.py` were not run after the changes to reads.
- `test_archive_faults.py` passes on 2 idle cores, but timed out in three of three runs on 2 cores that builds shared, with no failed safety check. Two expected sizes in `intake/window.rs` follow the lower target latency, and had no second reader.
- The random seeds run no recoveries. The expected failure of an epoch change beside a flood now fails in 1 of 400 variants, and CI skips that search.
- The whole suite was not run on 2 cores, which would take about 3.7 hours (calculated). The status page's tests also hide `slow_node`.
- With one signer, the handover test of `test_injected_faults_crash.py` pauses ten other verifiers, so that the quorum needs the signer's report. The wait of 20 ms for a late one is tested only in a scenario and the simulator.
- `connectors/package_confirms_replaced_payment` tolerates a wrong `committed` for 30 s.
- These expected failures show their bug, but a realistic fix would have to rewrite them: those in `overdue/pacing.rs`, `catch_up/lookups.rs` and `test_tools_sink_parts.py`.
- These tests were not seen failing without their fix: the unit tests of `fork_safe_lock.rs` and of the paused replay. The directory lock of `renew` has no test.
- The cases that need idle cores ran as a set at f0d8f144, on a loaded machine: 35 passed, 3 failed as expected, and `stress/window_collapses_after_disks_slow_down` had a payment of 6.9 s
  at a load average of about 200. On idle cores it then passed twice, with 0.5 s. Their controls were not run as a set.
- `record/old_dissent_quarantines_after_epoch` once saw no report of its dissent within 10 s, probably because the verifier had only just restarted. Its setup now repeats the dissent.
- An overload with tiny blocks and an id window of 600 ms now keeps the epoch from activating in 1 of 400 variants. The change that made it rarer was not isolated, and CI does not search for it.
- Seed 30053441 is a regression seed without a scenario.
- Commits `1bca055`, `76b683d` and `0496f26` have regression seeds, but no scenario of their own.
- Most batches of 100,000 fresh seeds found a new fault ([simulator.md](simulator.md#batches-of-fresh-seeds)), so more remain. The last batches were partial. The large model checks passed at `fa96976b`, and the signing rules have not changed since.
- The expected failures `stress/k45_repeated_block_replies_stop_slow_network` and `clients/signal_after_next_skips_entry` depend on timing, and pass at times.
- The last 2,400 fresh seeds, and 500 with epochs, passed. Of the 8,400 before them two failed, both like known issues: one after an equivocation, and 71005651 with blocks of 4 entries and an id window of 2 s.
- The seed generator has changed, so the old regression seeds are no longer the same runs. `Behavior::Postdate` has scenarios, but no random seed draws it.
