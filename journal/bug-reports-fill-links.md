# Overdue reports fill the sequencers' links

**Found by** the independent test under stress at cf09303.

**How it showed.** With 31 verifiers and sequencer links of 100 Mbit/s, one burst stopped the log. Each sequencer sent 600 MB of reports.

**Cause.** A report is a whole envelope for each verifier, repeated at a fixed 40 MB/s. Blocks queued behind reports, so the envelope stayed overdue.

**Fix.** Verifiers acknowledge a large report with `Pong`, which a sequencer of 0.2.0 ignores. Each verifier gets its next report after that, and after seven times the shorter of its last two transit times.
While the reports to a blocking set are late, a leader keeps two unlocked blocks, and proposes inherited large blocks by hash.

**Rejected.** Repeats by hash leave a full copy of each newly oldest envelope, which is ten times the traffic of its block. A lower fixed rate would end the
starvation of a sequencer between two large reports, and so break the 5 s bound on fast links too.

**The first fix** spaced all reports by one transit to a majority of the stake. Independent tests found three faults in it:

| Fault | Now |
| --- | --- |
| With 45% of the stake receiving at 10 Mbit/s, a burst stopped the log for over 100 s, because the fast majority acknowledged at once. | Each verifier has its own pace. |
| A pause of 2 s during a large report silenced the origin for 16 s, and payments took 7 s. | It takes two late acknowledgements in a row, and small reports never wait. |
| Verifiers of 0.2.0 never acknowledge, with the same effect. | Before protocol version 3, a verifier is paced only after its first acknowledgement. |

**Cost.** Before version 3, the reports until then can still fill a slow link. A large report that is lost while the Control connection survives is repeated only after its
transit time on the slowest link: `lost_report_is_repeated_within_five_seconds` is expected to fail.

**Tests.** `reports_to_many_verifiers_do_not_fill_the_links_of_the_sequencers`, `burst_commits_although_verifiers_that_the_quorum_needs_receive_slowly`, the unit test in `overdue/pacing.rs`, and the cases
`stress/reports_saturate_sequencer_links`, `stress/burst_stops_log_with_slow_minority` and `stress/paused_report_silences_origin`.
