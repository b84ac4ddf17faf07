# A sequencer at its history gate made the gateway unready

**Found by** the second independent test of the clients' record at cf09303.

**Symptom.** Transfers committed through the only running sequencer, while the gateway's readiness probe failed with `no_sequencer`.

**Cause.** The sequencer stated that it accepts envelopes only when it was `ready`, which includes the gate.

**Fix.** It states that whenever it follows the log. It costs nothing.

**Test.** The case `gated_sequencer_makes_gateway_unready`.
