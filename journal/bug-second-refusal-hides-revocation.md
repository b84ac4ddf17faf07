# A just-revoked signer's envelope stayed `pending` instead of getting 403

**Found by** the independent test of the core at fa96976b, once, and then by a failure of `guards/gateway_abort_keyed_attachment` at f0d8f144.

**Cause,** from the code and a mock. The client reads the signer table only if a sequencer claims the revocation, and it kept that claim only from an envelope's first refusal.
A sequencer that lags refuses a new signer as unknown, so the later claims were ignored until the timeout.

**Fix.** The envelope keeps the claim of any refusal, and its next lookup checks it. No cost.

**Test.** `revocation_is_proven_also_after_another_refusal` in `crates/client/tests/mock_cluster/exactly_once.rs`. An independent test cut one sequencer's peer links on real processes: fa96976b stayed `pending` in 4 of 10 rounds, and the fix gave 403 in 15 of 15.
