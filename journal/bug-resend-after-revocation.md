# A gateway resent an envelope after its token's revocation

**Found by** reading the fix for waiting envelopes of revoked tokens.

**How it showed.** In the mock cluster, an operation that a silent sequencer held was copied to the others after the revocation, until its timeout.

**Cause.** A revocation emptied only the backlog, not the envelopes that were already routed.

**Fix.** Those envelopes return to the backlog, which drops the revoked token's operations and signs the others again.

**Cost.** A revoked token's request in flight is `pending` at once. A sequencer that already holds the envelope can still include it.

**Test.** `envelope_is_not_resent_with_the_operations_of_a_revoked_origin` in `crates/client/tests/mock_cluster/failover.rs`.
