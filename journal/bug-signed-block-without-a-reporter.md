# A signed block is replaced when no signer reports it

**Open.** **Found by** the independent check of the intake (K50), and again by the independent test of the core at cf09303.

**How it showed.** A sequencer died after its proposal reached one verifier of four, and that verifier was killed. Another block became final at that height. No client had a receipt.

**Cause.** The next sequencer proceeds with a quorum of reports. The table takes each way in which it can still replace a block without a lock.

| Exception | Can it be fixed? |
| --- | --- |
| No signer reports in time | No. Compare a run in which the sequencer dies before it proposes, and verifier V crashes, with one in which V first signs. All others get the same messages. The first must resume within 5 s, so the second certifies a block that was cut without V's. |
| Less than a blocking set reports the block, and does not serve it in time | No. A faulty sequencer can sign a hash without a block, and a faulty verifier can report it. That looks like a slow honest signer, so an unbounded wait lets them stop the log. |
| The block is postdated, or a blocking set cannot reproduce it | No. No quorum would attest it. |
| The successor's own execution fails, and less than a blocking set signed | Only as in the next row, because that successor is faulty. |
| A faulty successor proposes a rival | In principle, once a blocking set of honest verifiers has signed. Timeouts would sign their tips, and a rival would need a quorum's statement that it did not sign the block. That changes the handover certificate, and adds a round to failovers. See below. |

**An attempt: signers refuse a rival.** A verifier attested no block that conflicts with a tip that it had signed above the base. The test of the faulty successor then passed, and seven scenarios failed,
among them `verifiers_locked_on_rival_blocks_converge_without_the_faulty_one`, `log_resumes_after_a_hidden_lock_and_many_rivals` and four of `divergence`. It was removed.

**No rule for the signers alone can work**, whatever releases them. Take four verifiers, of which D is silent. A has signed X in view 1, and B and C have signed the rival Y in view 2.

1. D has crashed, and signed nothing. The second sequencer is honest, did not hear from A in time, and died. A blocking set signed Y, so Y must be kept, and the log needs A's vote for it.
2. D is honest but slow, and signed X. The second sequencer is faulty. A blocking set signed X, so X must be kept.

In the first run D's report reached the second sequencer before D crashed. Unless B and C demanded evidence of that before they signed Y, then A, B, C and the third sequencer hold the same data in both runs.
So a fix makes every verifier check every handover: a quorum's signed reports, and signed evidence for each block that is passed over as unavailable, postdated or irreproducible.
Tips need that evidence too, or a faulty sequencer could backdate one. Nothing shows that this is impossible.

**A second attempt: verifiers check the handover.** The leader broadcast the tips of a quorum of its choice, and verifiers attested only blocks on one chain with all of them. Every quorum has a member of an honest
blocking set, so its block stays. A quorum that omits a tip is itself the evidence against it, so an unavailable block needs no extra round. A verifier dropped a tip once a later view's quorum had omitted it.
The prototype left the reports unsigned. The test of the faulty successor and the other carry-over scenarios passed. Six of the 34 scenarios that were run failed:

| Scenarios | What a complete design needs |
| --- | --- |
| Four of `divergence` stopped the log | Verifiers that signed a block cannot be left out of the quorum when a blocking set dissents from it. The handover must carry those dissents, and every verifier must check them. |
| `rival_blocks_for_different_verifiers_surface_in_the_reports` stopped the log | After an equivocation no quorum's tips are on one chain. Exempting both tips lets a liar extend an honest block in two ways, and the next liar drop it. So the handover must carry headers down to the fork. |
| `log_resumes_after_a_hidden_lock_and_many_rivals` | Not traced. Its liars send no such message. |

The remaining work is those two kinds of evidence, signed reports, their storage, a protocol version and the model. Every rotation would also verify a quorum of further signatures.
That did not fit the time left to test it, so the prototype was removed.

**Tests**, both expected to fail: `tests/cases/core/k50_signed_block_replaced.py` and `faulty_successor_displaces_no_block_that_a_blocking_set_signed`.
