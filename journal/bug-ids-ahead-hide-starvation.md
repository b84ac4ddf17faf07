# Ids that are ahead of the time hide a starvation

**Found by** the independent test under stress at cf09303.

**How it showed.** A backend's clock was 3.9 s fast, and it reached only a skipped sequencer. Payments took 5.7 s.

**Cause.** A sequencer counts as starved when the ids that it reports are 1 s old, and those ids looked new for 4.9 s.

**Fix.** A valid report of ids that are over 100 ms ahead starts a timer. Valid reports count as starvation from 500 ms later, until those ids are 1 s old.
Counting any continuous reports, as suggested, would let each liar keep its turns with the envelopes that it has in flight.

**Cost.** A liar can keep its turns with the help of a client whose clock is fast, as it could already with a signer's key.

**Tests.** `listed_sequencer_gets_its_turn_soon_only_if_the_ids_that_it_reports_cannot_show_their_wait` and `tests/cases/stress/ids_ahead_of_time_hide_starvation.py`.
