# One node ahead on a replaced log took over a restored cluster

**Found by** the second independent test of the operator's tools at cf09303.

**Symptom.** After a restore, one node started on its earlier disk, whose views and heights were above the new log's. The other nodes state-synced onto
it and lost a payment of the new log, or stored its certificate as their lock and became amnesiac for good. An observer served replaced balances as fresh,
and made the gateway report `log_changed`.

**Cause.** `recover` cannot know the views of a log that no consulted node holds, so that log's certificates can outrank the new ones. A certificate
holds nothing that tells the two logs apart, and the returning node ignored the lower ones.

**Fix.** A node whose final block is over 2 s old sends its header first on each connection. A peer with a later block at that height or below ignores
the node's consensus messages, and replies with that block's certified header. The node then stops with `fork` and answers no peer, and the cluster continues. A
state sync also ignores a higher head with an earlier timestamp.

**Rejected.** Letting `recover` skip millions of views would need a view change that skips them at once, and would not cover `--last-view`.

Replying with the peer's head left a node that was behind isolated without a fork report, which
`state_sync_hides_fork` now requires.

**Cost.** One new peer message, which earlier releases drop with a warning. A node that withholds its header, because it lies or runs an earlier release,
can still stop the cluster with a replaced certificate. So can a relay by a peer that has no block of the new log, before any other peer has replied.

**Tests.** The cases `cluster_syncs_onto_replaced_log`, `replaced_certificate_stops_cluster` and `observer_ahead_serves_replaced_log`.
