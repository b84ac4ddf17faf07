# A node that cannot seal keeps growing

**Open.** **Found by** a run on real processes, in which such a node grew by 3 MB/s at 90,000 transfers/s.

**Measured** with an immutable segment directory on one of two verifiers: 954 MB against 536 MB after 200 s and 18 million transfers. Its status shows the problem `maintenance`.

**Cause.** The blocks that wait to be sealed take at most 128 MiB. The rest, about 16 bytes for each transfer, is the ledger's ids: it releases one only when a segment's index holds it, because a lookup
would otherwise sign its absence. The journal grows on the disk too, so the fault needs an operator in any case.

**Fix left to try.** Release the ids after a limit, and let lookups scan the unsealed blocks, as they do after a restart. Each lookup then takes time in proportion to the unsealed log.

**Test.** `ids_past_their_window_are_released_while_nothing_is_sealed` in `crates/catchup/tests/catch_up/lookups.rs` is expected to fail.
