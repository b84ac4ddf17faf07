# Overdue reports fill the sequencers' links

**Found by** the independent test under stress at cf09303.

**How it showed.** With 31 verifiers and sequencer links of 100 Mbit/s, one burst stopped the log. Each sequencer sent 600 MB of reports.

**Cause.** A report is a whole envelope for each verifier, repeated at a fixed 40 MB/s. Blocks queued behind reports, so the envelope stayed overdue.

**Fix.** Verifiers acknowledge a large report with `Pong`, which a sequencer of 0.2.0 ignores. The next report waits for eight times the transit to a majority of the stake, and
at most for the time at 250 kB/s. Fast links and small envelopes keep their timing.

**Rejected.** Repeats by hash leave a full copy of each newly oldest envelope, which is ten times the traffic of its block. A lower fixed rate would end the
starvation of a sequencer between two large reports, and so break the 5 s bound on fast links too.

**Cost.** While most verifiers run 0.2.0, large reports leave at 250 kB/s.

**What remains.** An independent test of this fix let 45% of the stake receive at 10 Mbit/s, and a burst stopped the log for over 100 s. The fast majority acknowledges at once, so reports
to the verifiers that the quorum needs are not paced. Pacing each verifier by itself has not been tried. `tests/cases/stress/burst_stops_log_with_slow_minority.py` is expected to fail.

**Tests.** `reports_to_many_verifiers_do_not_fill_the_links_of_the_sequencers` and `tests/cases/stress/reports_saturate_sequencer_links.py`.
