# The window collapses when the disks slow down after the start

**Found by** the independent test under stress at cf09303. It is the probable cause of K47.

**How it showed.** Once syncs took 60 ms, 25,000 transfers/s fell to 17,000. Sequencers that started on equally slow disks carried the load.

**Cause.** The target latency follows the lowest block latency, which rose by 0.1 ms for each small block. The target stayed below the latency without any queue.

**Fix.** A window near its minimum causes almost no queue. If it still misses the target, the next block's latency is adopted, up to 200 ms.

**Attempts.** A rise of a quarter for each small block, and a doubling at the minimum, both took over 20 s in the simulator, because a term times only about two blocks.
A minimum over the last seconds was rejected, because it follows the queue of an ordinary overload.

**Tests.** `rate_is_kept_when_the_disks_slow_down_after_the_start` and `tests/cases/stress/window_collapses_after_disks_slow_down.py`.
