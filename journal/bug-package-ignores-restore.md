# The packages and renewals did not notice a restore

**Found by** the second independent test of the clients at cf09303.

**Symptom.** A running Python client read a balance without its own confirmed payment after a restore had dropped it. A renewal accepted that receipt.

**Cause.** The HTTP client remembered only a height, and the documented restore restarts the gateway, which forgets too. A renewal returned any receipt
with current keys without asking the log.

**Fix.** The client keeps the header before each pause of 2 s in block time, and its next read compares that header with the log. A mismatch makes its reads
and lookups fail with `LogDiverged`. A renewal by a gateway or a package compares the receipt's header with the log's, unless that is pruned.

**Rejected.** Checking each new connection, as the `Reader` does, misses a restore behind a load balancer.

**Cost.** One more query for a read after a pause, and for a renewal. Submissions make none and continue, so a client that reads nothing keeps only the
headers before its 8 longest pauses. The command `renew` still works from the keys alone.

**Test.** The case `package_ignores_restore`.
