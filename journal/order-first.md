# Sending a block's body before its execution

**Status: built in one form, measured without a gain, and removed.** Commit `df8e8fc6` holds it.

## The problem

The leader executes a block and then sends it, and the verifiers execute it again. The two executions run in series.

## The options

1. **Verifiers execute a body before they have its header**, and attest if their result equals it. That needs bodies without a signature in the core, limits on them, and a
   fetch of the whole block for a dissent. Not built.
2. **Only the transmission starts early.** The leader hands the body to the relays once it has selected it. After the execution it sends the header and the compressed results
   directly, and each node joins the two into an ordinary proposal. The core is unchanged. It took about 170 lines.

A relayed body takes 4 to 15 ms longer than a direct header, which is about as long as the leader needs to apply and hash it. So the header arrives first or nearly so, and the first
option could gain little beyond the second. A small block goes directly, and either option would double its packets to save under 1 ms.

## The measurement

One binary with a switch, on the reference cluster, alternating. Times are in ms. The hosts were the noisiest that were met: each sequencer lost up to 2.9 cores, and the windows
were still too small for the national load, so every run was congested.

| | Early body | Plain |
| --- | --- | --- |
| National load, p50 | 737, 418, 360 | 245, 373, 365 |
| Its build, dissemination and the verifiers' execution | 113, 98, 91 | 69, 112, 93 |
| Overload by 400 submitters, thousands/s | 286, 209 | 193, 90 |
| The same three stages | 90, 87 | 110, 131 |

With 4 verifiers on one machine at 400,000/s, p50 was 33.1 against 33.4, in one run each.

## The decision

Neither option can save more than the leader's build. Once the windows were large enough, that took **3 ms of a typical payment's 94** at the national rate. So the latency
does not pay for 34 more packets a block and a second way to deliver one.

The overload looked better in those runs, so it was repeated on calm hosts: 924 and 898 thousand/s with the early body, against 949 and 910 without. It saved 5 to 8 ms of a loop of about 170,
and gained no rate.
