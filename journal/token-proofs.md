# Proving a token without sending it

## The problem

The client port took a bearer token, and a client connects to every node. The docs conceded that one faulty node could use each token
that it had seen. That looked mild, since a node holds the whole ledger anyway, until three cases were written down:

- `submit` implies `relay`, so a backend's `submit` token works with the Rust client, which handed it to 35 nodes. Any of them could
  then have the gateway move funds.
- A member that is removed would keep reading the log with the gateway's token.
- A node could use up the connection slots of a token at the other nodes.

## Options

| Option | Verdict |
| --- | --- |
| Refuse `submit` tokens on the client port | The node has seen the token by the time it refuses. Covers only the first case. |
| A token for each node, such as `H(token, node key)` | `tokens.toml` would need a hash for each pair, and a new member would need every token's secret. |
| Challenge and response over the stored hash | Every node has the hash, so every node can answer. |
| A signature over the node's key, sent as the token | Works, but is a second protocol beside TLS. |
| **Derive an Ed25519 key from the token, and use it as the TLS client key** | The peer port already authenticates so. It removed the branch for dialers without a key. |

The cost is one signature and one verification for each connection. It was not measured: the handshake already has one of each.

## Tokens of 0.1.0

Their records hold only a hash, from which no public key follows. Asking the node whether it needs the token would let a faulty one ask
for all of them, so the client decides from the token's text: only the exact shape that 0.1.0 made is sent. A mistyped token is not
sent either.

HTTP keeps bearer tokens, because `curl`, Prometheus and generated clients need them. There the caller names the one server that it trusts.
