# One caller delayed or failed the reads of other tokens

**Found by** the independent test of the guards at cf09303.

**How it showed.** Unread replies of `/openapi.json` made `/metrics` answer 503. One token's waits for `min_height` delayed every balance read by over 1 s. Its
block reads through `/v1/query` failed other tokens' lookups, and its waiting statements took all 512 permits.

**Cause.** These routes bypassed the shares by token. The gateway also forwarded each wait to the nodes, on the connections that all reads use.

**Fix.** Replies count against their own token, and static ones against none. Waits for a height share one query. Binary queries, block bodies and statements
take a fair slot after their wait and before their read. The routes that a gateway forwards singly have a quota for each token. Some read slots are reserved for tokens that hold none, and a token yields connections at `max_connections`.

**Failed attempt.** The test of the first fix found three faults. Balance reads still forwarded their waits. A follower's wait demoted healthy nodes, so other
reads met a paused one again; a hedge now demotes no node while its height is not final. Without a quorum, two tokens' old retries held every large slot, and
`export --url` failed on the 429; large lookups now have their own slots, the reserve goes to tokens that hold none, and the commands repeat after a 429.

The replies to submissions also shared one quota, so that one token's unread replies gave others a 500 after their payments. Each token now has a share.

**Cost.** One token runs 6 large reads at once instead of 8, and gets 429 beyond 2,048 concurrent status, hold and statement requests.

**Tests.** `guards/balance_waits_block_other_tokens`, `guards/follower_makes_reads_wait_for_paused_verifier`, `record/old_retries_fail_url_export`,
`guards/anonymous_replies_exhaust_quota`, `guards/monitor_token_blocks_balance_reads`, `guards/binary_query_starves_other_tokens`,
`guards/statement_slots_not_shared`, and those in `api/src/server/connections.rs` and `api/src/scheduling/fair_semaphore.rs`.
