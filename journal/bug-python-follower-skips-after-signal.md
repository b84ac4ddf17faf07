# A signal made the Python follower skip an entry

**Found by:** the independent test of the clients at cf09303.

**Symptom:** 40 interruptions skipped 30 entries.

**Cause:** An exception while a row was decoded consumed that row.

**Fix:** A flag stays set if taking an entry is interrupted, and the next call fetches again from the cursor. An exception handler
could itself be interrupted.

**Test:** `tests/cases/clients/signal_makes_follower_skip_entries.py`.

**Found by an independent test of the first fix:** 4 of 104 interruptions still lost an entry, probably because CPython runs the
handler in the caller after `next` has returned. The library cannot see that exception; such a caller must resume from its stored
cursor.
