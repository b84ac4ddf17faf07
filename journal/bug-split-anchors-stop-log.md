# Two anchors that differ stop the log

**Found by** reading (K43), and on real processes by the independent test under stress at cf09303.

**How it showed.** Of four verifiers, one had lost 15 s of its boot clock, and two had rebooted an hour slow. No payment committed.

**Cause.** The two anchors bound the median, so neither stepped, and the slow wall clocks denied the quorum for a forward step.

**Fix.** A verifier without an anchor whose clock is before both times counts towards that quorum, if a blocking set has the later time. The step budget still applies.
Where no wall clock has the later time, or it is beyond that budget, sequencers step back to the time with which the rebooted verifiers vote.
That is the report's suggestion. Alone, it would have left ids of the true time waiting for 10 s. Seed 13074642 showed that the first rule alone leaves blocks waiting for 1.8 s each.

**Tests.** `paused_verifier_rejoins_the_later_anchor_while_half_of_the_stake_has_rebooted_with_slow_clocks`,
`sequencer_takes_the_time_with_which_a_quorum_votes_while_two_anchors_differ` and `tests/cases/stress/k43_split_anchors_delay_blocks.py`.
