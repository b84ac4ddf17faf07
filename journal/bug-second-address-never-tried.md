# A client never tried a name's second address

**Found by** a test after public reports about similar systems, at 602a616d. A gateway's name had two IPv4 addresses, as a load balancer in two zones has,
and the first dropped packets. A payment through the Python package was still `pending` after 45 s.

**Cause.** hyper's connector tries the addresses of one family in sequence, with no timeout by default. Each request ended first, and each retry began at the
first address again.

**Fix.** One function dials: `connect_socket` starts the next address after 250 ms or a failure, and takes the first connection, as RFC 8305 does.

| Dialer | Before | Now |
| --- | --- | --- |
| The packages, their proxy tunnel, and `bench` | Never reached the second address | `connect_socket` |
| `recover`'s probe for started nodes | The same, so a running node counted as stopped | `connect_socket` |
| Peers and the client port | 1.8 s for each silent address. An address of a family that the kernel lacks ended the attempt. | `connect_socket` |
| Tools with `--url` (`ureq`, blocking) | 40 s of the request's 60 s for the first of two | A connect timeout of 10 s, of which that address gets 6.7 s. These figures are from `ureq`'s source, and have no test. |
| `sink` | A timeout for each address | Unchanged |

**Rejected.** hyper's `set_connect_timeout`, which is divided among the addresses. It must be below the shortest attempt of a request, which is a share of the
caller's timeout, and above the longest round trip. No constant is both.

**Test.** `silent_and_refusing_addresses_do_not_hide_a_later_one`.
