# A retry of old ids took up to 27 s, and hid a known outcome

**Found by** the independent check of the clients' record at cf09303.

**How it showed.** With a frozen verifier or without a quorum, a request whose ids span minutes was answered after 20 to 27 s. A committed payment beside them
was `pending`.

**Cause.** A lookup ran one survey and one freshness round for each 8 s of id times, in sequence. A survey also waited for a silent node that was known to lack
the ids.

**Fix.** Surveys run concurrently, share one round, and end when no node can hold their ids. One deadline covers a request's checks, lookups and submission, and
a binary reply's proofs get one more second. Ids that a quorum decides are looked up before any wait for a silent node.

**Cost.** A lookup sends up to 32 queries at once.

**Tests.** `record/silent_verifier_stalls_old_retries`, `record/old_retry_without_quorum_hangs`, `record/freeze_without_quorum_outlasts_deadline` (a later
find: the check of permissions added 2 s), `guards/unknown_signer_outlasts_deadline` (another: two reads of the signer table),
 `client/tests/mock_cluster/silent_nodes.rs`.
