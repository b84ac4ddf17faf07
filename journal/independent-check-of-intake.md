# Independent check of the intake, retries and signed blocks

A model that wrote none of this code checked commit 3e7f5c7, and again 4990e42, which has the fixes below.
No record shows a lost, moved or repeated transfer, or a false answer.

## Violations and limits found

| Finding | Evidence | State |
| --- | --- | --- |
| **The 5 s bound failed in large clusters.** A short term's grace was two to three resend intervals, and that interval grows above 100 verifiers. 4fc387a has the same formula. | The simulator's stored attacks, with 7 verifiers and a larger cluster's timers. Three liars: 4.1 s with the default timers, 4.6 s with those of 150 verifiers, 5.3 s of 200 and **6.8 s** of 301. One liar: 1.08 s with those of 301. | Fixed in f36829b: the grace is constant, which gave 4.5 s. `timers_of_301_verifiers_keep_the_bounds` fails without the fix. No real cluster of over 100 verifiers has run with it, so it is unknown whether an overloaded honest leader there now overruns its term. Above 250 verifiers the short term itself still grows. |
| One of 60 signed blocks was replaced. | One verifier, with 17% of the stake, had signed it. Then every node was killed. The signer restarted last, and the other 83% had formed a quorum without its report. No client had a receipt. | Open, and within the rule of `docs/protocol.md`: a signer must be among the reports. The row of `docs/promises.md` omits that condition. No protocol can both wait for one signer and tolerate its crash. |
| A client sends operations whose ids expire in its backlog. | With an id window of 10 s and a long overload, the final rate fell from about 2,500/s to 1,300/s, with one interval at 400/s. With 60 s it stayed near 2,400/s. One run each. | Open. It needs a timeout above the id window; the defaults are 10 s and 60 s. Every answer was right. |
| The harness's `resolved` failed in one run. | 20,000/s for 25 s on a capacity of 2,500/s left 363,874 transfers `pending` at the drain timeout. | As `docs/intake.md` describes an overload. Every other check passed. |

## Promises and what checked them

| Promise | Source | Check |
| --- | --- | --- |
| An acknowledged transfer keeps its position, and a dropped one is never reported as committed. | The brief, README | `acknowledged`, `audit`, `expired` |
| Nodes agree. Reads are certified, monotonic and fresh. | The brief, README | `agreement`, `certified_reads`, `monotonic_reads`, `fresh_reads` |
| A copy or retry pays once and returns the first outcome. So does an idempotency key. | promises.md, intake.md | `exactly_once`, `conflict`, `idempotency_keys`, `linked_groups` |
| An origin cannot change an outcome or add a transfer. | promises.md | `ledger_rules`, `submitted` |
| Writes stall for under 5 s. | The brief, README | `receipt_gap` |
| Crashed or lying sequencers delay no payment by 5 s. | promises.md, intake.md | The slowest row of `history.csv`. **The harness does not check this**, only the gaps between any receipts. |
| An overload waits in the clients, and a small submitter overtakes it. | intake.md | The slowest gateway request beside the overload |
| No other block is certified at a signed block's height. | The brief, promises.md | The logged attestations against the final hash |

## Runs

Each had 4 sequencers, 7 verifiers with stakes 17, 16, 17, 13, 13, 12 and 12, two gateways and 208 accounts, and lasted 20 to 70 s. The one machine has 32 cores,
and its load average was 28 to 135. The 23 runs recorded 6,175,010 transfers and 36,215 keyed requests. A script that is not in the repository added these scenarios to the harness:

- **Churn** kills or pauses one to three sequencers, chosen by their distance from the leader, and often a minority, for 0.05 to 6 s. Some die again as they recover.
- **Liars** gives three sequencers and a minority new random faults every 2 to 7 s, from all of `sequencer`, `censored_signer`, `votes`, and the `client_lie`s about results and absence.
- **Stalling liars** draws only from `censor`, `hoard_certificates`, `hide_lock`, and `starve_standbys` or false results.
- **Signed** crashes the leader after 1 to 7 verifiers have its proposal or lock. It then pauses or kills the other sequencers, or kills every node, for 0.2 to 4.5 s.

Seeds from 7301 ran on 4990e42. Times are in ms, and each is one run.

| Scenario | Seed | Transfers/s | Longest gap | Slowest transfer |
| --- | --- | --- | --- | --- |
| Churn | 7101; 7302 | 3,000; 25,000 | 223; 341 | 699; 488 |
| Churn, `flood`, blocks of 1,024 | 7107 | 3,000 | 286 | 446 |
| `epochs` with `flood`; with `overload` | 7102; 7304 | 2,000 | 348; 113 | 458; 249 |
| Liars; with `flood` | 7103; 7109 | 2,000; 3,000 | 171; 743 | 746; 993 |
| Liars, 6 epoch changes | 7104 | 2,000 | 294 | 701 |
| Liars, blocks every 200 ms | 7108 | 2,000 | 257 | 894 |
| Liars, `flood`, blocks of 32 | 7205 | 15,000 | 178 | 900 |
| Liars that are also killed and paused; with `flood` | 7106; 7303 | 2,000; 3,000 | 242; 796 | 798; 738 |
| Stalling liars | 7203 | 10,000 | 1,591 | 1,964 |
| Stalling liars, 4 epoch changes, blocks every 200 ms | 7204 | 5,000 | 1,242 | 2,171 |
| Stalling liars, 5 epoch changes | 7305 | 25,000 | 1,275 | 1,693 |
| Signed, 60 crashes | 7201; 7206; 7301 | 2,000 | 76; 98; 79 after an outage | 5,225; 5,840; 5,153, outages of 4.5 s included |

The overloads use small blocks to lower the capacity. The gateways' clients are the small submitters.

| Scenario | Seed | Offered/s | Longest gap | Slowest operation request at a gateway |
| --- | --- | --- | --- | --- |
| Churn, blocks of 256 every 50 ms, just above the capacity | 7105 | 8,000 | 226 | 578 |
| Churn, blocks of 16 | 7202 | 20,000 | 740 | 641 |
| `epochs`, blocks of 16 | 7207 | 20,000 | 638 | 695 |
| No faults, blocks of 16, id window of 10 s; of 60 s | 7208 | 20,000 | 259; 57 | 510; 440 |

## Changed tests

| Test | Verdict |
| --- | --- |
| `whole_committee_is_replaced_...` | **Its limit never applied**, before or after the change from 60 to 30 ms. It took the larger of that and the wait during the cluster's start, 112 to 116 ms. 263c13c applies 30 ms, and the waits are 14 to 20 ms. It still omits lookups, which can go to a spare node that has not started. |
| `load_below_the_capacity_is_carried` | As strict. The final rate must still exceed 90% of the nominal one, and now 95% of the offered one. The old test compared 886/s with 800, where 888 were offered. |
| `false_reports_of_censorship_only_shorten_terms` | As strict. 17 to 20 views instead of 33 to 37 follows from the reporter's full term. The complaints and the gap keep their bounds. |
| `test_burst_of_large_replies_...` | As strict: all requests are still in flight before the sequencers resume. |
| `test_promises_hold_under_a_flood_...` | The same assertions. `PartlyLogged` is now tested only with small blocks. With default blocks and 40% retries (seed 7102), 23,789 of about 62,400 entries were duplicates. |
| `test_only_fresh_reads_need_a_quorum`, `test_history_equals_the_feed`, `test_changed_or_removed_segment` | As strict. Only a racy precondition changed. |
| `test_sink_stops_on_a_pruned_log_...` | Exact unless a segment is pruned between two commands, and then bounded on both sides. |
| `test_unknown_account_needs_...` | Stricter: it has both old cases and two more. |
| `test_flooding_members_...` | Stricter: the old memory bound stays, and a second case is new. |
| `test_intake.py`, which replaces `test_forwarding.py` | Stricter: the 5 s limit and a bound on copies now apply in every run. |
| The seeds always have a state sync threshold. | A workload change after failures, but right: a node cannot run without one. The faster replay and the raised threshold beside liars are gone, which is stricter. |
| The simulated link to a removed sequencer | Right. It uses the production constant, and no check changed. |
| The seeds' check of block time | **Weaker by design.** It has no lower bound, and allows a step that a quorum's clocks made. One fixed test checks the bound by id time, and the seeds do not. |
| `one_byzantine_sequencer_delays_...` | The 5 s bound stays. Its proof that the censor acted fell from 2 s to 200 ms. The censor causes 545 ms and the start about 110 ms, so it still discriminates. |
| The router's three tests with the retry timeout of 330 ms (3f92ae0, read by another model) | As strict. The first copy is still pinned to one millisecond, now 329 to 330. Slow receipts still raise the timeout to exactly 500 ms: only the first of 20 waits changed. The closed connection's copies are still due exactly at the original deadline, 230 + 100 ms, where a restarted timer would take 560 ms. |

## Changed promises

| Row | Verdict |
| --- | --- |
| The load of the 5 s bound | It had narrowed to 25,000/s of real traffic. Restored to the derived 163,840 weight a second. **That is only 10,240/s with a signature on every transfer.** The old condition, a seventh of the capacity, was about 11,400/s. |
| Forgeries are refused on arrival; each connection gets a share | Dropped although the code and its tests keep them. Restored for tokens and for credits. A sequencer's forgery is now found by the builder, which then ignores that stream. |
| No block is stamped over 4 s behind | **Weakened.** That rule replaced signed blocks. A payment can now be dated 5 s before its id's time, so a late retry by up to 65 s. |
| A clock step stops no payment and expires no valid id | **Narrowed** to new ids of the true time. The old text was false for ids from a stepped clock. |
| Signed blocks, backups, imports, procedures, cluster time | Stronger, or equal. |

## The tables of `docs/intake.md`

Every constant equals the code. Corrected: B doubles with a block interval; the block interval adds to the overdue time, the priority delay and the stall;
the reported lag is at most 1 s; a credit grows up to fivefold, not fourfold; the smallest grant is a minimum of three values; the linger has a floor;
a slow disk extends the grace; and timers grow with the cluster.

## Not checked

- Separate machines, sites, packet loss, partitions, power loss, more than 7 real verifiers, and the latency targets.
- An overload of default-sized blocks, a signature on every transfer at 25,000/s, and `PartlyLogged` on the wire.
- That no honest sequencer is listed, and the shares among several tokens. The records hold neither.
- Keyed retries after the key period, and the Python and Java clients.
- That each drawn lie acted. Real liars do not adapt or collude, as the simulator's do.

## Commits 0fcdd46..57663c7

Read by another model. No change breaks safety. **3ace222 lets an overload collapse the rate of a slow cluster.** Each of the five new tests passes,
and fails without its fix.

| Change | Verdict |
| --- | --- |
| The clock estimate | Right. It never exceeds an honest anchor's reading, and becomes an anchor only by the unchanged rules. |
| The limit on hedged requests | Right. It is per peer, so a liar cannot spend an honest peer's. The test sends 8,306 requests without it. |
| The smallest window | Right, and equal to the docs. A lying leader can move it only between one and four times the old minimum. |
| The order of copies | Safe, but the docs overstate it. Old copies go last only among copies. `select_sequencer` skips a link with any copy, so they still take the credit before a new payment (confirmed in a router test). |
| The largest window after a stall | **A regression**, shown below. The table of the 5 s bound also says that no liar can deny that window. By the code, one can: it finalizes the stream's old batches just before the honest term, while the clients keep their backlog. That attack was not run. |
| `serve_bytes_per_second` in the seeds | **Weaker**, although the old limit contradicted the default. Serving alone can no longer exceed 8 MB, so no check sees the state sync every 50 to 100 ms of seed 15011332. That seed and 15058940 fail without the setting. |
| The vote check | **Weaker**, only while a former adversary is listed at the timeout: up to 180 s instead of 30 s. It also extends the time for every node's readiness, while `docs/simulator.md` names only the votes. `known-gaps.md` still says that seed 9253604 fails, but it passes. |

The new constants in `docs/intake.md` equal the code. Its "about 90 ms" is 86 ms.

### The collapse

The runs use the `overload` example with `--pause --seconds 24`, seeds 0 to 3 and rates of 1,600 and 3,200. After `create_overload_setup`, `cost_model` is
replaced by `CostModel::new(500, 50)`: the default limits on nodes that are five times slower.

| Window of a stalled origin | Final transfers a second | Copies for each |
| --- | --- | --- |
| The largest (57663c7) | 160 to 205 in seven runs, 801 in one | 3.3 to 3.8 in those seven |
| Unchanged (`STALL_US` out of reach) | 812 to 849 | 0.9 to 1.0 |
| At most 3 times `window.size` | 656 to 853 | 1.0 to 1.2 |

One of six such overloads collapsed without a pause, and one of six with a pause on nodes four times slower. None did at the model's own speed.
The likely cause is that the cluster needs over 1 s for a largest window, so every origin is stalled again at its next term. Seeds 15021790 and 15045008 pass with
the cap of the last row. No other test was run with it.

## Commits b84db79 and 6b4fffb

Read by a model that wrote neither. **The collapse is fixed on nodes five times slower, but remains on nodes seven times slower.** The new test passes, and fails
with the largest window (205 transfers/s after 920). The table has final transfers a second in the overloads above, with seeds 10 to 13: eight runs for each cell.

| Window of a stalled origin | 5 times slower | 6 | 7 | 10 |
| --- | --- | --- | --- | --- |
| Tripled (6b4fffb) | 751 to 867 | 117 to 648 | 115 to 288 | 41 to 66 |
| Unchanged, which fails seed 15045008 | 767 to 869 | 573 to 666 | 394 to 517 | 145 to 222 |
| Tripled only above four smallest windows | 767 to 853 | 270 to 633 | 276 to 467 | 41 to 86 |
| Tripled only from a third of the largest on | 776 to 853 | 514 to 674 | 331 to 493 | 62 to 140 |

At seven times, it needs no pause (118 to 453, against 432 to 555). In one paused run, 40 of 47 terms began stalled, against 4 of 51. So "they cannot cause the next stall",
in `docs/intake.md` and `limits.rs`, is **false**. The last two rows pass `overload.rs`, `outages.rs`, `attacks.rs` and `seeds_that_once_failed_pass`, but neither is a complete fix.
The new test compares with an unpaused run, so it would pass if both collapsed.

| Check | Compared with 3ace222 | Mutations |
| --- | --- | --- |
| Readiness and votes | As strict, apart from the stated case, which seed 15029758 reaches. The limit is 30 s again. By the code, one node's listing enables that case, and it does not test whether an epoch has added an honest sequencer. | A verifier that stops being ready fails seeds 0 to 19. One that stops committing fails all but seed 12, which the old check misses too. Both fail 15029758 and 9253604 at 30 s, the latter also after the liars' crash. |
| Sent bytes | **Still weaker in one case.** Sync replies to an empty honest node, blocks included, have no limit in the check, not even `serve_bytes_per_second`. Every other byte counts as before. | Sending each sync reply 20 times to other nodes fails 15011332 and 15058940. Doing so to empty nodes passes both and seeds 0 to 199, while the old check detects it in seed 97. |

`docs/simulator.md` omits that `--epochs` doubles the limits on bytes and signatures. The other changed lines of both pages match the code.

### The promise check on 6b4fffb

Each row is the only run of its seed: 4 sequencers, 31 verifiers, 1,000,000 accounts and 25,000 transfers/s, over loopback on 32 cores. Times are in ms.

| Scenario | Seed | Transfers | Longest gap | With outages | Slowest transfer | Failed checks |
| --- | --- | --- | --- | --- | --- | --- |
| `random` | 64001 | 1,500,001 | 101 | 2,298 | 6,508 | None |
| `random` | 64002 | 1,500,000 | 96 | 5,322 | 9,332 | None |
| `worst-case` | 64003 | 1,000,002 | 626 | 626 | 706 | None |
| `kill-all` | 64004 | 750,000 | 11 | 2,186 | 2,378 | None |
| `no-quorum` | 64005 | 750,000 | 50 | 14,539 | 15,294 | None |
| `disks` | 64006 | 1,000,000 | 62 | 62 | 165 | None |
| `kill-sequencers` | 64007 | 750,000 | 91 | 91 | 139 | None |
| `epochs` | 64008 | 750,000 | 62 | 62 | 235 | None |

Every transfer above 5 s was sent during a declared outage. In seed 64001, 35,151 took that long although receipts paused for only 2.3 s. The cause was not investigated.

The author's reading of that record: the quorum was killed twice, 4 s apart, and receipts resumed 6.5 s after the first kill. The collapse is answered in
[intake-adversaries.md](intake-adversaries.md#when-to-open-the-window). Repeated replies to an empty node now count, and that mutation fails seed 97 again.

## Commits 6b4fffb..ac7aa84

A model that wrote none of them read these commits, and ran none of their tests or seeds. **No change breaks safety.**

| Change | Finding |
| --- | --- |
| `pause_during_an_overload_of_slow_nodes_...` | **Weaker at five times slower**: one seed instead of two, and 700 transfers/s, where 85% of the unpaused 920 above is about 780. Stricter otherwise: the limit is absolute, and seven times slower is new. |
| Sent bytes | Stricter. The exemption is one copy for each sender and height, blocks included, which is more than the "one copy of the state" of `docs/simulator.md`. `known-gaps.md` lists seed 26073350 as still failing this limit. |
| The window of a held-back stream | The constants equal the docs, but **the argument for the 5 s bound overstates it**. `docs/intake.md` lists the window under "Why no liar can extend it", and only `known-gaps.md` says how liars can deny it. |
| The replay's peer | The order is by retry time, not by the oldest failure. A timeout adds 5 s and an "unavailable" reply 50 ms, so a liar that sends that reply just before the timeout still goes first, as it did before. |
| Regression tests | 1bca055, 76b683d and 0496f26 add only a seed, although a comment in `random.rs` says that each fixed cause also has a scenario. That comment is now above the wrong test. |
| The clock reply's new field | It changes the wire format without a new version. Earlier releases cannot connect anyway, but earlier builds of 0.2.0 can, and must not be mixed with this one. |

### The promise check on ac7aa84

Each row is the only run of its seed: 4 sequencers, 31 verifiers, 1,000,000 accounts and 25,000 transfers/s, 8 to 12 an envelope, over loopback on 32 cores.
**A low-priority simulator run used all cores meanwhile** (load average 26 to 75), so the times, in ms, are not comparable with those on 6b4fffb.

| Scenario | Seed | Transfers | Longest gap | With outages | Slowest transfer | Failed checks |
| --- | --- | --- | --- | --- | --- | --- |
| `random` | 65001 | 1,500,000 | 173 | 173 | 378 | None |
| `worst-case` | 65002 | 1,000,000 | 1,041 | 1,041 | 1,386 | None |
| `disks` | 65003 | 1,000,001 | 72 | 72 | 395 | None |
| `kill-all` | 65004 | 750,002 | 46 | 2,420 | 3,202 | None |

## Commits ef3ff86..27e315a

A model that wrote none of them read the changes to the consensus core, the intake, the driver and the submitter. **No change breaks safety, and no
record shows a wrong answer.** Two faults cost time. Each was reproduced by a temporary test, and neither was noticed on real processes.

| Fault at 27e315a | Evidence |
| --- | --- |
| **A client's link leaks credit.** `copy_delayed_envelopes` leaves an envelope in the first link's `uncopied`. If that connection closes, the envelope is sent again, also to a link that holds its copy. `Link::record_send` then adds the weight twice, and `record_answer` subtracts it once. | After every answer, `unanswered_weight` stayed at 20, one envelope. The leak lasts until that connection closes. By the code, at 131,072 the link takes no new envelope and one copy at a time. A liar can cause it on the honest sequencer's link. |
| **An honest leader can be listed as `Censoring`.** It extends its short term to 650 ms after any report of an old id. A verifier allows that only if the envelope is not yet final there, and otherwise times out after about 600 ms. | With an injected report of a final envelope, as a lagging sequencer sends it, the verifiers timed out at 604 ms. After the second such term all four listed the leader, which then had no term for 20 s. Without the report it ended each term at 401 ms. |

| Suspected | Result |
| --- | --- |
| `is_pipeline_full` stalls verifiers with different `max_block_operations` | Not found. A verifier may attest an ancestor of its last block, so all of them attest the blocks within the smallest limit. With limits of 8 and 65,536, a killed leader and reordered proposals, the longest gap of 50 runs was 117 ms, as with a limit of 65,536 everywhere. |
| Old copies starve | Not found. A link with no old request may always send one, unless recent copies take all of its credit. After a reconnection, a copy is old at 500 ms, although it can still meet the bound. Seeds 8301 and 8302 reach that case. |
| Unbounded memory | Not found. `delayed` and `old_requests` are subsets of bounded sets. A faulty sequencer's stream may now hold 10 B instead of 3 B. |
| The overload of slow nodes collapses again | No collapse, but more copies. In paused `overload` runs with seeds 10 and 11, nodes 5, 7 and 10 times slower finalize 686 to 1,094, 308 to 531 and 123 to 167 transfers/s. ef3ff86 has 777 to 850, 390 to 511 and 107 to 187. At seven times, a transfer has 1.3 to 1.9 copies instead of 1.1 to 1.3. |

| Changed test | Verdict |
| --- | --- |
| `mock_cluster/retries.rs` | As strict. The padding keeps each malformed list of flags malformed, the assertions are still exact, and a new test covers small envelopes. |
| `intake/tests/credits.rs` | **Weaker.** The old test required that a short wait opens no window, and that the window closes after the term and for a sole leader. All 38 tests of the crate pass if `leading_size` is never reset, or if `get_term_size` ignores `PRIORITY_DELAY_US`. Removing `announce_larger_credit` does fail the new test. |

### The promise check on 27e315a

Each run had 4 sequencers, 7 verifiers, 208 accounts and 16 to 40 s of load. Two ran at a time on 12 of 32 cores, at a load average of 9 to 77. The 25 runs
recorded 10,835,007 transfers. The added scenarios are new scripts, like those above but without `censored_signer` and lies about absence. Times are in ms.

| Scenario | Seed | Transfers/s | Longest gap | Slowest transfer |
| --- | --- | --- | --- | --- |
| Stalling liars; with blocks every 200 ms | 8101; 8106 | 25,000 | 1,329; 1,430 | 2,108; 2,174 |
| Stalling liars, `flood` | 8211 | 5,000 | 680 | 609 |
| Three censors | 8105 | 25,000 | 1,478 | 2,078 |
| Liars; with `flood` | 8109; 8203 | 25,000; 3,000 | 251; 324 | 832; 689 |
| Liars that are also killed and paused; with `flood` and blocks of 1,024 | 8102; 8206 | 25,000; 3,000 | 486; 591 | 1,002; 973 |
| Churn; `worst-case`; `random` | 8103; 8107; 8108 | 25,000 | 79; 420; 153 | 246; 674; 308 |
| Churn, blocks of 256 every 50 ms | 8208 | 8,000 | 207 | 4,029 |
| `epochs` | 8207 | 3,000 | 50 | 267 |
| Verifiers with a limit of 8: churn with `flood`; three censors | 8201; 8209 | 5,000 | 261; 1,542 | 667; 2,274 |
| Verifiers with limits of 8 to 32,768: stalling liars | 8204 | 5,000 | 444 | 982 |

The slowest transfers below include a declared outage or an overload.

| Scenario | Seed | Transfers/s | Longest gap | With outages | Slowest transfer |
| --- | --- | --- | --- | --- | --- |
| `no-quorum`; with limits of 8 to 32,768 | 8104; 8202 | 25,000; 10,000 | 35; 71 | 9,782; 7,735 | 10,309; 8,156 |
| `kill-all`; `partitions` | 8110; 8210 | 25,000; 1,000 | 11; 480 | 1,271; 3,725 | 1,512; 4,200 |
| The only honest sequencer is twice down for 2 s, beside stalling liars; censors | 8301; 8302 | 25,000 | 1,616; 1,659 | 2,883; 1,996 | 3,150; 3,787 |
| Syncs of 60 ms, two pauses of all verifiers, three sequencers killed | 8303 | 25,000 | 425 | 2,114 | 2,577 |
| The same with blocks of 256, an overload | 8304 | 8,000 | 366 | 2,346 | 22,343 |
| No faults, blocks of 16, an overload | 8205 | 8,000 | 25 | 25 | 32,651 |

**One check failed: `resolved` in seed 8205**, with 17,821 transfers pending at the drain timeout and a steady 2,700 to 3,200/s. ef3ff86 fails it under the same
load, with 36,675. In seed 8304 the rate fell from about 2,000/s to 350 to 1,300/s after the first pause, also in a repeat and with verifiers whose limit is out of reach.
The cause is unknown, and ef3ff86 lacks that fault for a comparison.

On 55582ac, stalling liars (seed 8501) and liars that are also killed and paused (8502) passed every check at 25,000/s. The slowest transfers took 720 and 650 ms.
