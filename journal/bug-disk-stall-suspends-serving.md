# After a disk stall, a node served lagging peers nothing for as long again

**Found by** the independent test of the core at 766eaa6f. A needed verifier was replaying when every disk stalled for 20 s. Writes resumed 27 and 31 s after the disks had returned.

**Cause.** The serving thread rests for as long as each reply took, and counted the stall as work. The other budgets of time measure processor time, estimate it, or limit the debt.

**Fix.** A reply counts for at most 500 ms. Processor time would have left the reads of a slow disk unlimited. The case then resumed after 0.3 s, in one run.

**Cost.** The thread can be busy for more than half of the time if every reply takes over 500 ms.

**Tests.** `reply_that_waited_for_a_stalled_disk_delays_no_later_one`, and the case `stress/disk_stall_suspends_serving`.
