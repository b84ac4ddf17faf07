# Health that is true

## Problem

Release 0.1.0 had one `ready` flag and one free-text `problem`. On real processes:

- A gateway said `ready: true` with a revoked key, with its clock 2 minutes off and with every sequencer stopped. Its `ready`
  meant "the restart fence has passed and some node returned a valid head", and the last head of a stopped log stays valid.
- With 3 of 7 verifiers stopped, nodes said "verifiers with more than two thirds of the stake are not voting".
- `NoFinality` was `min(clock - block time) > 5`, so one slow clock silenced it. `Misbehavior` used `increase`, which is 0 for a
  counter that is already 1 at its first scrape.

## One list of problems

A problem is a kind and a message. The status, both probes and `attestlog_problem{kind}` come from the same list, so they cannot
disagree, and a new kind gets its metric and an alert without further work. Probes have no token, so they show kinds only.

**Checks in the background, not in the probe.** A probe that asked the cluster would let callers without a token cause work on
verifiers. The gateway polls the head every 200 ms and its signer every 500 ms instead. The signer comes from `find_signer`, which a
third of the stake confirms. The proof in the state manifest was rejected because serving a manifest makes a node retain that state.

**`ready` in the gateway's status.** Keeping its old meaning and adding `can_pay` would break nothing, but every script that watches
`ready` would still be green with a revoked key. So `ready` follows the probe. Reads are still answered, because a backend needs
lookups most when payments fail.

**A stopped log or a wrong clock?** "Wall clock minus the head's timestamp" is large in both cases. `HeadTracker` separates them
with the monotonic clock: a stall is the time since the height rose, and each new head gives a lower bound on (log time − monotonic
time). The maximum of the last 32 bounds keeps running through a stall, and shows a step of the wall clock at once. "Behind" needs one
sample. "Ahead" needs four and 3 s of slack, because heads can be old: a false alarm here would take every gateway out of its balancer.

**Who is missing.** Only sequencers receive votes and timeouts. A verifier could ping the others during a stall, but that opens
n² connections. Instead a sequencer that lacks a quorum sends its list once a second; a lie in it changes only a message.

**Draining.** Without a delay after SIGTERM, no balancer ever sees the 503. With a fixed delay, every `cluster stop` and every test
waits 5 s for nothing. The gateway waits only if its readiness was probed in the last minute.

**False alarms.** On a busy 32-core machine, 7 verifiers and 4 sequencers took 5,000 transfers/s through the gateway, for 8 s each with
no fault, two verifiers paused, one sequencer paused, and no fault again. All 575 probes of each of the gateway, a verifier and a
sequencer gave 200. Overload was not tried.

**Wrong guess.** To detect a gateway token without `relay`, the submitter first treated such a connection as failed. That replaced
the sequencer's refusal, which names the scope, by "no sequencer was accepting" in every tool, and
`test_client_port_refuses_a_submission_with_a_read_only_token` failed. The client now only records the scopes of each handshake.

## Payments that fail while the log advances

With a full `max_keys`, every keyed payment was `pending` and no status had a problem. The checks above ask whether the log advances, and a
check for each known cause would miss the next one. So there are two levels:

- **Results.** Every submission of the gateway passes through `Metrics::record_submission`, which keeps each cause of a `pending` or
  `unauthorized` for 30 s, three times the submitter's timeout. A new `PendingCause` is reported without further work. The messages name no
  account, because a `monitor` token reads them.
- **Conditions that only nodes know**, and that also affect clients without a gateway: a full capacity and the quarantine. The gateway asks
  all sequencers once a second, so that its metric and alert do not depend on somebody reading its status.

Neither fails the readiness probe. One backend with a wrong clock could otherwise take every gateway out of its balancer.

## The state of other nodes

The status page inferred it from the heights of the last votes. When the log stops, those heights all equal the final height, so three dead
verifiers of seven showed as "100.0%, 7 of 7". Votes say nothing about sequencers and observers, and a certificate leaves out slow but healthy verifiers.

| Source | Defect |
| --- | --- |
| Votes with their age | When all sequencers are down, healthy verifiers cast none. |
| Open peer connections | A paused process keeps them, and verifiers have none to each other. |
| The browser asks each node | It needs a route to every node, and a wider content security policy. |
| **The server asks each node on demand** (`/v1/nodes`) | One more peer frame. Nothing is sent while nobody looks, and a cache bounds the rate. |

## Alerts

A node controls every sample that it exports, including their number and labels.

| Form | Defeated by |
| --- | --- |
| `min` or `max` over nodes | One value |
| `avg` or `quantile` over series | One node that exports the metric many times with extra labels |
| Any rule that keeps a node's labels | Two series that differ only in `severity`: the evaluation fails, for every node |
| `changes(x[15s])`, `x > x offset 10s` | A scrape interval of a minute, which looks like a stall |

So each rule first reduces a process to one series, a stall is `idelta` of the block timestamp on half of the nodes, and gateways,
which verify certificates, are a second source. Five of the six new `promtool` cases fail with the old rules; the sixth checks for
false alarms. `reports_total` now starts from `reports.jsonl`, since no rule can see a report that a restart erased before a scrape.
