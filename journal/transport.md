# Transport

All figures are from loopback on one 32-core machine that was shared with compilers and other tests (load average 5 to 35).

## The problem

A receipt needs four one-way trips between the sequencer and 31 verifiers. Earlier measurements on the test hosts showed
that thread wake-ups cost more than bytes: 200 bytes to 310 connections and back took 12 ms from one thread and 49 ms
with a thread for each connection. Failover must take at most 250 ms after a crash and 1 s after a partition, so the
transport has to report a closed socket at once and must not sit in TCP's retransmission back-off.

## One thread for votes

The Control lane's sockets are registered with the runtime that runs consensus. Sending is a queue push and a task
wake-up on the same thread, and all frames queued for a peer leave in one vectored write. TLS handshakes, Bulk and Sync
run on a second runtime. A listener learns the lane only from the handshake, and tokio-rustls cannot rebuild a stream
around another socket, so the descriptor is duplicated, registered with the Control runtime and swapped in.

Round trip of a 120-byte frame between two nodes, three alternating runs of 3,000:

| Path | p50 µs | p99 µs |
| --- | --- | --- |
| Both directions on Control | 26, 27, 97 | 786, 597, 422 |
| Request on Bulk (two thread hand-offs), reply on Control | 54, 344, 267 | 558, 1,723, 1,683 |

## Which connection wins

Both ends must be able to dial, or a node that moved cannot return. These options were reasoned through; only the last
was built.

| Option | Problem |
| --- | --- |
| One connection for each direction | Nobody can send to a node whose address changed, and acknowledgements never ride on replies. |
| The lower index wins a tie | The losing connection's frames are lost, and its closing looks like a crashed sequencer. With stripes every pair of relays dials at the same moment, so ties are the normal case. It also needs a rule to tell a tie from a half-open connection. |
| Write on the newest, keep reading the one before | Up to two sockets for a link, and frames may be reordered at the switch. |

The last needs no agreement between the ends and treats a tie and a half-open connection alike. A restarted node
exchanged its first frame 1.9 to 3.4 ms after it started (five runs).

## Healing after a partition

Linux retransmits 0.2, 0.6, 1.4, 3.0, 6.2 and 12.6 s after a loss, so a 7 s partition would heal after 5.6 s more.
`TCP_USER_TIMEOUT` of 3 s cuts the series where its longest gap is 1.6 s. A lower value would close connections on
ordinary loss bursts, and each closure ends a view. Dials time out after 1.8 s for the same reason.

Time from the end of a partition to the first round trip of a new frame, one run each, with a frame every 10 ms:

| Partition, s | 0.5 | 1 | 1.7 | 2 | 2.5 | 3.3 | 4 | 5 | 6 | 7 | 8 | 12 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Healed after, ms | 146 | 457 | 1,429 | 1,131 | 549 | 166 | 260 | 54 | 76 | 79 | 94 | 593 |

The kernel had no `netem`, so the partition was the loopback interface taken down in a private network namespace. Silent
loss on a real network was not measured; there a dial in progress can add up to 1 s.

## TLS

Raw public keys replace self-signed certificates: no X.509 generation, no expiry, and the genesis key is the identity.

A profile of stripes showed 4 to 7% of all CPU time in `bn_mul_mont_nohw`, although the code uses no big-number
cryptography. rustls's `ring` provider lists P-384 first for key exchange, and the profile included the first dial of
every pair of relays. The provider now offers X25519 only. rustls deprecates that provider because it has no
post-quantum key exchange; it stays because it builds with a C compiler alone.

rustls reads its socket 4 KiB at a time, so a 64 KiB buffer sits under it. Its gain was not measured separately.

## Settings that made no measurable difference

CPU ms for one payload sent directly to 34 nodes in one process, three alternating runs of 2 s:

| Setting | 2 MB | 30 KB |
| --- | --- | --- |
| BBR (the machine's default), 256 KiB writes | 119, 99, 83 | 7.6, 7.1, 6.5 |
| CUBIC | 106, 90, 81 | 4.5, 5.3, 7.8 |
| 64 KiB writes | 105, 77, 104 | |

The guess was that BBR's pacing would cost CPU and latency. CUBIC is slightly ahead in five of six pairs, but by less
than the spread between runs, so the congestion control is left to the host.
