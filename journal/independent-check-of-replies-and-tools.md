# An independent check of replies and tools

A model that wrote none of this code used it as a user of 0.1.0 would, on real processes, with inputs that no test lists. The machine
was shared (load average 23 to 84 on 32 cores), so there are no timings here.

## The released tests against the new binary

The Python tests, guides and harness of 0.1.0 ran against the binary and Python package of 4083798, without `test_install.py`:
190 passed, 26 were skipped, 37 failed, and 35 could not start because their shared recording failed.

| Failures | Cause | Verdict |
| --- | --- | --- |
| 13 harness runs, and the 35 | The old checker rejects a `conflict` for an unchanged member of a changed group, or one without `position`. In the runs that reached a verdict, no other check failed. | Deliberate |
| 6 on tokens | They expect 401 from every path in `/openapi.json`, which now lists the probes. | Deliberate |
| 4 on the history and the stored release | They compare whole feed rows, which gained `currency`. | Deliberate |
| 3 on imports and exports | They count rows, and each batch adds 8 `open_account` entries. | Deliberate; see below |
| 2 on imports | An unknown `note` column; no results file when the first run cannot read the log | Deliberate |
| 2 on expiry | Their ids are older than the genesis. | Deliberate |
| 1 guide | Totals are by currency. | Deliberate |
| 5 on internals | Two mock servers, hedged envelopes in a metric, an error's wording, and a new metric missing from the old manual | No documented behavior |
| 1 on divergence | `half-clock` left 457 transfers unresolved. The release has the same intermittent failure. | Open at that commit |

Comparing both binaries found no removed option, metric, or top-level field of five HTTP replies and eight JSON reports.
After `kill -9` of a 0.1.0 cluster, the new binary audited and started it, verified its receipts and balance proofs, restored its backup,
resumed its import journals without paying again, and extended its sink table and its archive. A feed file in the old format resumed when cut by 0, 1, 2
and 40 bytes.

## Neighbors of the known faults

These found no wrong payment or false reply: 25 odd payroll files (repeated headers, a total row, NUL and Ctrl-Z bytes, a missing last line
break after several kinds of column), 17 submissions that regroup or repeat ids, 18 edits of receipts and balance proofs, 11 cut-offs, 8 connection
strings with passwords, 4 proxy variables, 11 commands without a quorum, and closed or full standard streams.
`verify` accepts any `read_height`, which describes the read and not the entry. `1,2,2,750` under a header with `reference` last is a
valid row, and only a control total catches it.

## Caveats that were removed

| Caveat | Change |
| --- | --- |
| A bind mount of `tokens.toml` missed revocations. | The commands keep the inode: link it aside, rename a complete file into place, rewrite the inode, rename it back. A server whose inode has no link left refuses every token. That check alone would have made each `token create` an outage. The test pins an inode through `/proc/PID/fd`; a real mount was not tried. |
| One observer could omit history entries. | The reader merges all observers' pages, up to the position and height that all cover. Each history read now costs every observer a query. |
| The Python client took one node's 404, or a proxy's, for an unknown account. | A 404 must state a height, and needs more than half of the servers, or half with a gateway. Before, a 401 counted as agreement. |
| `sslmode=require` had stopped verifying the database. | In the connection string it verifies again. |
| The log said "diverged" when a state could not be loaded. | It names that cause. |

## Tried and removed

**A new reference makes a new payment** (921a787). February's payroll without `--batch` is refused if it shares a payer, payee and amount
with January's, even when the references are `FEB-001` and `JAN-001`. The rule accepted a row whose reference could not have come from
the paid one by truncation, reordering, renumbering or a spreadsheet's formats. Its own tests passed, and the property test paid twice on
seed 6: a one-row copy of a 7,533-row file. Equal rows are told apart by a counter, so the copied row was compared with another paid row.
Looking up further counters is not sound either, since an interrupted batch leaves gaps in them. The refusal stays.

**A gateway that is not ready refuses reads** (87b6030), as a node does. It withheld reads that had passed a freshness round, and gave a 503
just after a committed payment, because health lags a recovery. It could not be exact either: without a quorum a gateway is not ready,
and `min_height=0` must still answer.

## Ruled out by argument

| Friction | Why it stays |
| --- | --- |
| A file that ends in an amount without a line break is refused. | `27` and a truncated `27500` are the same bytes. `--expect-total` or a line break resolves it. |
| Exports show a batch's marker entries. | Leaving them out would break the documented promise that an export holds every position. The released guide already filters by `kind`. A batch record without log entries of its own needs a new format. |

## What remains

| Limit | Cause |
| --- | --- |
| With one observer, or if all that answer lie, a history can lack an entry. | Format 1 commits to no index by account. |
| A majority of a Python client's servers can deny an account. | The state tree is in order of creation, so it has no proof of absence. |
| A node can reuse a bearer token that it received. | Preventing it needs signed requests or a token for each server. `init` gives no `submit` scope to a token that nodes see. |

## Changes to existing tests

| Test | Finding |
| --- | --- |
| `test_tools_import.py` | No longer checked that replaced ids are `expired`. Restored, for every replaced id. |
| `test_tools_export.py` | Stopped importing its extreme values. They have their own import test now. |
| `lookups.rs` | Accepted any extra entry in a receipt. Now only an outcome's neighbors. |
| `test_recover.py` (new) | Its state-sync case could not start, and with a valid setting it replayed instead. It now asserts the sync. |

The other changes that were read follow a deliberate change of behavior, or are stricter.
The fixtures of the consensus scenarios were not read.
