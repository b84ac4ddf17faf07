# A lying sequencer can date a late payment early

**Open.** **Found by** reading (K65).

**How it shows.** The log stops for 50 s. A payment whose id is from before the stop is sent afterwards, and a liar leads first. It stamps the block just after
the parent, so the payment lies before a cut-off that preceded its sending. Its date is still at most 5 s before its id's time, and no resolved cut-off changes.
Without a stop, verifiers give the honest sequencer its turn once the log's time is 4 s old.

**Why verifiers cannot refuse it.** Take a run in which an honest sequencer cuts that block before the stop, verifier V alone signs it, and the successor carries it over,
as it must. In a second run, the sequencer of that view and V are faulty, and make the same block and the same report after the stop. Every other node receives the
same messages in both, provided that the envelope could have existed before the stop. So the block is attested in both. An age limit was tried, and replaced a signed block: see [clock.md](clock.md#block-time).

That argument needs a faulty verifier. The test has only faulty sequencers, so it is no proof that the test cannot pass.

**Fixes that are left.** None has been tried. A second reader named the first two.

- The submitter holds back an envelope with ids over about 4 s old until it has verified a final header under 4 s old. Timestamps only grow, and no format changes. It costs old ids a block after a stall, within the 5 s bound.
- Verifiers refuse a stale block unless some verifier attested it in an earlier view. That stops sequencers that act alone.
- An envelope states when it was signed, and cannot enter a block that is over 5 s older. That changes its format, every signer and the ledger's rules.

**Test**, expected to fail: `lying_sequencer_cannot_date_a_payment_with_an_old_id_back_into_a_stall`.
