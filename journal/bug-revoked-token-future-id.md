# The gateway signed a payment 8 s after its token was revoked

**Found by** the independent test of the guards at cf09303.

**How it showed.** A transfer with an id 13 s ahead committed long after `token revoke`.

**Cause.** The token was last checked when the body had arrived, and operations can wait unsigned for 10 s.

**Fix.** The submitter drops the operations of revoked origins from its backlog just before it signs, and reports them as pending. Envelopes that are
already sent are still delivered.

**Test.** `tests/cases/guards/revoked_token_future_id_pays.py`.
