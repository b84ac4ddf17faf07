# A node's `/v1/reports` ignored `min_height`

**Found by** the second independent test of the gateway. 0.2.0 has it too.

**How it showed.** `?min_height=1000000` got 200 at height 2.

**Cause.** A node answers that query before its wait, so that an unready node can report. The route of the status waited by itself, and this one did not.

**Fix.** Both routes share the wait. Without the parameter, neither waits.

**Test.** `tests/cases/guards/node_reports_ignore_min_height.py`.
