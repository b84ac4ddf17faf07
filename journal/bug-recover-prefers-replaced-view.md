# `recover` preferred a shorter replaced log of a later view

**Found by** the independent test of the operator's tools at ba072926, by reading the code.

**Symptom.** With such a stopped node's disk on the machine, `recover` chose its certificate, refused because the current log was longer, and advised giving up the current log.

**Cause.** It told two logs apart only by heights and timestamps, and ranks certificates by view.

**Fix.** An older head whose certificate has a later view is of another log too. The refusal names that node.

**Test.** `replaced_log_of_a_later_view_does_not_replace_the_current_one` in `crates/cli/tests/recover.rs`.
