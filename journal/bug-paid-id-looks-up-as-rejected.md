# An id of a paid group looked up as rejected

**Found by** the independent check of the ledger and epochs at 603de24.

**How it showed.** A keyed group with a stale and a current id committed under new ids, and its current id was `linked_failed`.

**Cause.** The group was sent as it was, which used up the current id.

**Fix.** The stale ids are looked up in a group that is all stale, and only they are replaced. The current id commits. An id that expires between this
decision and its block can still leave its neighbors `linked_failed`; the answer to the request is right in that case too.

**Test.** `tests/cases/clients/k13_paid_id_looks_up_as_rejected.py`.
