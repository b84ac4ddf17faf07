# Known gaps

Every known fault and unmet target. [docs/performance.md](../docs/performance.md) has the methods. Lists of values are separate runs.

## Open bugs

`AREA/NAME` is a script in `tests/cases`. Those of `stress`, `replay_collapse_on_slow_link` and `binary_query_starves_other_tokens` need idle cores, and CI skips them.
Each test is marked as expected to fail.

### Lost or replaced data

| Trigger and effect | Test |
| --- | --- |
| A signed block is replaced if its sequencer and all its signers die. No client had a receipt. | `core/k50_signed_block_replaced` |
| A faulty sequencer can replace a signed block that has no lock. No client had a receipt. | `crates/consensus/tests/scenarios/carry_over.rs` |

### Wrong answers and leaks

| Trigger and effect | Test |
| --- | --- |
| A node that was down for longer than its peers' retention hides its older blocks, so their ids are `unknown`. Do not empty it. | `operator/long_outage_hides_only_full_history` |
| A relayed envelope with a future id can commit up to 10 s after its token's revocation. | `guards/revoked_token_future_envelope_pays` |
| A transfer without a key, within 500 ms after the gateway loses a permission, stays rejected. | `guards/permission_loss_rejects_unkeyed_id` |
| One faulty node can make a gateway relay an old balance to a package's default read. | `clients/gateway_relays_stale_balance_of_one_node` |
| One lying server can answer a package's default read with an old balance. | `clients/k18_stale_default_read` |
| A node that a command reaches with `--url` can spend with that command's token. | `guards/k26_node_reuses_bearer_token` |
| In a pruned period, one faulty observer can add entries to an account's history, or hide them while the honest one is slow. | `leads/k11_observer_invents_history_entry`, `leads/k12_paused_observer_hides_history` |
| If a gateway withholds epoch proofs, `renew_receipt` returns the receipt unrenewed. | `clients/k31_receipt_returned_unrenewed` |
| A gateway's empty log page can state a height that already has the entry. | `record/empty_log_page_states_later_height` |
| After `close()`, a Python client's read can fall below its own receipt. | `clients/python_close_loses_verified_height` |
| A gateway with a wrong clock can report it as the cluster's time, which stops its clients' payments. | `clients/gateway_reports_own_clock_as_cluster_time` |
| A verifier whose disk hangs reports `ready` and `voting`. | `core/hung_disk_verifier_reports_voting`, `storage/stalled_journal_reports_voting`, `stress/verifier_ready_while_disk_hangs` |
| A gateway can stay ready while none of its payments commits. | `stress/gateway_ready_while_nothing_pays` |
| Long polls of a revoked token are still answered. | `guards/revoked_token_long_polls` |
| A relayed envelope can open an account in any currency. | `guards/k33_unchecked_currency` |

### Hangs and delays

| Trigger and effect | Test |
| --- | --- |
| After a restore, a node that returns on its earlier disk can stop the cluster for good. Move that disk aside first. | `operator/replaced_certificate_stops_cluster`, `operator/resumed_node_stops_restored_cluster`, `operator/pruned_cluster_adopts_replaced_certificate` |
| One start on an empty mount point makes a verifier's intact disk amnesiac. | `operator/late_mount_makes_intact_disk_amnesiac` |
| A joining node can exit when a second proposal changes its id. A restart repairs it. | `operator/joining_node_exits_after_new_proposal` |
| With a block interval of 200 ms, three lying sequencers delay a payment by over 5 s. | `crates/simulator/tests/simulator/attacks.rs` |
| One token's large requests starve another token's payments at the same gateway. | `stress/small_token_starves_behind_bulk_token` |
| On slow links, repeated reports or block replies stop the log after an overload. | `stress/reports_saturate_sequencer_links`, `stress/k45_repeated_block_replies_stop_slow_network` |
| The rate collapses when the disks slow down after the start. | `stress/window_collapses_after_disks_slow_down` |
| In a long overload, every id of one submitter can expire. | `stress/k46_every_id_of_a_submitter_expires` |
| Valid ids that are ahead of the time can delay payments beyond 5 s. | `stress/ids_ahead_of_time_hide_starvation` |
| Writes stall for over 5 s if the last sequencer needs a state sync. | `stress/k54_last_sequencer_needs_state_sync` |
| After half of the stake reboots with split clocks, blocks wait for the difference. | `stress/k43_split_anchors_delay_blocks` |
| After a power loss with slow clocks and a lagging verifier, current ids stay `pending` although the clocks are corrected. | `record/lagging_verifier_anchors_cold_start` |
| A verifier on a slow link does not catch up. | `core/replay_collapse_on_slow_link` |
| After a long partition, a state sync ignores honest peers for a long time. | `storage/k39_state_sync_waits_after_outage` |
| After `recover` of only as many verifiers as a quorum needs, the log resumes slowly. | `core/recover_skips_views_slowly` |
| Each failed start leaks a journal file of 16 MiB. | `storage/failed_starts_fill_the_disk` |
| A node whose log filled its disk cannot start to prune. | `storage/full_disk_prevents_start_with_retention` |
| A retry of old ids waits for each silent verifier, and can stay `pending`. | `record/silent_verifier_stalls_old_retries`, `stress/retry_waits_for_each_paused_verifier` |
| One token's retries of pruned ids leave another token's payment `pending`. | `record/pruned_retries_delay_other_payments` |
| Without a quorum, a retry of old ids outlasts its 10 s. | `record/old_retry_without_quorum_hangs` |
| After a verifier's key changes, a package's lookup of many earlier payments stays `PENDING`. | `clients/lookup_after_rekey_stays_pending` |
| One call that has a future id, or is refused, delays or fails its client's other calls. | `clients/shared_envelope_future_id_blocks_payments`, `clients/shared_request_503_blocks_payments`, `clients/refused_call_promotes_dead_gateway` |
| After a 403, the next request can lose its connection. | `clients/k40_connection_lost_after_403` |
| In the child of a `fork`, a Python call can hang or never be sent. | `clients/fork_during_first_call_hangs_child`, `clients/keyed_calls_never_sent_after_fork` |
| Java's `close()` returns before its futures are complete. | `clients/java_close_returns_before_futures` |
| On 2 processors, one blocked Java continuation stalls other calls. | `clients/java_continuation_stalls_other_calls` |
| One slow server, or a link of 1 Mbit/s, stalls a package's follower. | `clients/slow_server_stalls_follower`, `clients/follower_never_advances_on_slow_link` |
| One faulty observer can make a pruned history take a page for each position. | `leads/k37_observer_makes_history_endless` |
| One token's status reads, block reads or statements delay or fail other tokens' reads. | `guards/monitor_token_blocks_balance_reads`, `guards/binary_query_starves_other_tokens`, `guards/statement_slots_not_shared` |
| Callers without a token can make `/metrics` and `/v1/genesis` answer 503. | `guards/anonymous_replies_exhaust_quota` |

### Documented uses that are refused

| Trigger and effect | Test |
| --- | --- |
| Paging a history out of a pruned period gets 503. | `storage/history_paging_fails_at_pruned_boundary` |
| A package's follower cannot resume once its cursor's block is pruned. | `connectors/follower_stalls_when_cursor_block_is_pruned` |
| A remote `export statement` fails if a genesis account has a limit. | `connectors/statement_needs_genesis_accounts` |
| A finished import is refused when it runs again after pruning. | `connectors/k48_finished_import_after_pruning` |
| After a verifier's key changes, a retry's reply with `receipts=true` verifies as `unconfirmed`. | `clients/retry_reply_does_not_verify` |
| After its key is rotated, a gateway that starts without a quorum exits. | `record/gateway_with_rotated_key_exits_at_start` |
| `--url --ca-file` refuses a plain self-signed certificate. | `guards/url_refuses_self_signed_ca_file` |

### Without a test

The later sections have more, on the 5 s bound, time, the intake and stored proofs.

- After a restore, a lying node, or one of 0.2.0, that holds the replaced log's higher certificate can stop the cluster and leave that lock on its verifiers.
  Until a returning node reaches a peer, its holdings count.
- A restore that loses a change of the verifiers gives readers "unreachable", and not `log_changed`. `attestlog renew` does not ask the log about a receipt with current keys.
- A signing client that answers the new 403 by changing `key_namespace` pays its keys again. A keyed repeat can pay again if the reserve for renewals is exhausted.
- A wiped node can relay a replaced log's certificate, and stop its peers with a false fork. `accept-loss` may confirm a replaced log's hidden blocks.
- A node that falsely claims a lasting copy can let the last real keeper leave. Read errors on segments, or a keeper on 0.2.0, may do the same.
- A 0.1.0 import whose journal is lost and whose blocks are pruned pays again. Moving a running feed's output to another file system can lose lines.
- Holdings encode a node's retention as an accepted loss above height 2^63. It needs a message of its own.
- A `pending` id of a pruned period does not name the awaited node.
- An id that expires between a client's decision and its block leaves its current neighbors `linked_failed`. The request's own answer is right.
- A sink with `--from now` that restarts after a failover has lost its table starts at the new present. One block that takes the database over 15 s is never split.
- `restore --allow-gaps` of a pruned backup with a damaged last segment succeeds, but the cluster cannot load its state. Seen twice.
- A lying sequencer can date a late retry 65 s early, although a cut-off is documented as exact to 5 s.
- A verifier without an anchor reports its wall clock as the cluster's time. Errors about a client's CA file can quote a line of it. Read from the code.
- The status page keeps a balance on screen after a sign-out while the server is paused. It briefly shows a stopped log after a gateway's pause, and `history_at_risk` after all sequencers restart.
- `import accounts` never opens rows that were rejected once. An Excel workbook gets an error that does not name its format.
- A redeployed Java application leaks threads and copies of the library. A relocated Java package fails with `UnsatisfiedLinkError`.
- With a key on every payment at 25,000/s through one gateway, new keys stay `pending` after 80 minutes.
- Several checks were relaxed after failing runs before 0.2.0 and are not restored, and several pages contradict each other on time bounds, id windows and tokens.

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

- **With a block interval of 200 ms, a simulated strategy takes 5.4 s.** The honest leader carries over eight large blocks of a liar, more than honest verifiers attest in a short term.
  It executes them again to check their signatures, and starts to cut after 650 ms. Dropping them could replace a signed block, so that needs a rule for which tips count.
  [liars-with-processor-time.md](liars-with-processor-time.md#what-remains) has the strategy.
- Other searches reach 4.6 s. Most earlier ones found a new cause, so a longer one may exceed 5 s. None combines processor time with a flooding client or with an outage of a quorum.
- The leader's predecessor can leave it blocks that count as evidence of censorship. A starved leader keeps its term, but is listed.
- A leader that reports any envelope with old ids, even a final one, is not suspected for overrunning a short term. The verifiers still end the term. Read from the code.
- It covers 27,000 transfers/s in payments of three, but 10,240/s with a signature on each. Above that load a strategy reaches 8.5 s.
- It is tested to 301 verifiers by their timers only. The constant grace has not run on a real cluster above 100.
- A leader can hold streams just below the reported lag, and a client's only near sequencer can slow down gradually. Neither is detected.
- The fault harness checks gaps between receipts, not each payment's delay. Its soak of an hour was not run.

## Consensus and time

- Two promises are weaker than in 4fc387a, by design: a block's time has no bound of 4 s behind, and clock steps cover only new ids of the true time.
- Liars can keep a verifier that their quorum does not need from voting, while the only honest sequencer is listed. The log grows, and the verifier votes
  within 411 ms once it is needed ([adversaries.md](adversaries.md)).
- If half of the stake reboots while the remaining anchors differ by over `max_clock_skew`, and every sequencer has the later one, blocks wait for that difference. Read from the code.
- A new verifier, or one without its `clock.toml`, has a whole step budget, and one that reboots during a step is not charged for it. If such verifiers and liars are a quorum, as in a cold start,
  a second step of a quorum's wall clocks can exceed the limit.
- Each stalling source of a state sync costs 500 ms. Their order is secret, so the bound is statistical: at most 3.9 s in 45 cases with a small state. Liars can waste the attempt that uses the highest head.
- Any reply with data postpones a sync's retransmission by 1 s. If the requests to all honest sources were lost, a liar can delay it for 10 s. Read from the code.
- A state sync cannot be abandoned for a replay. Its speed on real machines was not measured again with the new order of sources.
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
- A read with a minimum height, by a reader that knows no later epoch, believes a third of its epoch's keys about holds, missing accounts and histories. It never believes `expired`.
- The members' statements, not a ledger rule, keep an epoch from losing history or reusing a retired key. No block can show either.
- An operation sent within 500 ms after the gateway's key loses a permission can still be `unauthorized`.
- Every client checks currencies, but the ledger does not, so the gateway relays an envelope that other code signed with any currency.
- Old command binaries pay nothing, but say that no sequencer was accepting envelopes, instead of naming their version.
- The key filter and the remembered ids have no checksum, and execution does not check those of the indexes. Damaged memory can make one node miss an id or panic. Read from the code.
- `audit --node` cannot tell a removed segment from an unfinished backfill. It fails and names the height.
- A sink table that fell behind retention cannot continue.
- A finished import whose blocks are pruned everywhere is refused when it runs again, and does not print its results.

## Stored proofs

- A renewed receipt is a current quorum's signature on the old header, not a path in an accumulator. It needs a quorum, and expires at the next change of the verifiers.
- Statements cannot be renewed. Nor can a block of format 1 that lies over about 1,000 blocks before the upgrade, if only an archive holds it.
- With pruned verifiers, renewing a receipt of format 1 takes linear time (87 s for 5 million blocks). A gateway answers 503 after 5 s, and the retry that continues has no test.
- `POST /v1/transfers/lookup` at a node does not link old receipts. Bulk renewal from a node competes with its lookups, and its effect on payments was inconclusive.
- A client without a checkpoint gets its receipt back unchanged from a gateway that withholds epoch proofs. `renew --output -` writes a file named `-`.
- The fault harness's own parser does not know renewed receipts.

## Tests

- The units' permissions are applied as directory modes, not through systemd.
- `test_flooding_members_*` failed on a machine with a load average of 150, where the flood stayed within its budget.
- `test_intake.py` allows copies of half of the envelopes in CI, and 2% at full scale. The simulator asserts none.
- Seed 30053441 is a regression seed without a scenario.
- Commits `1bca055`, `76b683d` and `0496f26` have regression seeds, but no scenario of their own.
- Most batches of 100,000 fresh seeds found a new fault ([simulator.md](simulator.md#batches-of-fresh-seeds)), so more remain although the last one passed.
- The seed generator has changed, so the old regression seeds are no longer the same runs. `Behavior::Postdate` has scenarios, but no random seed draws it.
- A test of the web page's reload passes on 4fc387a too, so it shows nothing about that fault.

## Not built

Keys for a peak day, reads of holds and statements in the Python and Java packages, the archive for seven years, and the explorer.
