# Two seconds of read errors deleted every snapshot

Found by the independent test of untried leads at cf09303. With `retention` on every node, no node had the balances after the
next restart.

**Cause.** The scrubber removed a snapshot at the first `EIO`, and the snapshot writer still counted from the removed one.

**Fix.** A failed snapshot is marked, reported and read again every 5 s. A missing or marked newest snapshot makes a new one
due. The file is removed only if it fails again right after another, from which a restart works, was verified. After `EIO`
that other one must be newer. A first version removed it as soon as another passed, which deleted an intact file at the end
of each outage.

**Cost.** A corrupt snapshot stays for one more pass.

**Tests.** `tests/cases/leads/read_outage_deletes_every_snapshot.py`,
`crates/storage/tests/storage/retention/last_copies.rs`.
Also `tests/test_last_copies.py`.
