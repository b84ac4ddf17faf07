# A read error let the only archive leave

Found by the independent test of the fixes to retention.
An unreadable archive is not stated, so its node seemed to keep nothing. A leaving node with an archive now counts as keeping
every height that it has pruned. If its archive began later, its removal needs `accept-loss` for the earlier heights.

**Test.** `tests/cases/storage/read_outage_lets_only_archive_leave.py`.
