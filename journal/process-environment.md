# The process's environment

## Standard error

`tracing-subscriber` reports a failed write with `eprintln!`, which panics on the same descriptor, and a panic aborts. A full pipe
blocked whichever thread logged, the consensus thread included. Options:

| Option | Verdict |
| --- | --- |
| `O_NONBLOCK` on descriptor 2 | The flag belongs to the open file, so it would change the parent's and siblings' writes too. |
| `tracing-appender` | Not tried: the panic hook and the final error line need the same queue and a flush with a timeout, and failed writes must be counted. |
| A queue of 4 MiB and one thread | Chosen |

The default panic hook writes to standard error too, so with a full pipe a panicking node would never have reached `abort`, while
its other threads kept signing. The hook now queues its message and waits at most 500 ms.

## File descriptors

Each port had its own limit (16,384, 4,096 and 1,024 handshakes twice), and none knew the process's. Under `ulimit -n 1024` with
1,100 idle connections to one port, the released node and gateway answered no HTTP request for 30 s; on the peer and client ports the
node held 831 and 979 descriptors. A budget alone moves the lock-out to a lower number, so each port also evicts:

- HTTP: a connection takes a slot when it presents a token, not when it is accepted. Others use the free sockets and are aborted
  oldest first. This also lets probes through on a full server, and makes the long idle timeout harmless.
- Nothing younger than 250 ms is aborted. Otherwise a burst of honest connections would evict each other before their first read.
  The accept loop waits instead, and the kernel's backlog holds the rest. The test with 1,100 connections takes about 1.5 s in all.
- Client port: idle time alone is a bad signal, since a gateway's connection to a standby is idle for three terms in four. The victim
  comes from the token with the most connections.

## Tokens

`token revoke` renamed a new file, with root's owner and umask, over `tokens.toml`. The gateway could not read it and kept the old
tokens. Both halves were wrong: a rewrite now keeps owner, mode, ACL and symbolic links, and an unusable file refuses every token.

| Alternative | Why not |
| --- | --- |
| Write in place, which also keeps hard links and bind mounts | A crash leaves half a file. Hard links are refused instead. |
| On an invalid file, keep the tokens whose hash still appears in its text | Misses a narrowed scope and a record that was commented out. |
| Answer 401 | A backend would give up. With 503 it tries another gateway, and `/health/ready` takes this one out. |

Checking a token once for each request left three windows, the first two confirmed by tests on the release: a payment whose body is
completed up to 30 s after the revocation, a long poll that delivers later entries, and up to 2 s on the client port. The token is now checked
again after the body, after a read, and for each frame. Each check is one BLAKE3 hash; its cost under load was not measured.

## Address space

The ledger reserves room for 2^30 accounts, over 32 GiB, so that growth never copies. Under `ulimit -v` of 16 GiB the `mmap` failed,
start-up treated that like a damaged snapshot, and the node downloaded a state forever. Reserving less on such a machine would make
`capacity_exceeded` depend on the node, which is a divergence. So the node checks the reservation first and exits with that error.
