# A token with unread replies kept submitting, and got 500

**Found by** the list of promises, as a limit that contradicts "an answer, a 429 or a 503".

**Cause.** The quota for unread replies was checked only after the submission.

**Fix.** A token with 256 MiB of unread results gets 429 before anything is submitted.

**What remains.** Requests that are already in flight can exceed the other 256 MiB. A reply's size is unknown in advance, since each conflict adds a receipt. Holding replies back instead would
deadlock a client that reads its connections in order.

**Test.** `crates/api/src/reply_budget.rs`, where the remainder is expected to fail.
