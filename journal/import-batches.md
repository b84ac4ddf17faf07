# Where the record of an import lives

## Problem

Release 0.1.0 gave each row a random id and wrote it to `FILE.journal`. With that binary, a three-row file worth 140 paid 280
through a symbolic link, a moved or re-saved copy, and a deleted, emptied or torn journal. Six concurrent imports from three
directories paid 6,033 instead of 2,011. A rerun on a stopped cluster replaced `committed` with `pending`.

The requirement is that only a new batch name pays a row again, also when every local file is gone, on another machine, and
for an edited copy. Format 1 cannot change yet.

## Options

Only the last was built. The others were ruled out by argument, so their numbers are arithmetic.

| Option | Why not |
| --- | --- |
| A journal keyed by content, in the cluster directory or the user's state directory | Another machine has neither, and cannot tell that it lacks them. |
| Ids derived from the batch alone | An id holds a time, and enters a block only within 60 s of it. A later run does not know the first run's time. |
| The same, with times on a 30 s grid and a lookup of every slot | A million lookups for each year of log, and no answer once any block is pruned. |
| Tagged ids found in the payer's history | Needs an observer, which is optional, and nothing proves that it left no entry out. Absence is the very thing to be proven. |
| A scan of the log | 2 TB a year. |
| One marker account for each row, linked to its transfer | The simplest correct design: the ledger itself refuses the repeat. But it costs 52 bytes of every node's memory for each row, permanently (620 MB a year for a monthly payroll of a million), and records no rejections. |
| Marker accounts for each lease, and derived ids | Chosen. 8 accounts for a batch of any size. |

The state is the only thing that can be read by a key alone, survives pruning, and has a compare-and-set (`open_account` in a
linked group). The difficulty was to store a value in it, because a client must learn the lease's time.

| Where the time goes | Outcome |
| --- | --- |
| A balance | Needs an issuer, and so the `administer` permission. |
| The currency field, 14 bits an account | Invented currencies in every report. |
| A log entry | Needs the time to be found. |
| Set membership: one account for each byte, found by 256 reads | Chosen. 4 accounts and 1,024 batched reads. |

## Edited copies

Row ids do not include the batch's name or content hash, only the lease and the row. That lets an import without a name ask
whether any earlier lease paid one of its rows. Three races shaped the rules:

- A row that is absent under a live lease may yet be sent. Waiting for the id window would add 60 s to consecutive imports, so
  a finished lease gets one more marker.
- Batch A is interrupted, an edited copy pays A's unpaid rows, and A resumes. So a resumed or retried batch is also compared with
  the later imports that have no name.
- A lookup can see one member of a linked group before its block is final and the next after. Sending only the unresolved member
  would link it to an unrelated row, so every step takes whole groups.

The reference is not part of a row's identity. A spreadsheet turns `007` into `7`, and a copy may drop the column. The cost is a
refusal, which `--batch` resolves, when a second file pays the same amount between the same accounts.

## Costs

2 sequencers and 4 verifiers on one 32-core machine that was shared with other load (load average 12 to 16), with a million
accounts. The figures are indicative: the versions ran one after the other, not alternately.

| Run | 0.1.0 | Now |
| --- | --- | --- |
| A million rows to a million accounts | 4.9, 4.8, 5.9 s; 159 MB | 7.8, 8.9, 9.0 s; 298 MB |
| Its dry run, which reads each account's currency | | 4.0 s |
| One row with a name, after about 210 imports | | 0.06 s |
| One row without a name, likewise | | 0.75 s |
| 10,000 rows without a name, likewise (2.1 million lookups) | | 45 s one lease at a time; 22 s with four |

The last row is the price of the rule for edited copies, and it grows with the number of imports. A marker for each payer would
skip other payers' leases; it was left out because files with fee rows have many payers, and a name avoids the cost entirely.

A journal of the real 0.1.0 binary, killed after 20,480 of 200,000 rows, was finished by the new one with exactly 179,520 more.

The log gains 8 `open_account` entries for each batch. A script that counts committed entries without checking `kind` sees them.

## From markers to batch records

Format 2 could add a record to the state, so the markers went (they are in commit 614968f). Two designs were considered, and one built.

| Option | Outcome |
| --- | --- |
| The ledger tracks each batch's next row, and skips rows that are sent out of turn | Resumes with no history at all. But it needs a new rule inside envelopes, and gives no way to ask whether another batch paid a row, which the check of edited copies needs. |
| An append-only array of immutable records, appended by a compare-and-set on its length | Chosen. A lease is one record, and the leases, row ids and races above are unchanged. |

A batch now costs 2 log rows instead of 8, and no account. Finding all leases is one query for 4,096 records, where a lease's time
took 1,024 reads. After 210 imports, one row without a name took 0.35, 0.31 and 0.27 s, and with a name 0.07 to 0.08 s (2 sequencers,
7 verifiers, load average about 90). The 0.75 s above comes from another run, so the two are only roughly comparable.

The record that closes a lease names the lease's index. Meaning "the batch's latest lease" would be wrong: a process that loses the
compare-and-set to a retry of the same batch would then close that retry.

What the choice costs: an unfinished batch whose blocks every node has pruned is refused, not resumed. It is never paid twice.

## A new name was too easy a way to pay twice

"A new name pays every row" failed in three ways on commit 4fc387a. A killed import of 0.1.0, rerun with `--batch`, ignored its
journal. A payroll with one corrected cell was refused under its name, and the refusal advised a new name, which paid everyone again.
And a name in another Unicode form was a new name. All three skipped the comparison with other imports, so now every batch passes it.

| How to compare | Outcome |
| --- | --- |
| Look up each row's id under each recent lease, as imports without a name did | Rows times leases: 22 s for 10,000 rows after 210 imports (above). It also cannot list what a batch paid once its file is edited, which a correction needs. |
| A digest of each row in the ledger | Permanent state for each row, which the first design ruled out. Not built. |
| Read the blocks between a lease's record and its end | Chosen. The cost is the traffic while the other imports ran, whatever this file's size. The limit of 20 million lookups went. |

The period is 5 days: longer than a long weekend, and shorter than the week between two payrolls. An unfinished batch with the same
content counts at any age, because its rerun is never a new payment.

A correction keeps the name and takes a lease with another content hash. The file must still hold every paid row, so that changing a
paid amount from 100 to 110 cannot pay 210, and may not have more unpaid rows than were rejected, so that next month's file cannot pass as a correction.

Names are normalized (NFKC, case, invisible characters, spaces, dashes). Older records hold only the hash of a name that was trimmed and
lowercased, so the import also tries the likely spellings of the name against them. A spelling that it misses still meets the comparison of rows.

The dry run calls the ledger's `check_payment` and `check_room` on the accounts that it has read. A copy of the rules in the tool would drift.

## The property test

Its first run of 80 seeds failed on two. In the one that was replayed, the test had put a separator inside a quoted reference and
classed the file as invalid, so it ran without control totals. The file was valid and paid each row once, and the original was then
refused as an edited copy. With such damage classed as valid, the checksum catches it, and all 80 pass.
