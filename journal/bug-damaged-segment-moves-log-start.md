# A damaged segment moved a node's log start, and made an id finally `unknown`

**Found by** one failure of the case `storage/damaged_index_makes_id_unknown` at 602a616d: `unknown` with `history_pruned`, then `committed`.

**Cause.** A gateway polls each node's holdings every 2 s, and need not ask a node whose log begins after an id's window. It derived that start from
`held_ranges`, which omits damaged heights. While the oldest segment awaited its repair, the log seemed to begin after it, and the gateway believed that
until the next poll. The repair takes milliseconds, so a poll rarely met it. With the repair blocked (a directory named `repair.tmp`), the released binary
answered `unknown` to five of six retries.

**Fix.** The gateway uses the node's own `log_start`, which was right all along, and no longer derives one. That also removes a query.

**The same kind**, found by reading every path to `history_pruned`:

| Fault | Fix |
| --- | --- |
| `read_holdings` took the awaited ranges and the held ones under separate locks. A repair between them showed a gap that nobody awaited. | One lock. It has no test, because the race cannot be scheduled. |
| A segment counted as quarantined only after the next listing, up to 30 s after its repair left a gap. Until then the gap could count as lost. | The repair records it before the gap appears. |
| A search judged only the last height of the first gap, and only the first height of a damaged range. One accepted loss made the rest permanent. | Every height that may hold the id must be abandoned. |
| The first damaged segment ended a search, although the next one held the id. | The search continues. |

**Wrong guess.** That a damaged index is reported with height 0, which always counts as pruned. `try_segment` gives it the segment's heights.

**Rejected.** Asking every reachable node before `unknown`. A silent node would then cost each pruned id the whole timeout. A stated start that was true
stays a true answer for the 2 s in which it is used.

**Tests.** `holder_whose_oldest_segment_awaits_repair_keeps_an_id_from_being_unknown` in the client, and three in `crates/storage/tests/storage/damage.rs`,
from `log_start_stays_unstated_during_the_repair_of_the_oldest_segment` on. Each failed before the fix.
