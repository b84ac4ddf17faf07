# Retries of pruned ids delayed other payments

**Found by** the independent check of the clients' record at cf09303.

**How it showed.** With a frozen observer, eight pruned retries of one token left another token's payment `pending`.

**Cause.** All lookups of a submitter shared four batches, and a batch with one pruned id waited 5.5 s for its possible holder.

**Fix.** Each token has two lanes of lookups. The first ends once a quorum has answered. Old ids that it leaves undecided move to the second, which waits for
every node. Reads of first attempts have a limit for each token.

**Cost.** A pruned id is looked up twice.

**Failed attempt.** Moving every undecided id to the second lane also split the lookups of current ids, which no node has pruned, into more queries.

**Tests.** `record/pruned_retries_delay_other_payments`, `client/tests/mock_cluster/silent_nodes.rs`.
