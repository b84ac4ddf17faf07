# Balance statements, and verified holds

## Problem

A customer wants to show a balance to a lender. A Merkle proof discloses the seven other accounts of its leaf, and the tree is in order of
creation, so it cannot show that an account is absent. A hold is in a table with the same shape.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Hash each account as its own salted leaf | Hashes the whole state again at the upgrade, and multiplies the leaf hashes of every block. Still no absence. |
| Each verifier signs at its own head | Under load the heads differ, and so may the balances. The document would hold a set of heights, not one fact. |
| The caller names a recent final height, and a quorum signs the same claim | Chosen. It needs no change to the state, and works for any subject, present or absent. |

Nodes keep a state for about a second, so an attempt that fails or takes 2 s starts again at a later height.

A plain read of a hold or of batch records uses the same claim without signatures, from a third of the stake. Accepting equal answers
from different heights would have been simpler, but then a liar could choose the height that the reply states.

`held` and the limits of an ordinary balance read come with the Merkle multiproof, so that path keeps its batching. The portable
`BalanceProof` of format 1 cannot carry them, and `verify` refuses fields that no proof covers. They get a second field, `terms_proof`. That
proof cannot be cut out of a shared reply, so a read that asks for it is repeated alone if it shared a query.

## Costs

Through a gateway, 7 verifiers, 100,000 accounts, one machine with a load average of 70 to 105. Medians of 100 sequential fresh reads, in two runs.

| Read | ms | Reply, bytes |
| --- | --- | --- |
| Balance | 1.3, 1.2 | 204 |
| With the Merkle proofs | 1.9, 1.5 | 7,448 |
| Statement | 1.6, 1.7 | 1,303 |
| Hold | 1.6, 1.7 | 170 |

A statement asks every verifier and a hold read a third of the stake, with no batching. Neither was measured with 31 verifiers or at a high rate.
