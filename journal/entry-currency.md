# The currency of an entry

`export transfers` over KES 12,900 and USD 100 reported `committed_amount=13000`. An entry of format 1 stores no currency,
and format 1 cannot change, so the currency has to come from the state.

## Which value

Accounts never change their currency and are never deleted, so any later state gives the currency of a committed transfer.
My first plan was to look every debit account up. It breaks reproducibility: a transfer from an account that does not exist
is rejected, the account is opened next week, and the same export then has other bytes.

| Rule for an entry whose result does not show that the account existed | Problem |
| --- | --- |
| The account's currency at the time of reading | Not reproducible, and the feed could not compare its last line with the log. |
| The state at the export's last height | Undoes the log from the present to that height, for a column. The feed still differs from the export. |
| Compare the account's slot with the account count at the entry | No header has the count. Finding it means scanning to the next opening, which a page of `/v1/log` cannot bound. |
| Never a currency | A `linked_failed` or `unknown_account` row of an old customer has an amount without a unit. |
| **A currency if the account is from the genesis** | Chosen. It depends only on the log, and covers a migrated customer base. |

One more case needs the block: a group opens an account, fails on a transfer from it with `insufficient_funds`, and is
undone. That result does not show that the account exists, so the currency comes from the group's own opening.

## Where it is read

A follower reads the debit accounts with Merkle proofs and caches 900,000 answers. A whole state would make each start of
the feed a download of 40 million accounts. An export does the same until it has needed 262,144 accounts, and then downloads
the state once into sorted ids, 8 bytes each. A disk serves no proofs, so there it starts from the snapshot or the genesis.

The sink fills the rows of release 0.1.0 from the table itself, since their blocks may be pruned.

## Cost

4 verifiers, a sequencer and an observer on loopback, 10 million accounts, 25,000 transfers/s for 11 s, on a shared machine
with a load average of 35 to 50 on 32 cores. The versions alternated. The figures are only indicative.

| | Release 0.1.0 | Through `read_account` | Batches sent at once |
| --- | --- | --- | --- |
| Feed lag from the block's timestamp, p50 | 15.4, 14.4, 19.5 ms | 26.4, 28.8 ms | 6.7, 17.7, 24.3 ms |
| The same, p99 | 27, 24, 45 ms | 83, 58 ms | 10, 30, 62 ms |
| The payments' own p99 in those runs | 17, 11, 35 ms | 115, 40 ms | 12, 25, 44 ms |
| The feed's CPU time | 0.9, 0.8, 0.8 s | 2.4, 2.2 s | 3.3, 1.9, 1.9 s |
| Export of 275,000 entries, from the cluster | 0.33, 0.34, 0.35 s | 0.96, 1.10 s | 0.62, 1.05, 0.75 s |
| The same from a disk | 0.33, 0.33, 0.42 s | 1.14, 1.11 s | 1.02, 1.17, 1.13 s |
| A cold page of 10,000 entries from a node | 32, 17, 20 ms | 43, 39 ms | 40, 51, 50 ms |

The first version (commit b6fb3d8) called `read_account` for each account. Its queue sends the first id alone and the rest
after a timer, which every block then waited for. The run with 6.7 ms probably followed the observer; I did not confirm that.
