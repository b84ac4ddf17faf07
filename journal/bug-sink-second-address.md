# The sink never tried a host's second address

**Found by:** the independent test of failures reported for similar systems, at cf09303.

**Symptom:** It never connected if the first address dropped packets.

**Cause:** One timeout covered all addresses.

**Fix:** Each address has its own.

**Test:** `tests/cases/reports/sink_never_tries_second_address.py`.

**Found by an independent test of that fix:** an address that accepted the connection and stayed silent used the timeout of all. The sink now resolves
the name and tries each address itself (`tests/cases/reports/sink_stays_at_paused_first_address.py`).
