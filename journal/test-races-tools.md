# Races in the tests of the promises, the tools and the status page

The files `tests/test_[p-w]*.py`, without `test_wipes.py`, were read, repeated at load averages of 100 to 330, and run while a random node, tool or the test
itself was paused for up to 2.5 s every few seconds.

| Test | Race | Evidence | Change |
| --- | --- | --- | --- |
| Every test of `test_web_page.py` that expects a green badge | On a busy machine an honest sequencer can be the slower one. It loses its turns for 30 s or more, and the page rightly says "degraded". | Seen once, after a restart of the sequencers. Forced with a delayed sequencer. | The browser drops that one problem from the status, unless its reason is censoring, lying or backdating. |
| `test_collect_makes_a_node_find_a_damaged_id_index` | A segment has its name before the node reads from it. Another thread writes the log line. | The first was forced with syncs of 300 ms. | It waits for the manifest, and then for the line. |
| `test_interrupted_import_pays_each_row_once_and_in_order` | The import can finish before a late kill, and the next run then sends nothing. | Forced with a delay of 3 s | A file size limit kills a run after four envelopes, if the test has not. |
| `test_running_import_stops_before_a_row_that_another_batch_has_paid` | The import can finish before it is paused. | Measured: 3.8 s remained on a busy machine, and fewer would on an idle one. | With a block interval of 100 ms, 10 s remain. |
| Every run of the harness | It released the second gateway's port before the gateway bound it, and another socket took it. | Seen once. Of 100 released ports, 96 were assigned again in 3,000 binds, and of 100 bound ones none. | The port stays bound. |
| The harness's halt and its copy of a disk | Both began when `kill` returned, while the nodes' threads can still vote or rename files. | Measured: a node stopped up to 133 ms later. No failure was seen. | Both wait until every thread has stopped. |
| `test_slow_block_is_split_between_groups_and_resumed_inside` | Two statement timeouts take 32 s of a wait of 60 s. | Measured | The wait is 120 s. |
| `test_secrets_are_private_and_stay_out_of_the_logs` | A running node can remove a file between the listing and `stat`. | Read from the code | It ignores a file that is gone. |
| The mutation `change_an_entry_of_a_page` | The last page that `collect` reads is empty about once in 1,700 records. | Read from the code | It takes the last page with an entry. |

Unchanged: `test_block_interval_is_timer_wait_in_the_report_the_merge_and_the_metrics` failed once, when `bench` was paused for 2.8 s of its 4 s, so that most
payments arrived together. `test_web_page.py` counts the lines of a plot, which an unplanned gap of 2.5 s would split; that was not seen.
