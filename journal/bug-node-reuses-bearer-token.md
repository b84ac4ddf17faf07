# A node could spend with the token that a command sent it

**Found by** reading the code (K26), and shown by the independent test of the guards at cf09303.

**How it showed.** The header that `audit --url` sent to a node emptied a wallet through the gateway.

**Cause.** `--url` sent the directory's token as it is, and every server accepts a bearer token.

**Fix.** The commands send a read token: the token's public key and a signature on a constant. A server grants it only the token's `read` and `monitor` scopes.
Requiring an explicit token would have left the same leak one option away.

**Cost.** A server verifies a signature at each check of such a token. A server of 0.2.0 refuses it. A token of 0.1.0 has no public key in its record, so it is
still sent and must be replaced.

**Tests.** `guards/k26_node_reuses_bearer_token`, `read_token_only_reads_and_ends_with_its_token`.
