# A stalled archive silently stopped all maintenance

Found by the independent test of storage at cf09303. Nothing was sealed, and no problem was reported.

**Cause.** One thread ran every task, and blocked in a write.

**Fix.** The archive's file operations run on their own thread. A caller waits 20 s, and later ones fail at once until that
call returns. The tasks keep their one lock, so the simulator runs the same code.

**Cost.** One thread, one copy of each buffer, and a delay of 20 s when a stall begins.

**Tests.** `tests/cases/storage/stalled_archive_stops_sealing.py`.
