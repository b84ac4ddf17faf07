# A sequencer that rebooted with a slow clock dated payments before an outage

**Found by** the independent test of the core at ba072926. Release 0.2.0 has it too.

**How it showed.** The verifiers were down for 12 s, and the sequencers rebooted meanwhile with slow clocks. Retried payments were dated 12 s before the quorum's return, with no liar.

**Cause.** After 2 s a node without an anchor joins consensus with its wall clock, and it asked for the time only every 500 ms. So it could lead before its first reading.

**Fix.** A sequencer cuts no block while it would not tell clients its time, and asks every 100 ms meanwhile. It still carries blocks over.
[Holding old ids back](bug-late-payment-dated-early.md) prevents the same result, unless the submitter's clock is as slow.

**Cost.** Up to 100 ms and a round trip for the first block after such a reboot.

**Tests.** `sequencers_that_reboot_with_slow_clocks_during_an_outage_date_no_payment_before_it` and `tests/cases/record/rebooted_sequencer_backdates_retry.py`.
