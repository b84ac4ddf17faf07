# Every sequencer collects votes

## The problem

Across four sites 30 ms apart a payment crossed between sites six times: to the leader, proposal, attestation, lock, commit and receipt.
Through a forwarder it was up to eight, and p99 with 100 submitters was 205 ms. If each site's sequencer assembles the certificates itself, the
lock and the receipt stay within the site.

## What each part gains

`sequencer_faults --sites 4`: 7 verifiers, 4 submitters, no forwarding offered, one run each, in ms.

| Version | p50 | p99 |
| --- | --- | --- |
| Only the leader collects | 110 | 148 |
| Every sequencer gives its site the lock (112a0a7) | 92 | 129 |
| Clients also use their site's sequencer (c1606dd) | 78 | 117 to 124 |

[performance.md](../docs/performance.md#four-sites) has real machines. Twelve processes in four network namespaces, joined by a delaying TUN
forwarder, had a p50 of 131 to 168 ms against 182 to 284 in six alternating pairs. That machine's load average was above 100, so only the
direction counts.

## Labels or round trips

Site labels exist only in later epochs, and an operator can omit them or get them wrong. Verifiers already ping every sequencer, so they
decide alone: no agreement is needed, because a collector without a quorum merely adds nothing. One site therefore pays nothing. Clients had no
measurement and got a ping. The time of the TCP handshake was rejected by reasoning: it is one sample, taken while hundreds of clients start.

## What a collector can break

| Danger | Answer |
| --- | --- |
| A verifier does not attest a block that is locked already. A faulty collector could show its lock to just those that have not voted, and leave the leader without a quorum of either vote. | They pass the certificate to the leader. |
| Commits reach the leader before its own lock. | A proposal opens both tallies. |
| Locks from a collector hide a slow leader, and make the leader of a verifier's own site look slow. | The pace counts only the leader's own locks. |

## What failed in the client

- Preferring the local sequencer within the usual tolerance, with no trials beside it, kept a standby that was delayed by 100 ms: p99 269 to 321 ms.
  The first guess, a tighter tolerance, changed nothing. The direct path's record follows the standby's, so it never looked better. A local standby is now exempt from that.
- A censoring local standby stayed the first choice among the rest: p99 368 ms. It now gets only trials once it has lost its preference.

## The cost

A faulty sequencer takes its site's two hops back. The four-site test had allowed 1.5 times the healthy p99, and a censor's 170 ms no longer met
that against a healthy 99. It now adds the two hops to the healthy figure first. A liar is also its site's preferred forwarder, and with a
client's key its slowest payment rose from 866 to 1,086 ms, and to 1,681 ms after the client's hedges were rationed further.
