# `verify receipt` refused the reply of a lookup

**Found by:** the independent test of the clients at c7a175d.

**Symptom:** "The proof does not cover the field `unavailable`", for every unchanged reply.

**Cause:** An earlier fix admitted the reply's `height`, but had no test on a real reply, which also has an empty `unavailable`.

**Fix:** An empty list is admitted.

**Cost:** None.

**Test:** `tests/cases/connectors/verify_refuses_lookup_reply.py`.
