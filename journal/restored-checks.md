# Checks that were weakened, intermittent or empty

**Found by** a reading of the history at cf09303. The ids are that reading's.

| Id | Check | Outcome |
| --- | --- | --- |
| W18 | Every honest verifier votes within 30 s | Restored. About 1 in 6 variants of seed 15029758 then fail, which is now expected to fail. Not fixed: a leader can also withhold its proposals. |
| W19 | The seeds' client sends its oldest envelopes first | Restored. 600 seeds passed, and 1,500 fresh ones with the next rows' changes. |
| W20 | Slower nodes keep their rate in an overload | Nodes 7 and 10 times slower keep 313 to 413 and 146 to 162 transfers/s after a pause. Nodes that receive slowly keep 43 to 243 of 600. Three tests are expected to fail. |
| W26 | The flood with default blocks | Restored beside the run with small blocks. It passes. No test limits its duplicates, which no promise covers. |
| W32 | A healthy client copies no envelope | Restored with `ATTESTLOG_IDLE_CORES=1`, and not run for lack of idle cores. CI has it in the simulator. |
| W37 | Latency and memory beside reads and floods | CI checks the memory, and that the verifiers become idle. The floods' limits apply with idle cores, and were not run. Two loads of reads are expected to fail at full scale. |
| K75 | A verifier without proposals repeats no state sync | Restored beside the observer's. It passes. |
| K74 | Absence statements | No key that the node's head has retired may sign one. Signing with the first key fails 9 of 20 seeds with epochs. The simulator still lacks the `Reader`. |
| W17 | The lower bound on a payment's date | Moving the bound by 100 s failed none of 100 seeds, because no id came near it. The seeds now send ids ahead of the window, and a test requires that some reach a block. |
| K71 | Successive wipes | A new test fails on 0.1.0 with "no node holds the first block". The long one stalls that release because it wipes a verifier before the last one votes. |
| K85 | The page's reload | It reloads five times. With the older page's sign-in, it fails on 4fc387a by "not seen". |
| K70 | Old retries on a long log | **Not shown.** The cache has no setting, and no idle machine was free for a log beyond it. |
| W7 | Searches with a flooding client | **It hid a fault.** With the flood, the search across sites reaches 7.2 s, and 4 of 6 seeds exceed 5 s. That is open, and expected to fail. The other four searches were not repeated. |
| K82 | `test_flooding_members_*` | Two causes, at load averages over 300. The helper read a head that a slow gateway's status omits, and now waits for it. And a flood of empty frames is throttled only above 5% of a core, which that machine evidently did not give it. [A smaller cluster now shows it](test-races-nodes.md). |
| K69 | Unresolved transfers after a divergence | **Cause not found.** 12 runs passed at load averages of 270 to 390, and one whose fault outlasted the generator's deadline. |

## The controls as a set

At fa96976b, `ATTESTLOG_CONTROL=1 python -m pytest tests/cases -n 6 --maxschedchunk 1` took 16 minutes at load averages of 100 to 280. Of 304 cases,
267 passed, and 36 were skipped because they need idle cores. `core/state_sync_hides_fork` failed by a fault of the nodes: the proof that tells a returning
node of its replaced log exceeded the Control lane's frame limit if the new log had been busy at that height.

## Assumptions of speed

| Test | Cause | Change |
| --- | --- | --- |
| `test_signed_block_survives_sequencer_crash` | By the code, a second sequencer can reach the same crash point, or one can exit after the log has passed it. The next attempt then took that one for its own. Not reproduced. | Each attempt waits until every sequencer has exited or follows the log, and checks all that died. |
| `test_signed_block_survives_slow_handovers_with_31_verifiers` | The block of a single signer was replaced once in 4 runs at a load average of 300. The successor waits 20 ms beyond a quorum for a report, and 200 ms for its block. The logs do not tell which passed. | Ten other verifiers are paused, so the quorum needs the signer's report. The wait for a late report has only scenario and simulator tests, and the 200 ms remain. |
| `test_interrupted_import_...` | Overloaded verifiers can refuse the lookup that waits for the ids to expire. Its other failure was the [missing advice](bug-import-error-lacks-advice.md). | That wait continues after "too few verifiers". |
| `test_rows_get_new_ids_only_after_proven_expiry` | The sequencers died after the pending envelope's block was signed, so no id expired. | That block becomes final first. |
| `operator/backfilled_archive_cannot_be_restored` | It allowed 1 s for the backfill, and could stop the node between a segment and the manifest. | It waits for an archive without a hole whose files the node has removed. It still fails on 0.2.0. |
| The page's first reload | A node that misses a survey's timeout of 1 s is rightly `unreachable`. | The page gets the server's first survey that ends within the timeout, whatever it says. |
| The idle verifiers of `test_read_isolation.py` | None found. They use 0.03 to 0.04 cores at a load average of 300, and the limit is 0.1. | None |
| `test_followers_continue_if_only_empty_blocks_are_pruned`, K69 | None found. Each passed 6 runs at load averages of 150 to 330. | None |
