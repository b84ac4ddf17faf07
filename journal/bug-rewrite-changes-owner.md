# A rewrite by root took a file from its owner

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** A file with mode 0644 became root's, with mode 0600.

**Cause:** The owner was dropped together with the public mode.

**Fix:** The owner is kept where the process may set it.

**Test:** `tests/cases/connectors/rewrite_changes_owner.py`.
