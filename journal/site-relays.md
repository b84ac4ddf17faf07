# Relays in each site

## The problem

At 250,000 transfers/s a block has about 160 kB, so it goes through relays. The relays were all 31 verifiers, wherever they stood: a shard crossed between sites to its
relay, and again from there. Across four sites that is 30 ms where a small block takes 15. The first profile of that load showed 42 to 45 ms of dissemination in the
typical payment. Shards of the node's own site also overtook the data shards of the others, so nearly every block was decoded, and each node handled 31 shards of each.

## The options

Copies of the payload, with 31 verifiers in four sites. These are calculated.

| | Hops between sites | The leader sends | A relay sends | Copies between sites | Messages |
| --- | --- | --- | --- | --- | --- |
| Direct | 1 | 34 | | 26 | 34 |
| All verifiers relay | 2 | 1.5 | 1.6 | 39 | 1,054 |
| The leader's site relays to all | 1 | 1.75 | 8.3 | 46 | 238 |
| Each site's standby relays the whole payload | 1 | 11 | 8 | 3 | 34 |
| **Each site has its own relays** | 1 | 7 | 2 | 5.3 | 245 |

Only the last was built. The third loads a quarter of the stake with 165 MB/s each, and in the fourth one slow standby delays a whole site.
Verifiers already named their nearest sequencer in their pings, so sites need no setting.

## What it costs

- **Fewer faults.** A site of seven tolerates three faulty relays, and Byzantine verifiers can all name one site. Its nodes then need a repair for every block.
  More than 16 repairs in a second therefore return the leader to the relays of all verifiers for 60 s. Byzantine verifiers can force that state, which is the earlier behavior.
- **The leader's link.** Seven copies instead of 1.5 would be slower on a link of 100 Mbit/s. A rule on the latency of locks was considered, and dropped:
  `max_direct_egress_bytes` already states how much a leader may send for one payload, and blocks that queue grow beyond it. That limit of 300 kB was too low for the
  national load, whose blocks often exceeded it, so the sites may take twice as much.
- **A relay's budget** is 8 MB/s for each origin. A site's relay carries a quarter of the payload instead of a twenty-first, so the origin keeps a copy of that budget.

## What it gains

`relays_in_each_site_save_a_hop_between_sites` requires 10 ms in the simulator. [national-rail.md](national-rail.md) has the runs on separate machines.
