# Who changes the members, and who says that they are ready

## The problem

A leaked node key was faulty stake forever, and no operator could leave. A change has to be authorized by more than one key, must not hand the log to
machines that are not running, and has to work for operators who share nothing but files.

## Readiness: pushed or pulled

The first design had each new node submit its own readiness, which the ledger would accumulate until five sixths had spoken. I compared it on paper with a
design in which one program asks the nodes and submits all statements in one operation. Only the second was built.

| | Each node submits | One operation carries all |
| --- | --- | --- |
| Envelope | A node is no signer, so the pool, the screening and the ledger need a second kind of authorization. | An ordinary signed envelope with an attachment |
| Ledger state | A set of ready nodes, with undo | None |
| Age | A node that was ready yesterday and has crashed still counts, unless statements also expire. | Every statement is at most 30 s old at the boundary. |
| Log entries for 100 nodes | 100 or more | 1 |
| Needs a running program | No | Yes |

The last row is the cost. A gateway therefore polls every 2 s, and completes a change that it has found ready twice in a row, so `epoch submit --no-wait` or an
interrupted command still ends well. The second poll keeps the gateway from racing the command, whose loser would leave a rejected entry. The activation needs
no permission, because the approvals and the statements authorize it.

The ledger's rule of five sixths is too weak for what an operator expects: one new verifier among 31 is never needed for it, so a change would complete with the
new node not even installed. Both programs also wait for every node with a new key. That is policy, and any signer could still activate without it.

## Approvals

- One list of signatures over one digest serves as approvals and as proofs of possession. What a signature means follows from whose key it is.
- The digest covers `cancel_count`. Without it, whoever holds the files could schedule a cancelled change again.
- Scheduling also needs `administer`. Otherwise any signer could make every node check up to 2,048 signatures while holding the ledger's lock.
- Cancelling needs only `administer`. That key can already revoke every signer and stop all payments, so a quorum would protect nothing.
- `approve` first read the current epoch from the cluster. Writing the procedure showed that verifiers' operators hold only a monitoring token, and a new operator none. The
  proposal now carries the epoch proofs, and `approve` works offline from the genesis.
- A block could hold schedule, activate, schedule, activate, and so skip an epoch whose committee never certified anything. Epoch operations after an activation are
  `stale_epoch` for the rest of the block.

## How a client hears of a new epoch

After a change that replaces every sequencer, an idle submitter gets no receipt from which to learn it. Polling would have to run every few tens of milliseconds to stay
within the 250 ms gap. So a node pushes its latest proof on each client connection, at connection and at each boundary. Pushing only the number would have cost each client one
fetch for each of its connections.

A client whose pinned keys have all retired cannot open a connection at all. Since a token is now proven instead of sent, it can safely accept any key just to fetch
proofs. My first version searched only addresses with a wrong key or an unknown name. The process test with a sleeping client failed: its verifiers and sequencers were gone,
and a freshness round never dials the observer, its one live address. It now asks every configured address when it has no open connection. Asking whenever a connection
fails would have made each idle client open 35 connections twice a second for as long as one sequencer is down.

A freshness round counts only if its epoch is still the latest when it ends. The verifiers that left report the boundary's height forever, and are a quorum of their epoch. The
client refuses a boundary until it has the proof, so knowing that height implies knowing the next committee. `quorum_of_an_ended_epoch_confirms_no_read` covers it.

## Measured

[performance.md](../docs/performance.md#changes-of-members) has the runs on separate machines, where the longest gaps were 51 ms and 150 ms.

On one 32-core machine that eight engineers shared, the full-scale tests failed. Replacing all 35 nodes at 25,000/s lost nothing, but the longest gaps were 280 to 495 ms
at load averages of 60 to 180, against 84 ms without changes. Growing to 100 verifiers stalled payments at a load average of 450, and I ended the run.

On separate machines, growing stalled for 6.0 s when each voting verifier shared its one core with two new ones. The stall began when the change was scheduled, while the 69
new nodes connected and caught up, and ended before the boundary. With the new nodes on other machines it was gone. So the cost is the new nodes' own processor time, which
the voters must not share. I did not profile it.

The 18 proofs of a full replacement of 35 nodes are 95,985 bytes, which every later exported receipt carries.
