# Liars delay a state sync by timing their replies

**Found by** readings of the code (K63, K55). Neither was run on real processes.

| Cause | Fix |
| --- | --- |
| Any reply with data postponed every retransmission by 1 s, so a liar could delay a lost request until its timeout of 10 s. | Without data from a blocking set, a retransmission follows within 2 s. |
| Liars that served chunks fastest had the earliest turns for the id window, and could be silent for 500 ms each. | The end of a download returns the peers that answered to the secret order. |
| Within one download, liars that were the fastest peers got consecutive turns. | Every second hedge follows the secret order, among the peers whose last reply took at most 250 ms. |

**Cost.** Such a hedge may go to a slower peer. The bound stays statistical: each liar that is asked costs 500 ms.

**Rejected.** Ignoring the latency altogether would give a third of all requests to known liars, each of which blocks the id window for 500 ms.

**Tests.** The unit tests in `crates/catchup/src/requests.rs`.
