# A change of key replaced a symbolic link

**Found by** the independent test of the operator's tools at cf09303.

**Symptom.** `node.key` became a regular file, and the new key lay outside the volume for secrets.

**Cause.** `next.key` was renamed over the link.

**Fix.** The new key is written to the link's target, and the retired key stays beside that target.

**Limit.** If the volume is read-only, the link is still replaced, with a warning. Failing there, as a first version did, blocked every later change.

**Tests.** `tests/cases/operator/rekey_replaces_symbolic_link.py`.
