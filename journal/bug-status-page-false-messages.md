# The status page kept a balance after a sign-out, and showed two false problems

**Found by** an independent test of the page at cf09303.

**How it showed.** With a paused server, a sign-out left the page as it was. A resumed gateway said "the log has stopped" for 0.4 s. After all sequencers
restarted, `history_at_risk` said "stake 0 of 7" for 2 s.

**Cause.** The sign-out relied on a reload. The gateway counted its own pause as a stall. The first block after a stall of over 8 s made every statement of
holdings look outdated.

**Fix.** The sign-out clears the page first. A gateway that notices a gap in its own timer reports `starting` until it has heard from the cluster or run for 3
s. After a jump of the log's time, a new shortage counts as unknown until the next round of statements.

**Cost.** `history_safe` stays false for those 2 s, without a message.

**Tests.** Three in `tests/test_web_page.py`.
