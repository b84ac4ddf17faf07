# One future id kept a client's other payments pending

**Found by** the independent test of the clients at cf09303.

**How it showed.** Half of the calls with ids 3 s old timed out beside one call with an id an hour ahead.

**Cause.** Old and future ids shared requests. A gateway holds a whole envelope until its newest id is valid.

**Fix.** A call with a future id shares a request only with calls whose newest id has the same second, and those have their own limit of requests in flight.

Ids that are past their window, and key lookups, are likewise kept apart from valid ids.

**Test.** `tests/cases/clients/shared_envelope_future_id_blocks_payments.py`, `tests/cases/connectors/pruned_retry_delays_stored_payment.py`.
