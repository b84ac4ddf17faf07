# A passing fault was reported as pruned history

**Found by** the independent test of storage at cf09303. It includes K38.

**Symptom.** A committed id was finally `unknown` while its only holder restarted or had a damaged index, and a feed stopped with "no node holds" after a
read error. Conversely, a pruned id stayed `pending` while any observer was down.

**Cause.** The reader counted any reply as "does not hold it", and awaited nodes by their role instead of by what they hold.

**Fix.** A node is excluded only if it says that the data is pruned or absent, or if its oldest block was last seen to be later. A gateway polls those
every 2 s.

**Cost.** Any one node can keep a pruned id `pending` until it is removed. So does a stopped node that the gateway has not seen since its own start. The
answer does not name that node.

**Tests.** The cases `stopped_holder_makes_id_unknown`, `damaged_index_makes_id_unknown`, `read_error_stops_feed_as_pruned` and
`k38_observer_down_keeps_pruned_id_pending`. The last now lets the observer prune the id's whole window, and the gateway see that, before it stops.
