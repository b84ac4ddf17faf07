# The last keeper left on a statement that omitted its blocks

**Found by** CI, where the case `only_keeper_leaves_before_pruning` failed now and then.

**Symptom.** The only node without `retention` was removed without `accept-loss`, and payments became `unknown`.

**Cause.** A removal protected only the heights that the leaving node had stated. A statement counts for 6 s, and one from before the first block names
none. The same let a node leave whose segments were unreadable or unconfirmed for the moment. A node of 0.2.0, which states no retention, counted as keeping nothing
longer than the others, and an earlier accepted loss counted as consent to the removal of a keeper that was silent or had an archive.

**Fix.** A removal also protects the heights above the statement, and those that the node states as unreadable or unconfirmed. An unstated retention counts as the longest.
Assuming instead that a node holds all that it should made a node whose archive began late irremovable (case `late_archive_prevents_removal`).

**Cost.** A node of 0.2.0 with `retention` must be upgraded before its removal, unless others keep its blocks for ever.

**Tests.** The case, and the unit tests in `crates/catchup/src/readiness.rs`.
