# A package's retry or lookup of ids from many blocks stayed `pending`

**Found by** the third independent test of the clients, without any fault.

**How it showed.** Resending 3,000 payments that were in different blocks, or looking up 1,024 with long proofs, failed with "length limit exceeded" on every attempt.

**Cause.** Each block's proof can repeat 256 headers. Servers did not limit the reply, and the client dropped one above 32 MiB and repeated the same request.

**Fix.** A gateway's reply to a submission holds at most about 16 MiB of receipts, and the client repeats only the rest. A lookup whose reply is too large is split, whichever server sent it.

**Cost.** Such a submission takes several rounds, each of which looks the remaining ids up again.

**Test.** `tests/cases/clients/*_of_many_blocks_stays_pending.py`, `crates/gateway/src/submit/binary.rs`, `test_lookup_whose_reply_is_too_large_is_split` in `clients/tests/test_python_lookups.py`.
