# Races in the test of accepted losses

`test_lost_range_is_named_and_gates_a_wiped_node_until_it_is_accepted` failed in CI at `766eaa6f`, and at once on a loaded machine.

| Race | Evidence | Change |
| --- | --- | --- |
| The test backed up `verifier-0` once every node reported `history_safe`. That needs only a majority to hold each block, so `backup` rightly refused a node that was still backfilling. | The node had continued below the lost range from height 323, and the others from 395. It retries the rest after 5 s. | The test waits until that node misses no block. It now also checks that the backup lacks exactly the accepted heights. |
| The test took the lost range from the first `problem` of one node, which is wider until every peer has stated its holdings. | Read from the code. | It waits until `compare` and both nodes name the same range. |
