# A gateway with a rotated key exited if it started before a quorum

**Found by** the independent check of the clients' record at cf09303.

**How it showed.** Exit status 1 after 5.5 s: "the gateway's key cannot sign".

**Cause.** The index of a key outside the genesis is read from the ledger, and a failed read was fatal.

**Fix.** The gateway repeats the read. After 1.5 s it answers `/health/live` with 200, and everything else with 503.

**Tests.** `record/gateway_with_rotated_key_exits_at_start`.
