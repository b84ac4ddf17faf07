# Packet loss and TCP's retransmission timeout

## Problem

With 1% of the packets lost on every link, the new intake had a p99 of 171, 204 and 439 ms at 25,000/s of real traffic, against 105, 98 and 84 for 4fc387a.
The hosts were very noisy in those runs. The guess was TCP: a submitter sends about 20 packets a second, Linux waits at least 200 ms before it
retransmits a lone packet, and the hedges that used to hide that are gone.

## Tried

Commit `bbefe93` sets `TCP_RTO_MIN_US` (Linux 6.15) to 45 ms on every peer and client connection. That is just above the delayed acknowledgement, so it adds no packets.
Three alternating runs of 14 s on a calmer reference cluster, in ms:

| Version | p99 | Slowest | Sent again, for each final transfer |
| --- | --- | --- | --- |
| 4fc387a | 82, 90, 80 | 238, 241, 155 | 0.023, 0.036, 0.021 |
| `3f92ae0` | 72, 84, 87 | 186, 258, 247 | 0.033, 0.034, 0.024 |
| `bbefe93` | 78, 79, 81 | 150, 173, 188 | 0.034, 0.026, 0.021 |

## Decision

The guess was wrong: the regression did not reproduce without the option. About 3% of the transfers are copied, which suggests that the client's retry timer already covers
lost packets when the latency is steady. Its timeout follows the peak latency, which would explain the worse figures on noisy hosts.

The option shortens the slowest payment by a quarter and leaves p99 unchanged. It needs `unsafe` and a recent kernel, and its effect on an overload was not measured, so it was removed.
