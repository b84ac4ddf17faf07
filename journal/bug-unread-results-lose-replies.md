# A token with unread replies got 500 for a submitted request

**Found by** the list of promises, as a limit that contradicts "an answer, a 429 or a 503".

**Cause.** The quota for unread replies was charged after the submission, and a reply that did not fit was dropped.

**First fix.** A token with 256 MiB of unread results gets 429 before anything is submitted. Requests in flight could still exceed the other 256 MiB, and a fourth
token got 500 before it reached the 429.

**Rejected.** Reserving the reply's upper bound at admission: each of 8,192 conflicts can add a receipt with 256 headers, so that bound exceeds the whole quota.
Holding a reply back until it fits would deadlock a client that reads its connections in order.

**Fix.** A reply beyond the quota keeps the request's share of the operations in flight, which already bounded the memory of its outcomes. Its JSON, which repeats each
proof, is encoded in parts of 16 KiB as the client reads. A retry of old ids has submitted nothing, and gets 503.

**Cost.** Such a reply is encoded twice, the second time at low priority, and has chunked encoding.

**Tests.** `tests/test_unread_replies.py`, which got the 500 from fa96976b and also fails without the 429, and `crates/api/src/reply_budget.rs`.
