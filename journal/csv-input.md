# Reading CSV that people supply

Accounts, traces and imports come from spreadsheets, carry money and reach 40 million rows. One module reads them all.

## Parser

| Option | Outcome |
| --- | --- |
| The `csv` crate | Not built. It grows a record without limit, so one unclosed quotation mark reads the rest of the file into memory. |
| `csv-core` with fixed buffers | Chosen. The 64 KiB row limit is the buffer's size, and the reader counts lines itself, so errors name the line that an editor shows. |

The separator is not guessed from character counts. Each of four is tried on the first 20 rows, and the one that yields
every required column name wins. That also skips a title and Excel's `sep=;` line.

## Numbers

A form is accepted only if no locale reads it as another value. `1,234,567` is accepted and `1,234` is not. `100.00` is
refused although it is a whole number: the column is in minor units, and whoever wrote it probably meant 10,000.

## Results

A generator rewrote a five-row accounts file in 67 ways. 31 gave the expected result, none was misread, and 36 were refused
with the cause. One refusal had the same value as the original (`-2.500000E+06`); it stays, because a spreadsheet writes a
12-digit phone number in the same form after dropping digits.

`attestlog init` on 40 million rows with sparse 12-digit ids (1.24 GB) took 9.6, 12.5 and 15.1 s and 1.2 GB of memory, with
the duplicate check, the state root and the synced 397 MB `genesis-accounts.bin`. It uses one core; the 32-core machine was
shared with other load. This runs once for a cluster, so it was not tuned. `--accounts 40000000` took 0.5 s.

## Strict rows

Leniency paid wrong amounts. With release 0.1.0, a stray quotation mark paid 2 of 4 rows, `1,3,2,750,` paid 2, and a file cut
inside its last amount paid the digits that were left, each with exit status 0.

| Question | Decision |
| --- | --- |
| Quotes | `csv-core` has no strict mode, so a five-state checker follows the same bytes. Two stray marks in different rows are valid CSV; a value with a line break and a whole row's separators is therefore refused too. A title may hold stray marks. |
| Field count | Equal to the header's, empty fields included. The old rule, no value beyond the last column, is what let `2,750,` pass. |
| No final line break | Refusing every such file rejects common, complete ones. Accepting them guesses at money. Comparing the last value's length with the others' is a guess as well. So only the last field decides: a closing quotation mark, a keyword, a reference or an ignored column is accepted, and an amount, account, balance or stake is refused unless a control total confirms the amount. |
| Unknown columns | A list of suspicious names (`fee`, `link`) would miss the next one. Every column needs consent by name. |
| Rows above the header | Sorting a sheet with its header puts data there, and it was skipped as a title. Now refused. |

The generator's variants of a payroll (64 and 43, for two column orders), accounts (68), hosts (64), trace (43) and reads (43) file
gave no silent misread. It found one needless refusal, since fixed: a hosts file that ended in a sequencer's empty stake. The
refusals of equal content that remain are scientific notation, an extra column, and a last amount without a line break.
