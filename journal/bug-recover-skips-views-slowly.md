# A recovered verifier skips views slowly

**Found by** the independent test of the core at cf09303.

**How it showed.** After `recover` of one of two wiped verifiers, each skipped view took 600 ms instead of 50 ms.

**Cause.** A leader ends its view once no quorum can vote. It counted the other amnesiac, which waits at its history gate and cannot sign a timeout.

**Fix.** After a failed view, such a verifier sends each leader an unsigned `Abstention`. A liar gains nothing by it, since it can already time out.

**Cost.** One new message, which a sequencer of 0.2.0 drops.

**Test.** `tests/cases/core/recover_skips_views_slowly.py`.
