# A keyed request while the capacity for keys is full

## The problem

A second reader found it by reading. When the ledger cannot bind a key, it rejects the group with `capacity_exceeded`, and the clients passed that
on as final. The docs say to answer a rejection with a new key. But the key is unbound, so an earlier attempt that was `pending` can still enter a
block once capacity is free, and the backend pays twice. It is the same mistake as answering `expired` to a keyed request.

## Options

| Option | Verdict |
| --- | --- |
| State the exception in the docs | Done first, and no fix. |
| A result code of its own | Exact, but a keyed rejection would still need special handling in each client, beside a change to the format, both models and both packages. |
| Retry with new ids until the timeout | Up to 100 log entries for each request, just when the ledger is at a limit. |
| **Retry once with new ids** | If another capacity was full, the key is bound, and the retry gets `duplicate_key` and so the first, final outcome. A second `capacity_exceeded` is reported as `pending`. |

It costs one more entry for each such request. `pending` is always safe: the backend repeats the request under the same key.

## Refusal at the origin

The retry grew to four log entries for each refused payment: the attempt, a key lookup of two entries, and the second attempt. Backends repeat `pending`, so 431,600 refused
payments wrote 1.7 million entries in 5 s. The origin now refuses them before they enter its stream (`replica/src/key_gate.rs`). The rule and the retry stay, for what passes.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where | In the intake's step, after the signatures | The executor's review runs when no request waits, so the leader often has the envelope first. Omitting it at the leader would need a new excuse in the censorship reports. |
| Is the key bound? | The filter alone: a key with a matching cell passes | Reading the run would put the disk on the intake's thread. |
| An envelope with other groups too | Returned once with flags. The client splits it, or resends it unchanged, and it then passes. | Refusing it for good would refuse the bound keys in an envelope that was signed elsewhere. |
| When the client answers | Once every connected sequencer has refused | After one refusal, a liar could fail any keyed payment. After the timeout, refused payments would fill a gateway's capacity. |
| Keys expire from a full queue | Whole envelopes pass, and their excess is repaid from later blocks' free keys | Passing everything while one key is free would log most of the traffic. Passing only envelopes that fit would leave the capacity just short of full, so that no status names it. |

With `max_keys` full, `bench --rate 10000 --duration 4s --unlinked --keys` on two sequencers had 40,001 payments refused, and the log grew by 126 entries, the number that `bench` signed beside them.

The client packages take no gateway's word, and had relied on the logged rejection, so they waited for their timeout. They now end the call once every gateway names the cause. Packages of 0.3.0 still wait.
