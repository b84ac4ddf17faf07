# A gateway with a slow clock answered new keyed payments with `unknown`

**Found by** the third independent test of the core. 0.2.0 has it too.

**How it showed.** A gateway booted before the quorum, with a wall clock two days slow. Keyed requests without ids got the final `id_too_old`.

**Cause.** It generated their ids from the wall clock, and an id bounds the time in which its request can pay.

**Fix.** It generates ids only once a quorum has told it the time, and answers 503 before. A command with a key and without `--id` waits for that time too.

**Cost.** Such a request is refused during that start, instead of waiting for the quorum.

**Test.** `tests/cases/record/gateway_with_slow_clock_says_unknown.py`.
