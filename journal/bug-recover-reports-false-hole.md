# `recover` reported a hole in a whole, running log

**Found by** the independent test of the operator's tools at 766eaa6f.

**Symptom.** While the log advanced, about 1 run in 30 said that no log holds the newest height, and advised restoring with a lower `--last-height`.

**Cause.** A node states only its synced blocks as held, so the newest one counts through the node's state. A node offers the state of a new head up to 200 ms late, and `recover` asked once.

**Fix.** It repeats that request for 1 s.

**Cost.** A true refusal takes 1 s longer for each running node above the hole.

**Failed attempt.** The first guess was that the head moves between the two requests, so `recover` read the head again. A trace showed the same head before and after each refusal.

**Test.** `tests/cases/operator/recover_reports_hole_in_running_log.py`. It failed in 3 of 4 runs without the fix.
