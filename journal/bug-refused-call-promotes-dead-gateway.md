# One refused call put an unresponsive gateway first

**Found by** the independent test of the clients at cf09303.

**How it showed.** After one call's 403, the next payment waited 12 s for a standby that did not answer.

**Cause.** Every failure moved its server to the end of the list, also one that was particular to a call.

**Fix.** A refusal, a timeout or an inconclusive reply moves a server only once another has succeeded since.

**Failed attempt.** The move was first derived from the last failure, so each further timeout undid it, and half of a busy client's payments kept waiting
(`clients/paused_gateway_keeps_getting_calls.py`). It is now stored.

**Cost.** Calls that start between a timeout and that success still try the silent server first.

**Test.** `tests/cases/clients/refused_call_promotes_dead_gateway.py`.
