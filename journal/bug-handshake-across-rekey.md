# A connection accepted across a key change stops the log

**Found by** the independent test of the core at cf09303.

**How it showed.** A rekeyed verifier, which the quorum needed, completed a handshake that it had begun with its old key. The log stayed stopped until that connection closed.

**Cause.** Only a dialed connection was compared with the node's current key. The peer drops timeouts from a retired key.

**Fix.** Accepted and dialed connections both carry the key that the node presented, and one function compares it and redials.

**Cost.** One more handshake in that case.

**Test.** `tests/cases/core/rekey_handshake_race_stops_log.py`.
