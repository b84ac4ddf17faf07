# Another token's connections aborted admitted payments

**Found by** a test after public reports about similar systems, at 602a616d. With `max_connections = 64` in use and 400 new connections of another token, 32
of 64 payments lost their connections without a reply, and committed. The manual promises an admitted request its results.

**Cause.** A connection that yielded its slot became anonymous with its old accept time, so it was the first to be aborted for a newcomer's socket.

**Fix.** A request is admitted on its connection after its body is parsed, before it has an effect. Yielding and admission exclude each other:

- A connection with an admitted request yields its slot, but keeps its socket until 10 s after the reply is ready.
- Those hold at most half of the spare sockets, so probes are still accepted. Beyond that, the newcomer gets 503.
- Any other connection that yields can be aborted as before, and admits no request. So half a request cannot hold a socket.

With it, all 64 payments got their replies.

**The same kind**, from the code:
- A connection could present its token between the signal that aborts it and its task's end. It now gets 503.
- A stopping server waits 15 s, a body may take 30 s, and a submission 10 s. So a slow body was admitted and then lost its reply. Admissions now end after 4 s.
- The client port evicts busy connections too. That is unchanged: its client is the library, which reconnects and resends the same ids.

**Rejected.** Never aborting a busy connection: a token could keep every socket with unfinished bodies. Never taking a busy one's slot: a token with slow
requests would lock the others out.

**Tests.** The first three in `crates/api/src/server/connections.rs`.
