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
| A faulty successor proposes a rival | In principle, once a blocking set of honest verifiers has signed. Timeouts would sign their tips, and a rival would need a quorum's statement that it did not sign the block. That changes the handover certificate, and adds a round to failovers. It has not been tried. |

**Tests**, both expected to fail: `tests/cases/core/k50_signed_block_replaced.py` and `faulty_successor_displaces_no_block_that_a_blocking_set_signed`.
