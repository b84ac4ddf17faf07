# A gateway relayed one node's old balance

**Found by** the independent test of the clients at cf09303.

**How it showed.** One faulty observer answered with an old, valid proof, and a fifth of a package's default reads returned the old balance.

**Cause.** The gateway relayed `Accounts` from the first node that answered, and checked the proof but not its height. `BoundaryLink` was relayed unchecked.

**Fix.** Both are reads of the verifying client, which asks the next node after a false reply. An account is omitted only if a blocking set omits it.
An empty reply for blocks and an answer about a signer now state the height at which the nodes were asked.

**Cost.** A query with an unknown account asks a third of the stake.

**Test.** `tests/cases/clients/gateway_relays_stale_balance_of_one_node.py`.
