# Who enforces the conditions of an epoch change

## The problem

Any signer may activate a scheduled change, but only the submitting programs waited for every new key, and only `epoch propose` refused a retired key or name.
So an activation before the new verifier had started, and one crash among six verifiers, stopped the log. The simulator missed this
because its operators had their own, stricter copy of the rule. Nothing at all waited for new observers to backfill: replacing both observers
lost every block that the other nodes had pruned.

## Options

They were compared by argument.

| Condition | Option | Verdict |
| --- | --- | --- |
| Every new key | Require `administer` to activate | The rule would still be in a program, and gateways could not complete a change. |
| | A new protocol version | Every cluster would keep the fault until it had made one more change under the old rule. |
| | Tighten the ledger's rule in place | A stored log with an early activation would no longer replay. |
| | **A new signature domain, with the stricter rule** | Stored activations replay under the old domain. No node signs in it, and using it needs five sixths of the stake. |
| History | `epoch submit` waits | Another signer activates first. |
| | The ledger requires `holds_history` from each new observer | It misses a removal without a replacement, an archive, and a verifier without retention. |
| | **A member withholds its statement** | Members already exchange their holdings for the history gate. The ledger needs five sixths of the stake, so correct members decide. |

Retired keys and names take the same path as history, because the ledger's state holds no earlier epoch. The node and the simulator call one function, `state_readiness`,
and the simulator's operators activate as soon as the ledger allows it.

The simulator also started every new node with an empty disk, whereas `init-node` writes a first disk. Only the former is amnesiac, so the path that operators use never ran.
It is now the default, and a quarter of the random seeds keep the empty disk, which `init-node --replacement` gives.

## Consequences

- A leaving observer that does not answer counts as holding every block, because it may only be restarting. If it is gone, `accept-loss --force` releases the change.
  The first message named exactly the unsafe heights. Without an observer in the next epoch they grow as the verifiers prune, so the command never sufficed. It now ends at the latest height.
  The same command overrules a leaving node that falsely claims to keep blocks.
- The simulator's test of the gap at a boundary had measured lookups at spare nodes that had not started. It now measures receipts, and its limit fell from 60 to 30 ms.
