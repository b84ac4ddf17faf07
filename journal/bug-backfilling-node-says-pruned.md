# A backfilling node counted as lacking blocks for good

**Found by** the second independent test of the clients and connectors.

**Symptom.** While a wiped observer backfilled from its peers' archives, the gateway answered a final `unknown`, a feed exited with "no node holds", and `import` paid a
0.1.0 payroll again.

**Cause.** A node answered `Pruned` for every missing block, and the gateway took the start of its log as permanent.

**Fix.** A missing height is awaited until every member has stated that it lacks it too, or its loss is accepted. The node answers `Unavailable` for it, and states it in its holdings.

**Cost.** After its start, a node with a permanent gap keeps such reads pending until it has heard from every member once.

**Tests.** The cases `id_is_unknown_while_observer_backfills`, `feed_stops_while_observer_backfills` and `import_repays_while_holder_backfills`.
