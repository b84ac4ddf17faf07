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

No iterator can fix that. It sees the same calls whether the exception came before or after the caller's assignment, and `next` of the built-in
`itertools.count` lost 999 values in 1,000 interruptions. A `for` statement runs no handler between the iterator and its assignment.
`tests/cases/clients/signal_after_next_skips_entry.py` is expected to fail.
