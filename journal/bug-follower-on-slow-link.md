# A package's follower never advanced on a slow link

**Found by** the second independent test of the clients.

**How it showed.** At 1 Mbit/s, a follower that was 60,000 entries behind downloaded 3.7 MB in 30 s and delivered nothing.

**Cause.** Each attempt ended after 7 s, and the next asked for the same 1 MiB.

**Fix.** A request for blocks that uses half of its time quarters the size of the next one, and a quicker one doubles it again. A round of attempts after a timeout gets twice the time, since one block cannot be split.

**Test.** `tests/cases/clients/follower_never_advances_on_slow_link.py`.
