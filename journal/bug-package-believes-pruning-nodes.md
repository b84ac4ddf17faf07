# A package reported `UNKNOWN` on the word of its nodes, against its gateway

**Found by** an independent test of the clients, during the fixes of cf09303.

**How it showed.** With the only full observer down, a client with a gateway's and one verifier's URL reported a committed payment as `history_pruned`.

**Cause.** The configured nodes stood for all nodes, although the gateway, which knows them all, had not agreed.

**Fix.** They count by themselves only if the client has no gateway.

**Cost.** Such an id is `PENDING` while every gateway is down.

**Test.** `tests/cases/connectors/package_says_pruned_while_holder_is_down.py`.
