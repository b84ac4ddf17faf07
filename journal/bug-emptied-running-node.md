# An emptied running node stayed ready and history_safe

Found by the independent test of other projects' bug reports at cf09303. It went on voting into an unlinked journal.

**Cause.** Holdings came from memory, and a sync of an unlinked file succeeds.

**Fix.** The node checks its manifest and directories four times a second, and stops if they are gone or replaced.
Maintenance lists the segments every second, and treats a missing file as damage.

**Cost.** One thread, and a few system calls a second.

**Tests.** `tests/cases/reports/deleted_data_directory_stays_history_safe.py`,
`crates/storage/tests/storage/retention/last_copies.rs`.
