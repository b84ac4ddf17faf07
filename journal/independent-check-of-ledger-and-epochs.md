# An independent check of the ledger and epochs

A model that wrote none of this code checked it as a user, with its own recorder and its own ledger model, written from the documents.
The machine was shared (load average 100 to 280 on 32 cores), so times are only indicative.

## Clients' records under faults

The recorder uses only Python's standard library and is not in this repository. One run takes 100 s on 7 verifiers, 3 sequencers and one gateway.

| Part | Contents |
| --- | --- |
| Load | 12 closed-loop clients on 24 contended wallets: every kind of operation, linked groups, `up_to`, eight tokens, keys in the header and the body, racing retries, altered retries, ids that are 2 hours off, malformed requests. Each import batch runs twice at once, one process is killed, and a third copy follows. |
| Faults | One verifier and one sequencer at a time are killed, paused or wiped. The gateway is killed three or four times. At the end every node is killed for 11 s. Seven nodes have low thresholds, so that they write snapshots and use state sync. |
| Epochs | Nine, during the faults: three `add`, three `remove`, two `rekey`, one `set-stake` |

| Commit | Entries | Faults and changes | Longest gap, outside restarts of the gateway or of every node | Violations |
| --- | --- | --- | --- | --- |
| 603de24 | 44,984 | 45 | 0.18 s | 0 |
| c1f2ce4 | 46,308 | 45 | 0.18 s | 0 |

| Promise | Items checked on 603de24 |
| --- | --- |
| An acknowledged result equals the log's entry at its position, and the request's content | 39,641 |
| Every result follows the rules: limits, freezes, `up_to`, captures, expiries | 33,974 |
| One key pays once; one id pays once | 14,252; 14,595 |
| Each hold resolves once | 1,560 |
| A request with a 4xx submitted nothing | 9,901 operations |
| Reads never go backwards, and the gateway's cover its earlier receipts | 13,325 |
| Account, hold and history reads equal the model at their height | 6,625; 2,554; 80 |
| An import batch pays each row once | 23 batches of 200 rows |
| Only `issue` debits an issuer | 173 |
| Every server has the same log, and `audit --replay` passes | 11 |
| Each currency's total is constant; the first and last receipt verify offline | 2; 2 |

Six deliberate edits of one run's data failed ten of the checks. The runs had no 429 or 503 for a submission, no second gateway, no lying node and
no full capacity, so they say nothing about those.

### Wrong guesses

The first run reported 58 keys with two outcomes. All were rejections: an attempt with one id outside the window binds no key, and logs its other
members as `rejected`, before the gateway replaces the ids. No client was given those. The checker now tells them apart, and still counts every
committed entry. Two histories seemed to lack an entry, which was a `record_batch` whose `debit` column holds the record's index.

### What users may not expect

| Input | Result |
| --- | --- |
| `GET /v1/accounts/{id}/history?order=desc` | 400. It is not built yet. |
| A keyed group with one stale and one current id | It commits under new ids. A lookup of the current id says `rejected`, `linked_failed`, and exports count that attempt as rejected. |
| `Idempotency-Key: "k2"`, then `Idempotency-Key: k2` | Two keys, so both pay. |
| The next request on a connection that just got a 403 | 1 to 2% of all submissions lost their connection, far more than the gateway's kills explain. The likely cause is the unread body of the refused request; it was not confirmed. |

## Changed tests

The removed and replaced lines of the tests, the harness and the simulator's checks were read from 614968f to c1f2ce4. The rewritten ledger models
(`model.rs`, `harness/model.py`, `harness/formats.py`) were not. The Python client's tests were matched to `clients/tests` mostly by name.

| Test | Commit | Less strict | Verdict |
| --- | --- | --- | --- |
| `four_sites_skip_a_delayed_or_censoring_sequencer_and_no_healthy_one` | c1606dd | Added 30 ms to the healthy p99 before the factor of 1.5 | Not needed: 131 ms against 99 ms. Restored in b2b71f3. |
| The seeds' limit on executed entries | 83f92db | Up to twice as high when a coalition pads blocks | Valid payments have no quota, but the cap of twice is not derived from anything. |
| The seeds' replay | d8ff4bc | Blocks more than 80 below the head execute 20 times faster once the faults end | The 5 s bound is no longer checked with a slow replay. |
| `false_reports_of_censorship_only_shorten_terms` | d8ff4bc | 33 to 37 views instead of 16 to 20 | Deliberate. The gap and the complaints keep their bounds. |
| `node_that_gets_no_proposals_does_not_repeat_its_state_sync` | 83f92db | Cuts off an observer instead of a verifier | The test is from d8ff4bc. It no longer covers a verifier, and the commit does not say why. |
| `test_only_many_clients_are_forwarded_...` | 3477556 | The bound on hedges applies only at full scale | It now asserts the offer itself. No default run bounds the hedges. |
| `test_slow_name_resolution_ends_at_the_deadline` | 24c0bfc | Deleted | No replacement was found. |
| `test_stalling_server_leaves_time_for_the_next...` | 24c0bfc, 02e476c | Timeout of 8 s instead of 3; a read's failover is no longer asserted | |
| `test_unproven_reply_causes_failover_with_the_same_request` | 02e476c | Compares only the honest server's first request, instead of both sets | |
| The simulator's check of absence statements | 31441ca | Accepts a signature of any epoch's committee | Equal with one epoch. It would not notice a node that signs with its retired key. |

As strict or stricter: the flood tests, the usage limits (26cb23f), the router's backlog tests (8e31861), the history tests, the journal's operation
count at the migration, and the harness's reads.

## Each known fault of 0.1.0 against its test

The process tests of 614968f, which predate format 2, ran against the released binary or Python package, so that a failure has the fault as its cause.
The storage tests ran as the original reproductions on the released source. The tests named below passed on 603de24 or c1f2ce4. On 603de24 the test of
key modes failed once, because the node opened its data directory first; e2dbd22 fixed that.

| Fault | Test | On 0.1.0 |
| --- | --- | --- |
| Wipes lose entries | `test_wipes.py`: `every_entry_survives_...` | Fails, but by a node that never becomes ready, **not by the loss** |
| `recover` replaces a payment | `test_recover.py`: `documented_procedure_keeps_...` | The payment has no position |
| Backup during a backfill | `backup.rs`: `backup_of_a_wiped_node_fails_...` | Succeeds without heights 6 to 10 |
| A pruned backup is never backfilled | `retention.rs`: `restored_node_misses_...`; `test_wipes.py`: `pruned_backup_restored_...` | No missing range instead of 1 to 135 |
| Overlapping segments | `retention.rs`: `damage_in_an_overlapping_segment_...` | No return in 10 s |
| A wiped node with an archive | `retention.rs`: `wiped_node_prunes_when_...` | Pruned height 0 |
| 429 after the submission | `test_replies.py`: `burst_of_large_replies_...` | 429 |
| A new id for the fee | `test_replies.py`: `group_with_a_new_fee_id_...` | `committed`, `rejected` |
| The restart recipe | `test_suite_cluster.py`: `restart_in_the_middle_...`; `test_python_mocks.py`: `stored_operations_keep_...` (not run here) | The recipe, run directly, paid the fee of an unfunded payment. The tests cannot run there, since the package has no `serialize_operations`. |
| A pruned id; one before the genesis | `test_old_ids.py` | An error; `expired` |
| `fork` | `test_python_cluster.py`: `client_is_usable_in_forked_...` | Fails |
| Totals across currencies; Parquet's sign; `20270131` | `test_tools_files.py` | One total; `uint64`; read as a height |
| Rounded ids | `test_openapi.py`: `no_described_or_returned_number_...` | `int64` |
| `verify` and an altered document | `test_tools_files.py`: `verify_accepts_...` | Accepted |
| A stale observer; two gateways | `test_fresh_reads.py` | Stale balances |
| A feed after a restore, a rotation or a kill | `test_tools_feed.py` | Keeps running; repeats; skips |
| Quotes, field counts, unknown columns | `test_tools_import.py`: `spreadsheet_files_...` | Fails on the new option. Five of its files, run directly, were paid with exit status 0. |
| Frozen accounts in an export | `test_tools_files.py`: `exported_balances_...` | The payment commits |
| A copied import; next month's file; a rerun without a cluster | `test_tools_import_batches.py` | 280 instead of 140; no notice; `pending` |
| `init` and unknown currencies | `setup.rs`: `init_states_totals_...`; `spreadsheet_files_...` | Run directly: no totals, no warning, `KSH` accepted |
| Revocation as root or through a link | `test_tokens.py` | 200 |
| Proxies, redirects, bundles | `test_tools_http.py` | All fail |
| The sink's password and `PGSSLMODE` | `test_tools_sink.py` | Printed; plain text |
| File modes | `test_tools_files.py`: `files_are_private_...` | 0644 |
| A gateway that cannot pay; the quorum's message; probes | `test_health.py` | No problem, or another text; 404 |
| Silent alerts | `alerts.test.yml` | `NoFinality` and `Misbehavior` do not fire |
| A zero timeout; `ulimit -v` | `test_environment.py` | The node keeps running |
| Standard error, SIGHUP, idle connections, IPv6, mode 0440 | `test_environment.py` | Each fails. The cases `::1` and the peer port pass there. |
| PostgreSQL's failures | `test_tools_sink.py`: `outlasts_...`, `sink_that_is_cut_off_...` | Exits or hangs |
| A trickling server | `test_suite_mocks.py`: `stalling_server_...` | 20 s with a timeout of 3 |

## Caveats that remain in the documents

From a full reading of the pages on the API, payments, imports, membership and security, and a search by keyword of the others.

| Page | Concedes, with default settings |
| --- | --- |
| `security.md` | A node can reuse a bearer token that it receives over HTTP. Old disks and liars with a third of the stake together can fork the log. Data is not encrypted at rest. |
| `membership.md` | A client with only the genesis believes a past quorum's leaked keys. |
| `http-api.md` | `?proof=true` shows up to seven other accounts; a statement does not. |
| `ledger.md` | A damaged index can report an existing account or hold as absent on that node. |
| `payments.md` | A key pays again after 24 hours. |
| `import.md` | A file that lost whole rows needs control totals. A payroll of 0.1.0 whose journal and results are gone pays again. |
| `clients.md` | The Python and Java clients cannot verify that a server's read was fresh. |
| `sequencers.md` | Three liars delayed one payment by 5.6 s, against the promised 5 s. |

## The repetition on 2083d41

One of 1,583 checked conflicts was false. A keyed group had a stale id, a member without an id, and a fresh id. Its first attempt was logged as `out_of_window` and
`linked_failed` just before every node was killed. The retry got another id for the second member, so its third id lay in a logged group with other members, and every
retry was a `conflict` although nothing had paid. A keyed group whose ids are all `expired` or `linked_failed` now takes new ids whatever its neighbors in the log
were: none of those ids can move money, and the key stops a second payment. `retry_pays_after_an_interrupted_attempt_that_failed_only_for_a_stale_id` failed before the change.
