# Cutting blocks at a national rate

Four changes to when a leader cuts and when its term ends. [national-rail.md](national-rail.md) has the runs.

| Change | Why | By itself |
| --- | --- | --- |
| Up to three builds in flight, with a backlog | The executor's [stages](staged-execution.md) overlap only if the next block is cut before the last is built. | Not measured apart from the stages |
| A term ends early only after 750 ms of full blocks | The backlog of a handover fills a block, and one full block ended the next term after 2 s. | Read from the code, and shown in a scenario |
| Up to 16 unfinalized blocks under a backlog too | With 8, blocks across sites had 5,000 transfers. Each stage takes time by the size of the block, and they were too large for [relays in each site](site-relays.md). | With two large submitters, dissemination fell from 36 to 19 ms, together with the other changes of that hour and on other machines |
| A lag is reported later in a view's first 300 ms | See below. | Chains of 13 short terms ended, on other machines |

## The chains of short terms

The first profile showed one view a second, and I guessed that loaded sequencers yielded to each other. That was wrong: a log of the reasons showed that 22 of 25 views ended because an origin had
reported a lag of 400 ms. Under load a handover stops the log for 200 to 300 ms. With the ordinary latency that exceeds 400 ms, so each handover caused a report, which made the new term short.

| Option | |
| --- | --- |
| A lower target latency for the window | Not built. The gap alone causes the lag. |
| No report while the stream is served at the promised rate | Not built. A Byzantine leader could serve a flood and then stop, which adds up to 400 ms to the 5 s bound. |
| **700 ms instead of 400 during a view's first 300 ms** | A short term lasts 400 ms in any case, so a report at 300 ms ends it no later. An honest leader has cleared the lag by then. |

The cost is that a report can come up to 300 ms later, so a Byzantine leader's blocks are limited that much later in the first term of an attack. The recorded strategies keep their limits.

## Builds in flight and censorship

Verifiers blame a leader whose second block lacks a relayed envelope, and a running build cannot take one. So builds overlap only while the last took at most 75 ms, which is below
the shortest relay timeout. On a slow machine they run in series, as before.
