# The time of `.ci/run`

**Problem.** At 602a616d it took 32 to 37 minutes. A run on 24 cores spent 8 minutes on builds, 8 on Rust tests, 12 on Python tests and 8 on cases,
in series. Most tests wait: a case uses 0.4 cores on average, and another Python test 0.7. Cargo ran about 50 test binaries one after another.

## Options

| Option | Result |
| --- | --- |
| One queue of processes, longest first, with core reservations | Chosen. [docs/testing.md](../docs/testing.md#scheduling) has the rules. |
| More xdist workers, beside `cargo nextest` | Not built. A worker takes its next test before it runs the present one, every test has the same weight, and neither tool knows the other's load. |
| Exclusive cores for every test | Not built. 13,000 job-seconds on 2 cores each are 14 minutes on 32 cores, before any build. |
| Settings for the seal interval, and conditions for sleeps | Not built. They shorten waits, but the run below was short of CPU, and its longest jobs were builds. |

## Measurement

One run of a clone of 6989832d on 32 virtual cores (AMD EPYC). Other builds saturated 16 of them, at load averages of 180 to 310. The clone had
the compiled third-party crates of an earlier run. The Rust tests' build was taken out of `SCHED_IDLE` after 335 s, because that load starved it.
The [cold runs](#cold-runs) followed.

| Phase | Jobs | Start, s | End, s | Sum of the jobs, s | CPU, s | CPU when cold, s |
| --- | --- | --- | --- | --- | --- | --- |
| Normal binary | 1 | 0 | 119 | 119 | 824 | 1,281 |
| Fault-injection binary | 1 | 0 | 119 | 119 | 845 | 1,275 |
| Client packages | 1 | 119 | 178 | 60 | 355 | 503 |
| Build of the Rust tests | 1 | 119 | 516 | 398 | 2,009 | |
| Lints | | 0 | 129 | 129 | 98 | |
| Python tests | 358 | 182 | 815 | 6,425 | 4,540 | |
| Cases | 318 | 182 | 813 | 6,626 | 2,789 | |
| Rust tests and doctests | 52 | 516 | 616 | 416 | 322 | |
| Simulator and model check | 3 | 516 | 843 | 405 | 943 | |

With 28 s for the Python tools it took **14.5 minutes**, and three jobs failed (below). The simulator aborted after 104 of about 180 tests; all of them
take about 1,800 s of CPU. The last column is from an earlier run under the same load, in which the cold builds ended after 290 s.

### Cold runs

Fresh clones with empty build directories, on the same machine. The first took 16.3 minutes beside other work, and failed two simulator tests that a change of the consensus had broken.
The second, at d19af7c6, took **13.4 minutes**. One test of `test_recover.py` failed, because it relied on short terms.
The third took 12.8 minutes. A test of balance reads failed, as it then did in 26 of 304 runs under load. It required that a silent node be avoided before its query was older than the honest nodes' delays. It now advances the clock between reads, and stops the timers for lying nodes, whose replies go unchecked if a hedge wins. It then passed 1,200 of 1,200.

| Phase of the second run | Start, s | End, s |
| --- | --- | --- |
| Both binaries; client packages | 0; 115 | 115; 179 |
| Build of the Rust tests | 114 | 250 |
| Python tests and cases | 183 | 664 |
| Rust tests | 251 | 667 |
| Simulator and model check | 250 | 776 |
| Tests that are sensitive to latency | 664 | 701 |

## What each change gains

The changes were not timed separately. These figures follow from the table.

| Change | Gain |
| --- | --- |
| Python tests and cases in one queue, by test instead of by file | 20 minutes became 10.5 |
| The Rust tests and their build beside that queue | The tests alone took 8 minutes. Now all but the simulator end before the queue does. |
| The two binaries in separate target directories | The tests start after 3 minutes (5 when cold), not 8. It costs about 450 s of CPU. |
| Stored data instead of two builds of earlier releases | Two cold builds, presumably about 1,000 s of CPU each |
| Seeds on 4 threads for each test | No CPU. It shortens the simulator's longest tests, which now run 245 seeds at two protocol versions. |

## Wrong guesses

- **Every core for each test's seeds.** It passed on 16 cores. On 32, a new thread's `mmap` failed and the binary aborted, presumably at `vm.max_map_count`.
- **3 cores for a job without a record.** About 75 such jobs, most of them short, ran 10 at a time for two minutes. The default is now 1.5.
- **Deleting the jobs' files at the end.** Module-scoped clusters had left 11 GB after a quarter of the jobs.
- **`.cargo/config.toml` in the repository that `test_installation.py` copies.** With equal flags its builds should share more, but the job still took
  347 s. It and `cargo run` in `test_install.py` are the longest jobs.

## Intermittent failures

Three of about 1,360 jobs with real time failed in the two runs.

| Test | Cause | Change |
| --- | --- | --- |
| `test_recovered_log_and_its_archive_continue` | It stopped the node 13 ms after a segment appeared in the archive, before the manifest named it. | It waits until an audit reaches the height. |
| `core/recover_skips_views_slowly` | 2.9 s against a limit of 2.5 s, while tasks waited for the disk 40% of the time. That is the probable cause. | It is `latency_sensitive`, like the tests that the `test-races` entries left with tight bounds. Their limits are unchanged. |
| `test_lying_origin_*[flood_batches]` | The verifiers listed an honest leader as `censoring`, at a load average of 290. The test assumes that a slow machine cannot cause that. | It is `latency_sensitive`. **The cause in the product is open:** `explain_omission` calls a leader slow only if its last block was. |
