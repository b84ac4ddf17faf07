# A lying sequencer dated a late payment early

**Found by** reading (K65).

**How it showed.** The log stopped for 50 s. A payment whose id was from before the stop was sent afterwards, and a liar led first. It stamped the block just after
the parent, so the payment lay before a cut-off that preceded its sending, by up to 65 s.

**Cause.** Only the id and the parent bound a block's timestamp from below, and both were old.

**Fix.** A submitter sends a call that has an id older than `max_clock_skew` only once it has verified a final header of at most `id_window_before` before the call.
Every later block is newer than that header, whoever lies. Until then the call is looked up, so a retry still gets its receipt from a stopped log, and each lookup also reads the latest header.
The whole call waits, so that it keeps its order. No format or protocol changes.

**Cost.** A submitter that has verified no header for 5 s adds one lookup, one read and 10 ms to such a call. After a stop of over 5 s the call waits for the first new block, and for its next lookup,
at most 1 s later. The 5 s bound starts only then. Ids of the current time cost nothing.

**Not covered.** A submitter of release 0.2.0, or a signer that speaks the client port's protocol without one. A test in `clocks.rs` shows that, and is expected to fail. A gateway holds signed envelopes back like its own.

**Fixes that were not chosen.**

- Verifiers refuse a stale block unless one of them attested it in an earlier view. One faulty verifier defeats that: a block that an honest sequencer cut before the stop, and that verifier V alone signed,
  looks like one that a liar and V made afterwards. A plain age limit replaced a signed block: see [clock.md](clock.md#block-time).
- An envelope states when it was signed. That changes its format, every signer and the ledger's rules.

**Tests.** `lying_sequencer_cannot_date_a_payment_with_an_old_id_back_into_a_stall`, now through the production submitter, and `crates/client/tests/mock_cluster/stalled_log.rs`.
