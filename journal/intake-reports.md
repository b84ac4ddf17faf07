# Reports

## Problem

The 5 s promise needs terms to end when a leader does not serve a stream. Overload must list nobody. In 4fc387a, honest sequencers were listed as
censoring in 11 of 12 runs near the limit.

## Options

| Option | Judgement |
| --- | --- |
| Every term is short | Four times the handovers for everyone, and each costs a gap. |
| An unserved report ends a long term | A liar serves exactly the reported envelopes. Reports would have to carry the whole load through the verifiers. |
| Any report makes the term short, and only first-hand evidence lists a leader (chosen) | A false report costs handovers and nothing else. A leader avoids short terms only by carrying the promised rate. |

So there are two kinds of report. One says that the stream lags, and blames nobody. The other says that a block omitted an overdue envelope
although the stream lacked its share.

## What failed

| Version | Fault |
| --- | --- |
| Report whenever the oldest envelope is overdue | An honest overload had 2.2 views a second. A lag is now reported from 400 ms, which exceeds the window's latency. |
| Measure only the oldest envelope's wait | A liar serves a small window just in time, and the backlog grows outside it. The origin also counts its deficit against the promised rate. |
| A starved origin serves only its own stream when it leads | After a pause every origin is starved. Each leader then omitted the other three streams, which blamed it, and an honest sequencer was listed on the reference cluster and in the simulator. Priority is now eight shares. |
| Judge the share by the last block | One share can be smaller than an envelope. It is a decaying sum now. |
| Keep the block interval in the honest term | With blocks every 200 ms, three liars left the honest sequencer two blocks in each rotation, and payments waited over 30 s. |

A wrong guess: the short terms of an overload looked like the cause of its lower rate. With one long term, single signatures reached 132,000/s against
125,000/s. They are a symptom of a window that is too large or a sequencer that is too slow.
