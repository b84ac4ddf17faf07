# Two anchors that differ stop the log

**Found by** reading (K43), and on real processes by the independent test under stress at cf09303.

**How it showed.** Of four verifiers, one had lost 15 s of its boot clock, and two had rebooted an hour slow. No payment committed.

**Cause.** The two anchors bound the median, so neither stepped, and the slow wall clocks denied the quorum for a forward step.

**Fix.** A verifier without an anchor whose clock is before both times counts towards that quorum, if a blocking set has the later time. The step budget still applies.
Stamping blocks with the earlier time, as the report suggested, would have left ids of the true time waiting for 10 s.

**Limit.** After a pause beyond the step limit, the log still waits until the slow clocks are corrected or an operator accepts the step, as `docs/time.md` says.

**Tests.** `paused_verifier_rejoins_the_later_anchor_while_half_of_the_stake_has_rebooted_with_slow_clocks` and `tests/cases/stress/k43_split_anchors_delay_blocks.py`.
