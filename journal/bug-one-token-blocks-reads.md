# One caller delayed or failed the reads of other tokens

**Found by** the independent test of the guards at cf09303.

**How it showed.** Unread replies of `/openapi.json` made `/metrics` answer 503. One token's waits for `min_height` delayed every balance read by over 1 s. Its
block reads through `/v1/query` failed other tokens' lookups, and its waiting statements took all 512 permits.

**Cause.** These routes bypassed the shares by token. The gateway also forwarded each wait to the nodes, on the connections that all reads use.

**Fix.** Replies count against their own token, and static ones against none. Waits for a height share one query. Binary queries, block bodies and statements
take a fair slot after their wait and before their read. The routes that a gateway forwards singly have a quota for each token. A token leaves an eighth of the
read slots to others, and yields connections at `max_connections`.

**Cost.** One token runs 7 large reads at once instead of 8, and gets 429 beyond 2,048 concurrent status, hold and statement requests.

**Tests.** `guards/anonymous_replies_exhaust_quota`, `guards/monitor_token_blocks_balance_reads`, `guards/binary_query_starves_other_tokens`,
`guards/statement_slots_not_shared`, and those in `api/src/server/connections.rs` and `api/src/scheduling/fair_semaphore.rs`.
