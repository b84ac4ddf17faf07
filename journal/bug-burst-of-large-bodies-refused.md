# A short burst of large requests got a false 429

**Found by** a test after public reports about similar systems, at 602a616d. On two cores, 592 of 900 requests of 200 transfers got 429, although the whole
burst was answered in 0.71 s and was within the token's share.

**Cause.** A body was refused if the queue's length times the mean time in a parser slot exceeded 2 s. That time includes the wake-up of a busy async worker
and any preemption, which are longer than the parse. The mean has a weight of 1/8, so one delay of 18 ms refuses a queue of 900 (calculated).

**Fix.** The parsers' queue has no estimate. The quota on received bytes already bounds it, and a body that has really waited 4 s gets 429. With that, five
such bursts got no 429, and took 1.3 to 1.6 s each on a loaded machine.

**Rejected**, without building it: starting the clock when the parse starts. Preemption still counts, and so does one body of 4 MiB before many of 17 KiB.

**The same kind.** The slots for reads keep their estimate. A read holds its slot for far longer than a wake-up, no byte quota bounds those queues, and the client
repeats what a node sheds.

**Test.** `one_preempted_parse_gets_no_body_of_a_short_burst_refused`.
