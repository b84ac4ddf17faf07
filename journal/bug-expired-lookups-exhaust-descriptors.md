# Concurrent lookups of expired ids exhausted a package's descriptors

**Found by** the independent test of the last fixes at f0d8f144. It also occurs at fa96976b.

**Symptom.** After 2 s without a call, 2,000 concurrent lookups of expired ids opened a connection each, and the application could open no file. The answers were right.

**Cause.** An absence counts only after a [check for a restore](bug-package-check-for-restores.md), and each lookup made its own. Only the optional check for other outcomes was shared.

**Fix.** One such check runs at a time for each `min_height`. A lookup uses another's if that began after its own absence arrived, had the same `min_height`, and succeeded.

**Failed attempt.** With one lock for all, lookups with different values of `min_height` ran their checks in series. The independent test of this fix saw 55 of 250 end as `pending` at a round trip of 40 ms.

The map of these checks first had a lock of `parking_lot`, which [the packages avoid](client-bindings.md) because of `fork`. The independent test of the clients at 766eaa6f
noticed it in the code, and it is now a standard mutex. No test reproduces that hang.

**Cost.** A lookup may wait for a check that began too early, and then for one more.

**Test.** `tests/cases/connectors/expired_lookups_exhaust_descriptors.py`, and `mixed_min_heights_serialize_expired_lookups.py` beside it, which needs idle cores.
