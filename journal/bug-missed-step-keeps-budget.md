# Verifiers that missed a clock step allowed another

**Found by** the simulator (K23; seeds 18074256, and 27001450 with `--epochs`).

**How it showed.** All wall clocks stepped 20 s forward twice. Two of seven verifiers had rebooted during the first step, one was new, and two lied. The time moved 40 s, against a limit of 30 s.

**Cause.** A node that took its anchor from the others took their steps with it, but kept its own budget.

**Fix.** A reply states the sender's spent budget, with any step that it announces. A node that takes an anchor adopts the lowest spent budget with which the anchor would still have had its support.
That support holds an honest anchor, so liars cannot hide a step. Once a blocking set of honest anchors has answered, they cannot raise the value either. Later replies can only lower it, so old readings cannot stop the refill.
Those were the two objections in [clock.md](clock.md#steps-that-added-up).

**Cost.** A new reply message, from protocol version 3 on. An epoch of version 2 keeps the old behavior. It has a test that is expected to fail. A cold start can still set any time.

**A regression,** found by the independent test of this fix. A liar whose stake a rebooted verifier needed for its anchor, because one honest reply was 1 s late, spent that verifier's budget.
A right step was then only slewed to. The verifier now takes the adopted part back once the agreeing anchors of a blocking set state less. It never takes back a step that it has followed itself,
because one honest verifier that was not charged, as after a long pause, would then let liars refill every budget.

**What remains.** If the process restarts before the late reply, the liar's value stays, because `clock.toml` holds one number. It also stays while the honest verifiers that adopted nothing are no blocking set,
since the liar then looks like the honest witness of a step. The budget refills within 50 minutes.

**Tests.** In `crates/clock/tests/cluster.rs`: `quorum_of_liars_and_verifiers_that_rebooted_during_a_step_cannot_add_another`, `liars_cannot_hide_a_step_from_verifiers_that_missed_it`,
`liar_cannot_spend_the_step_budget_of_a_verifier_that_reboots_while_another_is_late` and `correction_of_an_adopted_budget_keeps_the_steps_that_the_verifier_has_followed`.
