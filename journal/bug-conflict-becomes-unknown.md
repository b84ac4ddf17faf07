# A keyed conflict became `unknown` after the key period

**Found by** `clients/tests/test_retry_table.py`.

**How it showed.** A keyed group with one id of another request was `conflict`, and its repeat after 49 hours was `id_too_old`.

**Cause.** A group that the log holds with other neighbors may be the request's own, with some ids replaced, so it is `unknown` once its key may be due.
That rule also applied to an id that is logged with other content, which no replacement can cause.

**Fix.** Such an id stays a conflict.

**Test.** `clients/tests/test_retry_table.py`.
