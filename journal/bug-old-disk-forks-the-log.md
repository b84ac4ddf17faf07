# A verifier on an old copy of its disk votes again

**Found by** the model check, and on real processes by the independent test of the core at cf09303 (K8).

**How it showed.** One verifier of four lied, and an honest one started on an old copy of `data/NAME`. Two transfers were committed at position 1.

**Cause.** A copy is consistent, so storage called it `Intact`, and the verifier counted its own handshake reply. A last batch that was replaced by zeros had the same effect.

**Fix.** After every sync, and before the vote leaves, the writer records the journal's file number and batch count in `nodes/NAME/journal.watermark`.
A journal that ends earlier is `Damaged`. File numbers continue across wipes and restores, so every earlier disk of the node stays behind.
A missing or corrupt watermark proves nothing, or an upgrade would make every verifier amnesiac.

**The first fix caused a hang,** which an independent test of it found. One start on an empty mount point advanced the watermark, so the intact disk
counted as old. A disk now advances it only once it has signed or its amnesia has ended (`late_mount_makes_intact_disk_amnesiac.py`).

That let two disks share a file number. Once a failed start's file could be continued, its first vote lowered the watermark, as a further
independent test showed. A file that ends before the watermark is now never continued.

**Rejected on paper.** A start counter misses a copy taken while the node runs. A view misses votes within a view, and views restart after a restore.
A comparison after the store has opened misses a disk whose first start fails, because each start begins a new file.

**Cost.** One buffered write of 44 bytes for each sync, and one more sync for each journal file.

**What no fix covers.** A rollback of the whole machine restores the watermark too. Take two runs with verifiers A to D, in which D is unreachable.
In the first, A, B and C lose power and restart. In the second, C is down, A, B and D finalize a block, B is rolled back, and A lies by replaying its state of the first run.
B and C have the same disks and get the same messages in both. The first run must continue, so the second does, and forks.
Only memory outside the machine could tell them apart. After a power loss the watermark can also lack its last unsynced writes. Syncing each would double the syncs of a vote.

**Tests.** `tests/cases/core/k8_old_disk_fork.py`, and `crates/storage/tests/storage/watermark.rs`, whose six tests fail without the comparison.
