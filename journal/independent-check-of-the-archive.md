# An independent check of the archive

A model that wrote none of the archive read it for lost data and wrong answers, and against the documentation of S3 and the source of `object_store` 0.14.3.
It then followed the docs on clusters of six processes, with retentions of 2 to 8 s. It found one way to lose an archived payment, and none to a false `expired`, a wrong balance or a double payment.
Most findings lie between the archive and an upgrade, a recovery or an expiry.

## Findings

**A recovery could drop archived payments while the archive's volume was not mounted.** A restored writer has no record of its archive, so it began an empty one in a writable mount point.
Every node listed that, and `recover propose` saw no later block. It now waits until the log runs (`tests/test_unmounted_archive.py`). By the code, two variants remain: a restored verifier that writes archives and is restarted
before the recovery, since its disk no longer counts as restored, and a wiped writer, which would prune into the mount point. Creating an archive only on the operator's command would end both.

The others are fixed. "Run" means that the scenario failed on real processes, and passed with the fix.

| Finding | Evidence |
| --- | --- |
| `recover` took a missing directory or bucket for an empty archive, and dropped an archived payment. | Run with stopped nodes, and with running ones that cannot create the directory |
| At the first start after 0.3.0, a writer began an archive in the mount point of its unmounted volume and pruned into it. The real archive kept a hole. | Run |
| An upgraded node that listed a new archive before its writer had filled it accepted the loss of existing blocks for good. It then reported no problem when those objects were deleted. | Run |
| `audit --replay` called an archive invalid once the log had passed a snapshot that a recovery had replaced. | Run |
| After two recoveries from one backup, no audit of the archive passed, even with the checkpoint, and `restore` and `expire` ignored `epochs.bin`. | Run |
| `recover --without-archives` said that no later blocks were known, and listed no lost payment. | Run |
| An archive that replaced an expired one lacked the expiry's marker and the earlier states. It failed an audit, and the restore of a node without retention. | Run |
| A host without CA certificates got "an AWS_* variable is invalid". | Run |
| Two locations that were one counted as two copies: through a symbolic link, or with `AWS_VIRTUAL_HOSTED_STYLE_REQUEST` and an endpoint, where the client ignores the bucket's name. | The link was run before the fix. The rest was read. |
| Writes had no checksum header, which a bucket with Object Lock requires. | Read |
| The docs' example had buckets in two regions, but a node had one `AWS_REGION`, and the client follows no redirect to another. | Read |
| A directory's `archive.json` needed a hard link, which many network file systems lack. | Read |

## S3 and `object_store`

| Topic | Result |
| --- | --- |
| Conditional writes | Only `archive.json` uses `If-None-Match: *`. The client retries a 409, and turns 412 and 304 into `AlreadyExists`. The descriptor is read again, so a server that ignores the condition weakens only the race of two new clusters. |
| Listing | The client follows continuation tokens, and ends each prefix with `/`. An audit passed with 2,100 other keys before a day's objects. A directory's listing omits an entry whose `stat` fails, which can only make blocks look missing. |
| Sizes | No multipart upload. The largest objects, about 256 MiB, are far below the 5 GiB of one `PUT`. |
| Retries | 5xx, 408, 429 and failed connections, four times. A plain `PUT` is also repeated after a timeout, which is safe because the name determines the bytes. |
| Timeouts | 120 s for each attempt, and no new attempt after 180 s, so a call can take 240 s. An object of 256 MiB needs 18 Mbit/s. |
| Errors | A missing bucket and a missing key are both 404. Reading the descriptor tells them apart before a read-back counts. A 403 is an outage, never damage. |
| Credentials | `check_credential_source` mirrors the builder's five branches, so the instance metadata service is asked only with `AWS_METADATA_ENDPOINT`. This was read, not run. |
| TLS | An audit passed over TLS 1.2 and 1.3 with a private CA in `SSL_CERT_FILE`, and refused an unknown issuer. |
| Directories | With `with_fsync`, the client syncs the file, its directory and each new parent. |

## What else was run, and passed

- An upgrade from 0.3.0 with one `archive_directory` and two new archives. All three became whole, and the gateway found the first payment.
- Imports of a 0.3.0 archive without its manifest, without a segment, and with a damaged segment. Each kept every other block.
- A restore of an older backup beside archives that reach further, and its recovery. Replaced payments were `expired`, kept ones had receipts, and `balance_after` was right.
- An expiry of both archives beside running nodes. An expired payment and its retry were `unknown`, its period's history was refused, and a later past balance was right.

## Tests that the change deleted or loosened

The deleted tests of keepers, consents and lifetimes went with their mechanism. A cluster whose verifiers discard blocks [has less protection than before](history-gate-with-archives.md#what-is-no-longer-protected). Three checks were lost while their code remained:

| Check | State |
| --- | --- |
| An old archive whose manifest trails its segments | Tested again |
| A backup while the node prunes, at 24 points | Only one point is tested. |
| A crash at each write to the archive | Only the pruner's side is tested at each operation. An object is one rename or one `PUT`, but no test interrupts the import in place between its renames. |

## Not covered

- No remote service: AWS's answers are from its documentation and from bug reports. Nothing ran with Object Lock, versioning or a storage class that needs a restore before a read.
- The gate's rule and the archiving of the account index were only read: no scenario filled a whole run of the index. The codecs of frames, index pages and runs were not read.
- No run changed the epoch, killed a process between two steps, or used the default retention and intervals. `tests/test_archive_faults.py` has the first two.
