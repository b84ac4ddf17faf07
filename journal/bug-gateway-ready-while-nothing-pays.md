# A gateway stayed ready while none of its payments committed

**Found by** the independent stress test at cf09303.

**How it showed.** The only sequencer that the gateway reached was paused or cut off from its peers. 15 of 15 probes got 200, and 0 of 134 payments committed.

**Cause.** Readiness believed the sequencer's last claim to accept envelopes, and took finality from any node.

**Fix.** Within 3 s, the gateway must have verified a receipt, or an accepting sequencer must have answered at the latest final height.

**Failed attempt.** The test of that fix cut the sequencer off from all peers but one verifier. It followed the log, and paid nothing. A sequencer now also
stops counting when it has left an envelope unanswered for 5 s while the log advances. That ends 60 s after the last one, because a load balancer sends no more.
Counting any answer as progress failed too, so a receipt that takes over 5 s does not count.

**Cost.** An idle gateway asks each accepting sequencer five times a second. It notices a half-connected sequencer only after a payment has waited for 8 s, and
does not notice one that refuses every envelope: a gateway cannot check a refusal such as `Quarantined`, and counting honest ones would let one token make it unready.

**Tests.** `stress/gateway_ready_while_nothing_pays`, `stress/gateway_ready_with_half_connected_sequencer`, `tests/test_gateway_readiness.py`. The refusals are an expected failure in
`crates/cli/tests/faulty_replies/diagnoses.rs`.
