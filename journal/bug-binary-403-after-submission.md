# A package got 403 after its request was logged

**Found by** the independent test of the guards at cf09303, and that of recorded requests.

**How it showed.** A group with the id of an entry beyond the token's scopes got 403, and its other id was logged as `linked_failed`.

**Cause.** The binary reply could not state a conflict without its entry.

**Fix.** The gateway answers 200 and lists those ids. A client without a signer reports `PENDING` with that cause once no server has given a proof.

**Cost.** Such a call has no final answer without the `read` scope. A first fix reported `CONFLICT`, which let a lying gateway deny a
payment (`clients/gateway_claims_conflict_for_paid_call.py`).

**Test.** `tests/cases/guards/binary_403_after_submission.py`, `tests/cases/record/refused_package_request_is_logged.py`.
