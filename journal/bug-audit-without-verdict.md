# `audit --node --json` printed nothing for a node that lacks a block

**Found by** the test that removes a segment file.

**Cause.** A healthy node lacks blocks while it backfills, so the gap was no proof of an invalid log, and only those had a report.

**Fix.** The report has `"valid": null`, `"status": "incomplete"` and the height. It cannot say `false`, because a node records no heights that it once held.

**Cost.** None.

**Test.** `test_removed_segment_of_a_node_is_reported_as_incomplete` in `tests/test_tools_audit.py`.
