# `sink --from oldest` failed with the advice to use `--from oldest`

**Found by** the independent test of the last fixes at f0d8f144. It is a regression of [the fix for logical failovers](bug-sink-restarts-from-now.md).

**Cause.** A new server at the same address counts as a failover, so the sink returns to the recorded start. If that is pruned, it must stop, but its error was the general one.

**Fix.** The error names the earlier table's start, and says to delete `sink-starts/` for a new table. No cost.
At first that advice also came during an outage of the cluster, as the independent test of this fix showed.

**Test.** `tests/cases/connectors/sink_advises_oldest_again.py`.
