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
| K82 | `test_flooding_members_*` | Two causes, at load averages over 300. The helper read a head that a slow gateway's status omits, and now waits for it. And a flood of empty frames is throttled only above 5% of a core, which that machine evidently did not give it. That remains. |
| K69 | Unresolved transfers after a divergence | **Cause not found.** 12 runs passed at load averages of 270 to 390, and one whose fault outlasted the generator's deadline. |
