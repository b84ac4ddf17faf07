# A proposal could use up every node id unnoticed

**Found by** the independent test of the operator's tools at cf09303.

**Symptom.** `epoch approve` did not show a `next_node_id` of 65535, after which no node could be added.

**Cause.** The field was bounded only from below.

**Fix.** `epoch propose`, `approve` and `submit` require it to rise by exactly the number of added nodes. The ledger's rule is unchanged, so stored blocks replay as before.

**Tests.** `tests/cases/operator/approve_hides_next_node_id.py`.
