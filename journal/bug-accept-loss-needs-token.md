# `accept-loss` led every operator to `--force`

**Found by:** an independent test of the operator's tools, after the first fixes.

**Symptom:** On a machine that was set up by the operations guide, the command failed for lack of `client/token`, and its error offered `--force`.
The same test found that the guide's audit of a backup always fails for a node that has pruned.

**Cause:** The guide gave a token only to the administrator, and stated no condition for the audit.

**Fix:** The guide issues a `read` token to every node's machine, the error names that token instead of `--force`, and the audit has its condition.
No command audits a pruned backup's retained blocks alone; `backup` and `restore` verify what they copy.

**Test:** `tests/test_accept_loss.py`.
