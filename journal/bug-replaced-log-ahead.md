# One node ahead on a replaced log took over a restored cluster

**Found by** the second independent test of the operator's tools at cf09303.

**Symptom.** After a restore, one node started on its earlier disk, whose views and heights were above the new log's. The other nodes state-synced onto
it and lost a payment of the new log, or stored its certificate as their lock and became amnesiac for good. An observer served replaced balances as fresh,
and made the gateway report `log_changed`.

**Cause.** `recover` cannot know the views of a log that no consulted node holds, so that log's certificates can outrank the new ones. A certificate
holds nothing that tells the two logs apart, and the returning node ignored the lower ones.

**Fix.** The transport opens each connection with the node's final header and its certificate. A log is replaced if its head is older than
another's and yet higher, or of a later view, or older than the other's block at its height. Its peers then ignore its consensus messages until it
announces another head. The node stops with `fork` and answers no peer, and the cluster continues. A state sync also ignores a higher head with an
earlier timestamp.

**The first attempt failed** in four ways, three of them found by an independent test of it. The driver sent the header, so it followed the frames
that a paused node had queued. A disconnection cleared the verdict while other connections still delivered. A peer that had pruned the height
took the log for its own. And a node that was behind reported the fork but still answered, so a wiped peer relayed its certificate.

**Rejected.** Letting `recover` skip millions of views would need a view change that skips them at once, and would not cover `--last-view`.

Adopting a certificate only with its block's header would also cover liars and relays, but a lock whose block is withheld could then stop a view change.

**Cost.** One frame of a few hundred bytes on each new connection, which earlier releases drop with a warning. A node that withholds its header, because it
lies or runs an earlier release, can still stop the cluster with a replaced certificate. So can a relay by a peer that has no block of the new log, if it
hears the returning node before any other peer has.

[A later fix](bug-relayed-replaced-certificate.md) covers all of these but the liar.

**Tests.** The cases `cluster_syncs_onto_replaced_log`, `replaced_certificate_stops_cluster`, `observer_ahead_serves_replaced_log`,
`resumed_node_stops_restored_cluster` and `pruned_cluster_adopts_replaced_certificate`. The wiped peer's script passed 5 of 5 runs already at c7a175d,
before a forked node fell silent, so it is no test of that.
