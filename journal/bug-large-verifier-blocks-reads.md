# One crashed verifier with a large stake stops every default read

**Found by** the independent record of clients at cf09303.

**How it showed.** With stakes 3, 1, 1, 1, 1, 1, 1, 1 and the first verifier killed, payments committed, but every fresh read got 503.

**Cause.** A round replaced a failed verifier by one other, whatever its stake, and ended without a quorum before its hedge.

**Fix.** It asks others until they hold the failed verifier's stake.

**Cost.** More queries after a failure, and none otherwise.

**Test.** `tests/cases/record/crashed_large_verifier_blocks_reads.py`.
