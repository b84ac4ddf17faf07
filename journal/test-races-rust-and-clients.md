# Races in the Rust tests and in `clients/tests`

The tests ran repeatedly from 766eaa6f on 8 cores of a machine with load averages of 180 to 360. Some runs paused one process at a time for up to 2.5 s, and some ran the clocks 4 to 20 times as fast.
`clients/tests` ran 11 times, most of them with pauses, and one test failed once. Two failures of Rust tests led to the client: [bug-liars-use-up-read-attempts.md](bug-liars-use-up-read-attempts.md) and
[bug-renewal-gives-up-on-overloaded-holder.md](bug-renewal-gives-up-on-overloaded-holder.md).

| Test | Race | Evidence | Change |
| --- | --- | --- | --- |
| Every cluster of `crates/cli/tests` | A child of another test thread held a copy of the listener that probed a port, so `cluster up` found it in use | 1 of 8 runs; forced in 29 of 500 reservations, and in none afterwards | The probe binds without listening |
| `recover.rs` | Two tests could draw the same ephemeral port | By reading | Ports of a reserved block |
| `bench_counts_every_transfer_*`, `test_only_min_height_*` | `kill` returns before SIGSTOP takes effect | By reading | They wait until every thread has stopped |
| `group_whose_ids_expire_one_after_another_pays` | After a stall of 1 s its ids were only looked up, and the mock announces no epoch | Forced with 1.2 s and 7 s | The reader learns the epoch first |
| `sequencer_that_always_flags_*` | The mock's empty block became the last one | With pauses and fast clocks | The helper skips empty blocks |
| Eight tests of `mock_cluster` | A stall used up a timeout of the client | Seven with pauses or fast clocks, one by reading | `discount_stalls`: the same timeouts, on a clock that skips stalls |
| The two tests of a stalling server in `clients/tests` | The client stalled for the 1.5 s that remained after that server's share | Once, with a pause of 2.4 s | Four servers and 6 s, so the share stays 1.5 s and the timeout stays below that of one attempt |

With clocks 20 times as fast, `old_retry_ends_at_its_deadline_*`, `round_does_not_serve_*` and `revocation_is_proven_*` each failed once in 6 runs. They are unchanged.
