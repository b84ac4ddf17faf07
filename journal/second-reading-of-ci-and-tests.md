# Second reading of the CI and the tests of 0.4.0

**Scope.** The changes from 602a616d to 1c6eeb08 in `.ci`, the test scripts and the runner, and the removed or changed lines of the Python tests, the
integration tests, the mocks and the simulator's setups. Of the unit tests inside source files: those that were removed or lost an assertion, and the
router's. Tests that are only new were not reviewed, except those that replace others.

## Tests that long terms had weakened

Terms become long about 9 s after the start with four sequencers, and sooner with fewer. A temporary probe in `is_term_over` at 4e35a187 named the tests in
which a term outlasted 2 s: 18 consensus scenarios outside `yielding.rs`, and at least 16 earlier tests of the simulator. That run omitted the random seeds,
`attacks`, `outages`, `known_delays` and some overloads, and was stopped before its end.

| Test | What it had lost | Now |
| --- | --- | --- |
| `block_time::sequencer_that_builds_stale_blocks_...` | It requires that the sequencer does not lead for 20 s, and those lay within another's term | Every scenario outside `yielding.rs` has short terms |
| `failover::{killed,paused_or_partitioned}_sequencers_...`, `clean_shutdown_hands_over_at_once`, the two overload scenarios | The later handovers, and the absent sequencer's next turn | Likewise |
| Simulator: `killed_or_paused_leader_leaves_a_short_gap`, and four tests of slow disks in `slow_links.rs` | Likewise | Both term lengths |
| Simulator: `clocks.rs` | Further turns of the sequencers with wrong clocks | Short terms |
| `test_promises.py`, `worst-case` and `partitions` | In the last 6 s of `worst-case`, 0.3.0 changed its view every 2 s, and this release once at the end | Both term lengths; relayed blocks with short terms |
| `test_injected_faults_floods.py` | The flooding sequencer's turn was no longer certain | Short terms |

All of them pass with short terms and their earlier limits, so the long terms had hidden no failure there.

## What remains weaker

| Test | Change | Reason |
| --- | --- | --- |
| `failover::resumed_sequencer_catches_up_and_leads_again` | It allows 4 + 7 s, and allowed 9 s. It fails the earlier limit. | A sequencer yields for its own pause. With default terms, a turn that it declines returns only after a cycle of long terms. |
| `overload::load_below_the_capacity_is_carried`, `test_intake.py` | 4% of the transfers may be sent twice, and none could | Hedging. The first now also forbids a third send. |
| `overload::pause_during_an_overload_of_slow_nodes_keeps_the_rate` | The 85% apply to the sum of eight seeds, and applied to each of two. The floor of 700 now applies to all eight. | The test was wrong. By its author's figures, 0.3.0 misses 85% in two of ten seeds and this release in one, and the sums are 90% and 91%. One bad seed no longer fails it. |
| `known_delays::three_liars_with_a_flooding_client_...` | This expected failure searches 64 seeds instead of 8 | The known issue has become rarer |
| Router: `one_stall_raises_the_timeout_fourfold` | 45 and 190 ms, were 35 and 150 | The retry timeout changed with hedging |
| `stress/slow_syncs_prolong_views_of_late_sequencers` | If the healthy sequencer has a long term, the three hanging ones get no turn | It needs `tuning.term = "2s"`, and 7 idle cores to check that |
| Other stress cases, Python tests whose cluster outlives its first cycle, and some simulator tests in `catch_up`, `divergence`, `epochs`, `overload` and `restart` | Fewer incidental handovers | They run the defaults |
| Simulator's scenarios and searches for removed rules | They run at the latest protocol version instead of the initial one | The quick seeds and those that once failed run at both |
| Simulator: a sequencer dies after its lock. Hidden locks, in scenarios and on real processes. | Only without the mesh, which is not the default | In a mesh the verifiers assemble the lock |
| `test_web_page.py` | Its filter also hides slow nodes | A busy machine causes them. `test_slow_nodes.py` has the unfiltered page. |
| A new package against running nodes of 0.2.0; the refusal of the 0.1.0 package | Gone | The product no longer does either |

The new default is also tested less than the short terms. With any Byzantine node, the simulator gives every honest sequencer short terms, and the tests of
lying sequencers on real processes set `term`. So no such test has a lying verifier or standby during an honest leader's long term. Those on real
processes also switch yielding off, which restores the turns of 0.3.0, so only simulated tests combine liars and yielding. A simulated liar that stalls yields like an honest sequencer.

One run at bca42f23 gave only the liars short terms. The 200 quick seeds passed, and 41 of the 42 tests in `attacks`, `availability`, `outages` and of three
lying sequencers. The other expects the censors to delay a payment once reports are disabled, and they no longer did. So the simulator's rule is needed.

## CI

Nothing was lost, and nothing is retried.

- pytest collected 1,354 tests at 602a616d and 1,383 at 4e35a187, and the runner's 682 jobs contain 1,383. Twelve ids disappeared: ten were converted or renamed,
  and two ran beside an old binary. Eight Rust test names disappeared: three were renamed, and five tested deleted code.
- A failed build or collection, a signal, a Python test without an outcome and a Rust binary without a summary each fail the run. So do the lints.
- The only new program is `chrt`, which every Debian has. Nothing uses `pytest-xdist` any more.
- On 2 cores the queue runs one job at a time, as before. The recorded jobs add up to 3.7 hours. No such run was made, and none on a new machine.

## The fixes on real processes

One run each, on 2 busy cores, with a build from shortly before f952d7c0.

| Trial | Result |
| --- | --- |
| A cluster of 0.3.0 with payments, an import, an archive and a backup, stopped once and upgraded | The balances and an old payment's position are equal, and the import pays nothing again. The log, the archive and the backup pass `audit --replay`, and `restore` accepts the backup. |
| A URL in five options and in `archive_directory` | Refused with the option's name. Nothing is written. |
| Lookups of 1,000 final ids in a log of 2.2 million, by 4 and 16 callers | 0.3.0 called 87% and 90% `pending`. Now none is: 4 callers get every answer, and half of the requests of 16 get 429. |
| Mixed binaries | `balance` and the nodes' logs name both versions, and those of the new binary the upgrade step. |

**Open.** With mixed binaries, `transfer` waits 30 s and then calls the outcome unknown, without naming the versions. The status of a new node among old ones
does not name them either.
