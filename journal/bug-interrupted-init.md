# A failed `init` could not be repeated

**Found by** the independent test of the operator's tools at cf09303.

**Symptom.** The second attempt said that a node was initialized before, although no genesis existed.

**Cause.** The first attempt left the markers and first disks of the earlier nodes.

**Fix.** Without a genesis, `init` replaces a first disk that no node has opened, and its marker.

**Tests.** `tests/cases/operator/interrupted_init_cannot_repeat.py`.
