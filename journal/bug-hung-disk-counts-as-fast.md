# A hung disk beside a slow one stopped the log

**Found by** the independent test of the core at fa96976b.

**Symptom.** With stakes 3, 3, 2 and 2, the journal of the first verifier hung and the last had syncs of 1.5 s. No block became final in 30 s. With the first verifier killed, payments committed.

**Cause.** A verifier stated only its completed syncs. The hung one still answered pings, so it completed a quorum with fast disks, and [no view was prolonged](bug-slow-disks-stop-log.md) for the slow one.

**Fix.** A verifier also states the age of its running sync.

**Cost.** While a needed verifier's disk hangs, views last up to 180 s. No quorum exists then, and the statement ends with the hang or the process.

**Test.** `payments_commit_while_one_disk_hangs_and_that_of_a_needed_verifier_is_slow` in `crates/simulator/tests/simulator/slow_links.rs`.
