# An id stayed `unauthorized` after the permission was restored

**Found by** the tester of [the fix for keys](bug-permission-loss-binds-key.md).

**How it showed.** A transfer without a key, within 500 ms after the gateway lost `transfer`, was `rejected` for good, where 503 or `pending` is promised.

**Cause.** The gateway polls its permissions, and an id keeps its first outcome.

**Fix.** From protocol version 3 on, sequencers treat such an envelope like a revoked signer's: the builder omits it, no verifier counts it as overdue, and the origin
refuses it. The refusal flags the affected groups, so that the submitter signs the others again. Operations without an origin are their signer's own, and are still rejected.

**Cost.** A new refusal on the client port. Such a request waits for up to 10 s. A lying sequencer can still include it, and the rejection is then true.
`block_with_a_group_that_honest_builders_withhold_is_refused` is expected to fail. Refusing such a block would be a new rule for votes.

**Corrections,** after the fix's tester. Keyed groups were exempt, so their ids looked up as `rejected` although the request paid later. And an envelope with a resent
operation was never split, so other tokens' payments waited in it.

**Rejected.** A fresh read before each payment adds a quorum round, and misses those in flight. A ledger result that leaves the id unused needs a new result code, which
released packages cannot decode, and would let anybody replay the envelope into every block.

**Test.** `tests/cases/guards/permission_loss_rejects_unkeyed_id.py`, `crates/replica/src/admission.rs`, `crates/client/tests/mock_cluster/failover.rs`.
