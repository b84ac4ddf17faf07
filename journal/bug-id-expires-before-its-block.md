# An id that expires on its way leaves its neighbors `linked_failed` (open)

**Found by** a review of the fix for keyed groups with an expired id.

**How it shows.** A keyed group is sent with current ids, and one expires before its block. The request pays under new ids and is answered rightly, but a lookup of
another of the caller's ids says `rejected`.

**Cause.** The ledger gives every admitted id of a failed group an outcome.

**Why it is open.** A client cannot withdraw an envelope, so no margin closes the interval. Never sending the caller's ids would make them look up as `expired`, which
denies as much. The ledger would have to leave those ids unused, but it remembers an id before it executes the group. Callers take each id from the result.

**Test.** `tests/cases/clients/id_expires_before_its_block.py`, which is expected to fail.
