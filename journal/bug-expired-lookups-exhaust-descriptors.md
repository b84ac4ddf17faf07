# Concurrent lookups of expired ids exhausted a package's descriptors

**Found by** the independent test of the last fixes at f0d8f144. It also occurs at fa96976b.

**Symptom.** After 2 s without a call, 2,000 concurrent lookups of expired ids opened a connection each, and the application could open no file. The answers were right.

**Cause.** An absence counts only after a [check for a restore](bug-package-check-for-restores.md), and each lookup made its own. Only the optional check for other outcomes was shared.

**Fix.** One such check runs at a time. A lookup uses another's if that began after its own absence arrived, had the same `min_height`, and succeeded.

**Cost.** A lookup may wait for a check that began too early, and then for one more.

**Test.** `tests/cases/connectors/expired_lookups_exhaust_descriptors.py`.
