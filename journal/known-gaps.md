# Known gaps

Every known fault and unmet target. [docs/performance.md](../docs/performance.md) has the methods. Lists of values are separate runs.

## Open bugs

`AREA/NAME` is a script in `tests/cases`. Those that set `NEEDS_IDLE_CORES`, as all of `stress` do, are skipped in CI.
Each test is marked as expected to fail.

### Lost or replaced data, and double payments

| Trigger and effect | Test |
| --- | --- |
| An import of release 0.1.0 pays again if its journal and results are lost and every node has pruned that release's blocks. | `connectors/pruned_released_import_pays_again` |
| A node that falsely states an archive lets the last nodes with the whole log leave. | `crates/catchup/src/readiness.rs` |
| A signed block is replaced if its sequencer and all its signers are dead, paused or cut off during the handover. No client had a receipt. | `core/k50_signed_block_replaced` |
| A faulty sequencer can replace a signed block that has no lock. No client had a receipt. | `crates/consensus/tests/scenarios/carry_over.rs` |
| A Python signal handler that raises just after `next(follower)` drops that entry. Resume from the stored cursor. | `clients/signal_after_next_skips_entry` |

### Wrong answers

| Trigger and effect | Test |
| --- | --- |
| After the log has stopped, a lying sequencer can date a payment with an old id up to 65 s early, across a cut-off. | `crates/simulator/tests/simulator/clocks.rs` |
| A read with `min_height` that reaches no node of a later epoch believes a third of an ended epoch's keys about holds, signers, missing accounts and histories. | `crates/client/tests/mock_cluster/epochs.rs` |
| Liars and verifiers that rebooted during a clock step, if they are a quorum, can step the cluster's time again. | `crates/clock/tests/cluster.rs` |
| An id that expires on its way leaves its linked neighbors `linked_failed` in the log. The request's own answer is right. | `clients/id_expires_before_its_block` |
| A transfer without a key, within 500 ms after the gateway loses a permission, stays rejected. | `guards/permission_loss_rejects_unkeyed_id` |

### Hangs and delays

| Trigger and effect | Test |
| --- | --- |
| After a restore, a node that returns on its earlier disk stops the cluster if it runs 0.2.0 or lies. Move such disks aside first. | `operator/released_node_stops_restored_cluster` |
| If the sequencers or over a third of the stake have links of 10 Mbit/s or less, a burst or one large request stops the log for a minute or more. | `stress/burst_stops_log_with_slow_minority`, `stress/one_large_request_stops_slow_links` |
| If every verifier's syncs take 2 s, a block becomes final only about once a minute. | `stress/slow_syncs_stop_payments` |
| With a block interval of 200 ms, three lying sequencers delay a payment by 6.3 s, and with a flooding client by over 10 s. | `crates/simulator/tests/simulator/attacks.rs` |
| On links of 20 Mbit/s, a burst delays later payments by about 20 s. | `stress/k45_repeated_block_replies_stop_slow_network` |
| With slow disks and a short id window, every id of one submitter can expire. | `stress/k46_every_id_of_a_submitter_expires` |
| Writes stall for over 5 s if the last sequencer needs a state sync. | `stress/k54_last_sequencer_needs_state_sync` |
| After most machines were paused for over 30 s, the cluster's time stays behind until `accept-clock`. | `crates/clock/tests/cluster.rs` |
| A restarted gateway keeps a pruned id `pending` while any node is down. | `storage/restarted_gateway_keeps_pruned_id_pending` |

### Without a test

The later sections have more, on the 5 s bound, time, the intake and stored proofs.

Each is read from the code unless it says otherwise.

**Restores**

- A lying server can answer a new client's default read from the replaced log if that log was dated ahead, or before any verifier has the first new block.
- A package's follower resumes by position, without an error, if its last delivered position is pruned or its only server says so. A read goes on while the only holder of its lost block is down.
  A new client with only a verified height cannot notice a restore, nor can the child of a `fork` if a parent's thread held the headers' lock.
- A recovery by 0.2.0, or on a machine whose clock is behind the replaced blocks, records no usable times. A returning disk or archive of the replaced log can then be confirmed.
- A returning node can stop the cluster through a peer that has no block of the new log, if it reaches that peer first. Until it reaches a peer, its holdings count. If its disk is full, it archives before it learns of the fork.
- A `recover` that is repeated with more nodes can leave kept blocks marked as replaced. They stay hidden, and none is lost. Seen on real processes.
- One lying member can keep blocks below a gap hidden, or suspend the pruning of a node whose archive has a hole.
- A backup whose snapshot or id window is damaged has no state, and cannot start a cluster alone.
- `attestlog renew` does not ask the log about a receipt with current keys.

**Payments and reads**

- A signing client that changes `key_namespace` pays its keys again.
- With a key on every payment at 25,000/s through one gateway, new keys stay `pending` after 80 minutes.
- A token that leaves many of its large replies unread gets 500 for a submitted request.
- Beside 64 page readers or 100 resending backends, the payments' p99 was 23 to 171 ms, against a limit of 1.5 times 13 to 15. Only the full-scale test asserts it.
- The cost of signed freshness rounds for packages' reads is not measured. An envelope that was sent before its token's revocation is resent after it.
- Due holds are released at 110,000 a second, so over 1.1 million with one deadline stay open for over 10 s.
- A verifier with a longer retention adds to a pruned history only if it answers within 1.1 s. A submission's `pending` does not name the awaited node.
- A token of 0.1.0 is still sent to nodes as it is. Valid transfers have no quota, and a token's addresses multiply its processor budget up to 8 times.
- The rest of a split request holds other tokens back for up to 500 ms while its first sequencer gives no credit. A sequencer that follows the log and refuses every envelope keeps a gateway that reaches only it ready.

**Nodes and tools**

- A verifier that the quorum needs took 36 to over 48 s to fetch 6 MB at 4 Mbit/s, because several peers sent the same blocks. Seen on real processes.
- Any reply with data postpones a state sync's retransmission by 1 s, so a liar can delay it for 10 s if the other requests were lost.
- If verifiers reboot with slow clocks while others are down, the log can wait until the clocks are corrected.
- Syncs of over 1 s on between a third and two thirds of the stake stop the log.
- With one archive and equal retentions, `history_at_risk` shows whenever the archive trails the pruning.
- Moving a running feed's output to another file system can lose lines. A feed with a cursor of 0.2.0 repeated lines once beside an empty rotated file.
- A sink with `--from now` that restarts after a failover has lost its table starts at the new present. One block that takes the database over 15 s is never split.
- Each Java class loader's copy of the native library stays mapped. A relocated Java package fails, with an error that says to exclude it.
- Several checks of the simulator, the floods and the reads were relaxed after failing runs before 0.2.0, and are not restored.

## Unmet targets

| Target | Measured | Cause |
| --- | --- | --- |
| Healthy p99 at 25,000/s no worse than 4fc387a; later 0.7 times | 273, 136, 73 ms against 52, 124, 57 on noisy hosts. At `3f92ae0`: 98, 64, 58, 44, 36, 101 against 66, 48, 53, 32, 54, 118 | Network hops are over half of the tail, which follows the leader's machine. Slow machines lead equally often. [The trace](payment-trace.md#on-the-reference-cluster), [four attempts](intake-credits.md#the-healthy-tail). |
| Overload at 1.5 times the rate of 4fc387a | 1.38 to 1.47 in runs of 20 s, batched and with single signatures | One block is built at a time, and a sequencer on a slow machine trails the log. |
| Overload: 0.05 copies, nobody listed, recovery from a pause in 10 s | Batched 0.137, 0.039, 0.106; one of six runs listed a sequencer as slow; one of three pauses had not recovered after 11 s | Not isolated. `3e7f5c7` met all three on other hosts, at other rates. The hosts were noisy, but the backlog that a stalled origin now collects also doubles or triples the copies after a simulated pause. Compare with `ef3ff86` on one set of hosts. |
| A small submitter's p99 of 250 ms in overload | Batched 707, 486, 652 (258 to 652 at `3e7f5c7`); single signatures 441, 215, 172 | As in the two rows above. The pipeline alone takes about 170 ms with full blocks. |
| One liar: p99 within 1.5 times the healthy one | Floods of peers 62 to 120, floods of batches 100 to 155, false credit 47, 274, 231; single runs of seven other faults 99 to 157 | Floods cost honest sequencers processor time. False credit is never listed, so each client must learn it alone, and noisy hosts probably move new clients to the liar. |
| One liar: slowest payment 1 s | 1,090 ms once with a delay of 100 ms | Not traced. |
| One liar with a signer's key, simulated | p99 0.6 s before the longer terms; slowest 1.07 to 1.24 s in searches | Verifiers cannot tell it from the last honest sequencer, so it keeps its terms and can claim the longer ones. |
| One liar: 90% of the rate | Censor 91 to 97%; floods 82 to 98% | As above. The flooder's own transfers were not counted. |
| 1% loss: p99 within twice the healthy one | 72, 84, 87 on calm hosts, but 171, 204, 439 on noisy ones | [packet-loss.md](packet-loss.md) |
| Local cluster: p99 24 ms at 25,000/s, 100 ms at 300,000/s | 27 ms (4fc387a: 21 to 30); 120 to 155 ms (75 to 398) | Not isolated. A stream adds a hop and a second signature check. |
| 2 cores and 500 submitters: the rate of 0.1.0 | 9.0, 8.3, 10.9 against 10.8, 9.4, 5.6 thousand/s | The medians differ by 4%, within the noise. |
| A much smaller intake | 6,293 lines at `ef3ff86` against 6,440, and more rules since. The router fell from 1,215 to 535. | Streams and credits grew the sequencer's side, and reports the reputation. |
| Fresh reads: p99 15 ms | 22 to over 100 ms, like 4fc387a | Not worked on. |
| The other rows of latency and highest rate, and the peers | Not measured with this intake | Only the trace of a payment's stages is built. |

The rows on one liar and on packet loss precede commit `93a013a`. Later commits change short terms, credits and copies.

## The 5 s bound

- Without a block interval, searches reach 4.6 s. Most earlier ones found a new cause, so a longer one may exceed 5 s. None combines processor time with an outage of a quorum.
- With a block interval and a flooding client, 3 of 8 seeds reach the timeout of 10 s, against at most 8.7 s before the fixes for slow links. That may be a regression.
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
- A new verifier, or one without its `clock.toml`, has a whole step budget, and one that reboots during a step is not charged for it. If such verifiers and liars are a quorum, as in a cold start,
  a second step of a quorum's wall clocks can exceed the limit.
- Each stalling source of a state sync costs 500 ms. Their order is secret, so the bound is statistical: at most 3.9 s in 45 cases with a small state. Liars can waste the attempt that uses the highest head.
- A state sync's speed on real machines was not measured again with the new order of sources.
- Seed 40004700 waited 4.6 s for a block before the longer terms, and was not traced.

## Intake

- The default limits suit only nodes about as fast as the reference. In a simulated overload, nodes at half of that speed copy 0.7 of the transfers, and a small submitter waits 2 s.
  At a tenth, the rate falls to under half of the capacity.
- **A cluster whose network is far slower than its processors collapses in a simulated overload.** With receiving 30 times dearer, it keeps 36 to 177 of about 1,000 transfers a second, and `ef3ff86` kept 229 to 480.
  A stalled origin limits its backlog only by its speed of execution.
- On real processes, harness seed 8205 (an overload with blocks of 16) left transfers pending at the drain timeout, as on `ef3ff86`. In seed 8304 (an overload with syncs of 60 ms) the rate fell
  from 2,000/s to between 350 and 1,300/s after a pause. The cause is unknown.
- When queues are as long as the id window, one submitter's ids can all expire while another's pay. Seed 18005129 passes, but 1 of 400 variants of it has no receipt for 30 s.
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
- Old command binaries pay nothing, but say that no sequencer was accepting envelopes, instead of naming their version.
- The key filter and the remembered ids have no checksum, and execution does not check those of the indexes. Damaged memory can make one node miss an id or panic. Read from the code.
- `audit --node` cannot tell a removed segment from an unfinished backfill. It fails and names the height.
- A sink table that fell behind retention cannot continue.
- A finished import with rejected rows is refused when it runs again after pruning.

## Stored proofs

- A renewed receipt is a current quorum's signature on the old header, not a path in an accumulator. It needs a quorum, and expires at the next change of the verifiers.
- Statements cannot be renewed. Nor can a block of format 1 that lies over about 1,000 blocks before the upgrade, if only an archive holds it.
- With pruned verifiers, renewing a receipt of format 1 takes linear time (87 s for 5 million blocks). A gateway answers 503 after 5 s, and the retry that continues has no test.
- `POST /v1/transfers/lookup` at a node does not link old receipts. Bulk renewal from a node competes with its lookups, and its effect on payments was inconclusive.
- The fault harness's own parser does not know renewed receipts.

## Tests

- The units' permissions are applied as directory modes, not through systemd.
- `test_flooding_members_*` failed on a machine with a load average of 150, where the flood stayed within its budget.
- `test_intake.py` allows copies of half of the envelopes in CI, and 2% at full scale. The simulator asserts none.
- A second reader found three recent tests weaker than they were. `clock/tests/cluster.rs` lost its scenario of a pause with two slow reboots, `last_copies.rs` its check of the
  first height after the open, and `mock_cluster/history.rs` its paging and time limit with a silent verifier.
- `test_read_isolation.py` and the test of successive wipes do not fail on 0.1.0 by the faults that they are meant to detect.
- Seed 30053441 is a regression seed without a scenario.
- Commits `1bca055`, `76b683d` and `0496f26` have regression seeds, but no scenario of their own.
- Most batches of 100,000 fresh seeds found a new fault ([simulator.md](simulator.md#batches-of-fresh-seeds)), so more remain although the last one passed.
- The seed generator has changed, so the old regression seeds are no longer the same runs. `Behavior::Postdate` has scenarios, but no random seed draws it.
- A test of the web page's reload passes on 4fc387a too, so it shows nothing about that fault.

## Not built

Keys for a peak day, reads of holds and statements in the Python and Java packages, the archive for seven years, and the explorer.
