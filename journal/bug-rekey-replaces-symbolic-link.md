# A change of key replaced a symbolic link

**Found by** the independent test of the operator's tools at cf09303.

**Symptom.** `node.key` became a regular file, and the new key lay outside the volume for secrets.

**Cause.** `next.key` was renamed over the link.

**Fix.** The new key is written to the link's target, and the retired key stays beside that target.

**Cost.** If the volume is read-only, the node logs a warning and keeps using `next.key` until the operator installs it.

**Tests.** `tests/cases/operator/rekey_replaces_symbolic_link.py`.
