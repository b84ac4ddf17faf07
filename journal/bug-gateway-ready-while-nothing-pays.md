# A gateway stayed ready while none of its payments committed

**Found by** the independent stress test at cf09303.

**How it showed.** The only sequencer that the gateway reached was paused or cut off from its peers. 15 of 15 probes got 200, and 0 of 134 payments committed.

**Cause.** Readiness believed the sequencer's last claim to accept envelopes, and took finality from any node.

**Fix.** Within 3 s, the gateway must have verified a receipt, or an accepting sequencer must have answered at the latest final height.

**Cost.** An idle gateway asks each accepting sequencer five times a second. A sequencer that follows the log and lies about accepting is not detected.

**Tests.** `stress/gateway_ready_while_nothing_pays`, `tests/test_gateway_readiness.py`.
