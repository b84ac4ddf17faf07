# A brief read outage on every node stopped the cluster

**Found by** the independent test of storage at cf09303.

**Symptom.** After reads of the key file had failed for 4 s on all nodes, each waited forever for a state from the others.

**Cause.** A state sync discards the ledger and asks only peers.

**Fix.** After every fourth attempt without any offer, a node that needs no later state recovers its own from its snapshot and log.

**Cost.** Such a reload blocks the state sync for the time of a start.

**Test.** The case `key_file_read_outage_stops_cluster`.
