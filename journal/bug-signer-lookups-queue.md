# Reads of the signer table queued without a timeout

**Found by** the independent test of the clients at cf09303.

**How it showed.** Without a quorum, concurrent envelopes of a new signer were answered after 5.5, 11, 16.5, 22 and 27.5 s.

**Cause.** Each request read the table under one mutex, and shared no failure with those that waited.

**Fix.** Concurrent requests share one read and its result.

**Test.** `tests/cases/clients/signer_lookups_queue_without_timeout.py`.
