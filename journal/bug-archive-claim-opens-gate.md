# One node's unchecked archive opened the observers' gate

Found by the independent test of storage at cf09303. Its files had been deleted, both observers were wiped by the procedure,
and all nodes stayed `history_safe`.

**Cause.** The claim came from one listing at the start, and any single claim sufficed.

**Fix.** Another node's archive opens no gate. A node lists and scrubs its archive continually, and states only what is
readable.

**Cost.** A wiped observer backfills before it is `ready`, unless two other observers hold the log. The archive is read at 1
MiB/s.

**Tests.** `tests/cases/storage/archive_claim_opens_history_gate.py`,
`crates/storage/tests/storage/retention/last_copies.rs`.
