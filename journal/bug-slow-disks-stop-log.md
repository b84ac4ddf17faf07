# Syncs of a second stop the log

**Found by** the independent test of the core at cf09303, as a lead: with syncs of 1 s on every verifier, no block became final for 19 s.

**Cause.** A block needs two syncs within one view, and the backoff of the progress timeout ends at 2 s.

**Fix.** In a view with a backoff, a verifier adds four times its longest recent sync. With syncs of up to 5 s, the simulator now finalizes blocks about once a minute, and before not at all.
A higher limit for the backoff was rejected, because liars can cause the backoff and would get the long views. So would a measure of other verifiers' latency.

**What remains.** The allowance applies only in one view of five, after two failed cycles. An independent test of this fix saw no block in 35 s with syncs of 2 s, and one after 82 s with syncs of 3 s.
`tests/cases/stress/slow_syncs_stop_payments.py` is expected to fail.

**Limit.** If verifiers with fast disks hold a third of the stake and are no quorum, they still end every view after 2 s.

**Test.** `log_advances_although_every_sync_outlasts_the_longest_progress_timeout`.
