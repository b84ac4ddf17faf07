# One wire protocol, and stored data instead of old binaries

**Problem.** An epoch's protocol version selected messages as well as the rules for blocks, and a binary had to speak the previous version. The next release
changes the payment path, so it would have held two. The old messages also had costs of their own: every test run built 0.1.0 and 0.2.0, and a cluster
that had not switched to version 3 kept a weaker clock rule and unsigned freshness rounds.

| Option | Cost |
| --- | --- |
| Keep rolling upgrades from the previous release | Both payment paths in one binary, and tests of their mixtures |
| **Stop the cluster once** | One restart of all nodes, as from 0.1.0 |

## What changed

- The handshake compares a wire version of its own, for equality. It is 200, because 0.3.0 accepts 102 to 104. The refusal keeps its encoding, so each side can print both numbers.
  Only the new binary can name the upgrade step.
- A binary runs every protocol version from 2 on, not only its last two. Otherwise version 4 would have refused the stored clusters of 0.1.0 and 0.2.0.
- Deleted: the short form of holdings with its guessed lifetimes, the unsigned fallback of fresh reads, clock replies without a step budget, unacknowledged reports,
  the vote on a peer that sends no final header, and the refusal of the first Python package by its `User-Agent`. That package can now pay, and then fails to decode its receipt.
- A connected peer's certificates now count only after its final header, without exception.

**Wrong guess.** The fallback of fresh reads seemed unused in the tests. But the packages' mock servers have a genesis of version 2 and refused every signed round, so most of their
tests of restores had only run that fallback. They now sign the rounds.

## What stays, and why

| Code | Reason |
| --- | --- |
| `KEY_RENEWAL_VERSION`, `UNUSED_IDS_VERSION` | Old blocks replay under them. |
| `RECORDED_RECOVERIES_VERSION`, formerly `HOLDINGS_VERSION` | It looked like a message version, but two of its uses ask whether 0.2.0 may have recovered a stored log without recording it. |
| `storage/src/version.rs` | It allows a return to 0.1.0, but it is also what makes any release refuse a directory with newer blocks. Writing version 2 from the start would change the pinned bytes of a new directory. |
| The gaps in the tags of `Query` and `Answer` | Packages send these over HTTP, without a handshake. Closing the gaps would have made an installed package ask other questions. |

## Stored data

| File in `tests/releases` | Written by | Holds |
| --- | --- | --- |
| `0.1.0`, `0.1.0-killed` | `stored_release.py`, `stored_crash.py` | A cluster; an archive, a backup and the tools' files |
| `0.1.0-import-*` | `stored_imports.py` | Clusters with a finished or a killed import |
| `COMMIT-killed` | `stored_epochs.py` | Holds, keys and four epochs, killed under load |
| `COMMIT-recovered` | `stored_recovery.py` | A log that `recover` resumed, an archive across the recovery, a backup from each side of it, and receipts |

The commits are 4fc387a, cf09303 (0.2.0) and 602a616d (0.3.0). Six cases about imports of 0.1.0 became `test_stored_imports.py`, with the same nodes. Their clock continues
from the stored stop, since an import compares only the last 5 days. Two cases that ran 0.2.0 beside newer nodes are gone.
