# One token's large requests starved another token's payments

**Found by** the independent stress test at cf09303.

**How it showed.** Beside 28 requests of 8,192 transfers, 13,709 of another token's 15,000 single transfers took over 5 s.

**Cause.** The gateway's backlog gave each token one request a turn: 2,048 operations against one. Relayed envelopes were queued by the origin that their signer
chose.

**Fix.** Start-time fair queuing by weight, keyed by the authenticated token. A token keeps its debt while its queue is empty, so sending one large request at a
time gains nothing.

Beside the same load on a busy machine, all 15,000 then committed, in at most 1.24 and 0.84 s in two runs.

**Cost.** Each turn scans the waiting tokens. The rest of a split request still waits for its first sequencer, and holds the others back for up to 500 ms.

**Tests.** `stress/small_token_starves_behind_bulk_token`, and those in `client/src/submitter/backlog.rs`. The wait is an expected failure in
`client/tests/mock_cluster/split_requests.rs`.
