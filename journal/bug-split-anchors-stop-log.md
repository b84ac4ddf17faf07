# Two anchors that differ stop the log

**Found by** reading (K43), and on real processes by the independent test under stress at cf09303.

**How it showed.** Of four verifiers, one had lost 15 s of its boot clock, and two had rebooted an hour slow. No payment committed.

**Cause.** The two anchors bound the median, so neither stepped, and the slow wall clocks denied the quorum for a forward step.

**Fix.** A verifier without an anchor whose clock is before both times counts towards that quorum, if a blocking set has the later time. The step budget still applies.
Where the later anchor is ahead of their wall clocks, sequencers step back to the earlier one, with which the rebooted verifiers vote.
That is the report's suggestion. Alone, it would have left ids of the true time waiting for 10 s. Seed 13074642 showed that the first rule alone leaves blocks waiting for 1.8 s each.

**A regression.** At first sequencers stepped back to any such time. An independent test of this fix rebooted 40% of the stake with clocks 20 s slow while 30% was down, and
payments were dated 20 s early. The step now needs the anchors of a blocking set, and stops at the sequencer's wall clock. With slow clocks the log waits, as `docs/time.md` says.
`sequencer_keeps_its_time_although_verifiers_vote_with_slow_clocks` and `tests/cases/stress/slow_reboot_backdates_blocks.py` show it.

**Tests.** `paused_verifier_rejoins_the_later_anchor_while_half_of_the_stake_has_rebooted_with_slow_clocks`,
`sequencer_takes_the_time_with_which_a_quorum_votes_while_two_anchors_differ` and `tests/cases/stress/k43_split_anchors_delay_blocks.py`.
