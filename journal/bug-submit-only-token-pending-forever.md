# A token without `read` never learned that an id had expired

**Found by** the independent test of the clients at cf09303.

**How it showed.** After an outage of a minute, each retry was `PENDING`, and a keyed payment was never made.

**Cause.** Absence statements count only with a confirmation of the epoch, and that query required `read`.

**Fix.** Any token may run it, as on the client port.

**Test.** `tests/cases/clients/submit_only_token_pending_forever.py`.
