# A missing archive directory was taken for damage to the log

Found by the independent test of storage at cf09303. An intact segment was rewritten every second, with no problem in the
status.

**Cause.** Any `ENOENT` during the copy was attributed to the source.

**Fix.** An error whose path is in the archive fails the pruning task, which reports it.

**Cost.** None.

**Tests.** `tests/cases/storage/missing_archive_reported_as_damage.py`.
