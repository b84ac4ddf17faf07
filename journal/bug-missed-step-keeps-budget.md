# Verifiers that missed a clock step allowed another

**Found by** the simulator (K23; seeds 18074256, and 27001450 with `--epochs`).

**How it showed.** All wall clocks stepped 20 s forward twice. Two of seven verifiers had rebooted during the first step, one was new, and two lied. The time moved 40 s, against a limit of 30 s.

**Cause.** A node that took its anchor from the others took their steps with it, but kept its own budget.

**Fix.** A reply states the sender's spent budget, with any step that it announces. A node that takes an anchor adopts the lowest spent budget with which the anchor would still have had its support.
That support holds an honest anchor, so liars cannot hide a step. Once a blocking set of honest anchors has answered, they cannot raise the value either. It is adopted once, so old readings cannot stop the refill.
Those were the two objections in [clock.md](clock.md#steps-that-added-up).

**Cost.** A new reply message, from protocol version 3 on. An epoch of version 2 keeps the old behavior. If a liar is needed to support a rebooted verifier's anchor, it can spend that verifier's budget,
which refills within 50 minutes. A right step is then only slewed to. The independent test of this fix showed that with one honest reply 1 s late.
It has a test that is expected to fail, as has version 2. Adopting the budget again when later replies arrive would fix it, and was not tried. A cold start can still set any time.

**Tests.** In `crates/clock/tests/cluster.rs`: `quorum_of_liars_and_verifiers_that_rebooted_during_a_step_cannot_add_another`, `liars_cannot_hide_a_step_from_verifiers_that_missed_it`
and `liars_cannot_spend_the_step_budget_of_a_rebooted_verifier`.
