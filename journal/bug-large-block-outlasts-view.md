# One large request stops the log on slow links

**Found by** the independent test of the fixes for slow links: with sequencer links of 6 Mbit/s, one request of 8,192 transfers stopped seven verifiers for a minute.

**Cause.** Its block arrived after its view, so nobody attested it. Each leader built another one, which queued behind the copies of its last.

**Fix.** A sequencer proposes its own large block again, by hash, if nothing has replaced it by its next term. The verifiers have it by then, so a view of the usual length suffices.
A node also waits for shards twice as long as recent ones took, before it asks for the whole payload.

**Rejected.** Longer views. A verifier cannot tell a slow link from a leader that trickles bytes, so each liar would get them too.

**Cost.** Such a block waits for a cycle of failed views: 4 s in one real run, and 2 to 20 s in 16 simulated ones at 2 and 4 Mbit/s.

**Tests.** `largest_envelope_commits_although_every_sequencer_has_a_slow_link`, `slow_shards_of_one_payload_postpone_the_repair_of_the_next`, and the case `stress/one_large_request_stops_slow_links`.
