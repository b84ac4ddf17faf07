# An epoch change turns a past minority dissent into a quarantine

**Found by** the second independent record of clients at cf09303.

**How it showed.** A verifier with 3 of 10 dissented once. When its stake later rose to 4 of 11, every sequencer reported a divergence and failed its probe.

**Cause.** Dissents outlived their epoch, and were summed with the new stakes.

**Fix.** A sequencer discards the dissents and the investigation of an ended epoch.

**Cost.** A minority dissent within 100 ms before a boundary gets no report from the sequencers.

**Test.** `tests/cases/record/old_dissent_quarantines_after_epoch.py`.
