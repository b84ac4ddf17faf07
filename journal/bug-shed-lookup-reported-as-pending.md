# Final ids were `pending`, because a shed query was not repeated

**Found by** batch lookups on a log of 265 million entries at 602a616d: with 1, 2 and 4 callers of 1,000 ids, 20%, 56% and 84% of long-final ids came back
as `pending` with HTTP 200.

**Causes.**
1. A read repeated a failed query only while no node had given a definite answer. A sequencer that has pruned the ids gives one at once, so the holder's
   `Overloaded` was final. Every kind of read had this rule, except that of header paths.
2. A lookup sent 32 queries at once, all to the first node, which has 2 slots and sheds a queue of 250 ms. So one caller caused the overload.
3. The ids of a failed query became `Unconfirmed`, and the lookup succeeded.

**Fix.** Every read repeats a shed query until its timeout. A lookup has at most 4 first queries at each node. It fails, with 429 or 503, if a query does, or
if a blocking set still sheds one. A retry of a payment keeps its partial results, because `pending` there already means "send again".

One verifier, a pruning sequencer and a gateway on 2 loaded cores, 3.2 million entries, and three lookups of 1,000 random ids by each caller. One run each:

| Callers | Before: `pending`; 429 | After: `pending`; 429 |
| --- | --- | --- |
| 1, 2 | 0; 0 | 0; 0 |
| 4 | 16%; 0 | 0; 0 |
| 8 | 35%; 17% | 0; 8% |

**Limit.** If only an observer or less than a third of the stake holds an id, and sheds it for the whole timeout, the id is still `pending`, with
`unavailable` and `detail`. Failing the lookup then would let one faulty node deny every batch that contains a pruned id.

**Rejected.** One queue for each node in the gateway, across lookups. A silent node would block it, and it would bypass the tokens' shares.

**Tests.** `crates/client/tests/mock_cluster/shed_queries.rs`.
