# One server decided a package's fresh read

**Found by** a reading of the code (K18, K31), and reproduced by the independent test of the clients at cf09303.

**How it showed.** A proxy repeated an old reply, and a default read returned the balance from before another client's receipt. A proxy that withheld the epoch proofs made `renew_receipt` return a receipt of retired keys.

**Cause.** The server ran the freshness round, and nothing proved that. Tools with `--url` believed it too.

**Fix.** The verifiers sign their commit height with the caller's nonce, and the answer must reach the quorum's height in the quorum's epoch. A server hashes the nonces of concurrent callers into one challenge, so the verifiers' work does not grow with the callers. A renewal first reads a fresh head. An idle follower that sees a later head asks for its block again.

**Options.** A limit on the header's age depends on clocks and leaves seconds of staleness. Comparing servers fails with one gateway.

**Cost.** One more request and a quorum's signatures for each batch of fresh reads of a package. Two new queries and two new peer messages.

**Failed attempt.** Requiring the proof at once stopped reads during the upgrade, which replaces packages before nodes. It is now required from protocol version 3, and a quorum must confirm an epoch of version 2.

A signed height alone let a server answer from a longer log that a restore had replaced, so the verifiers also sign the time of their head. That still admits a replaced log that was dated ahead, and any replaced log until a verifier has the first new block.

**Test.** `tests/cases/clients/k18_stale_default_read.py` and `k31_receipt_returned_unrenewed.py`. `crates/types/src/freshness_proof.rs`.
