# Races in the tests of nodes and clusters

The files `tests/test_[a-o]*.py` were read for steps that a stall of 1 to 3 s breaks, and run at 766eaa6f on 8 saturated cores.

| Test | Race | Evidence | Change |
| --- | --- | --- | --- |
| `test_flooding_members_*` | Empty frames exceed a budget only above 550 kB/s on a link. A flooder with 11 peers and less than a core stays below that. | It took 58 s of 120, and over 30 s in 3 of 3 further runs, at 100 to 280 kB/s. | `test_flood_of_empty_frames_is_throttled` requires the throttling with 2 peers: 1.4 to 3.3 s, also on one shared core. The large cluster keeps the flood and its other checks, and requires the throttling with idle cores. |
| `test_lying_origin_*[flood_batches]` | The liar forges once in 7 s, and must reach every honest leader. With a rotation of about 7 s it keeps reaching the same one. | It took 69 s of 120. | The load and its checks repeat for up to 450 s. |
| `test_verifier_killed_in_each_phase_finishes_later` | A download can take 0.3 s. After a late kill the node has its state, and never logs the next phase. | Forced | A node that has finished a phase early is wiped, and killed in that phase. |
| `test_disk_errors_stop_only_their_nodes` | Another thread can log after the exit's `error:` line, which the test took for the last. | Seen, with a line that happened to match | It checks the `error:` line. |
| `test_history.py`, `test_history_gate.py`, `test_last_copies.py`, `test_observer_replacement.py` | The setup's operation expires if the log stalls for the id window of 2 s. | Forced in two files | The setup repeats an expired operation with a new id. |
| `test_censoring_sequencer_delays_transfer_by_one_term` | A sequencer that is listed as slow at its start has no term for 30 s, and so censors nothing. | Read | The payments continue until it has censored one. |

Two runs of all these files but `test_install.py` had no failure. In the second, random processes were paused about 460 times for 1 to 2 s.

The handover test with 31 verifiers is unchanged, and still needs the single signer's block within the successor's 200 ms. Eight further handovers passed at a load average of 230.
