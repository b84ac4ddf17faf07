//! The source of the data behind the HTTP reads.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use async_trait::async_trait;
use attestlog_types::epoch::EpochChain;
use attestlog_types::health::{HealthProblem, NodeSummary};
use attestlog_types::receipt::UnknownReason;
use attestlog_types::wire::{Answer, BlockSelector, LookupAnswer, Query, QueryError, QueryReply};
use attestlog_types::{
    AbsenceStatement, Block, BlockReceipt, Currency, CurrencySource, Genesis, Header, NodeIndex, TransferId,
};

/// Answers reads of final data: a node from its own replica, the gateway through the verifying client.
#[async_trait]
pub trait QueryService: Send + Sync + 'static {
    /// Waits up to `wire::MAX_WAIT_MS` for `min_height`, then answers `query`. Must not block the thread.
    async fn run_query(&self, min_height: u64, query: Query) -> Result<QueryReply, QueryError>;

    /// Returns the epochs up to at least that of every answer so far.
    fn get_epochs(&self) -> EpochChain;

    /// Returns the metrics in the Prometheus or OpenMetrics text format.
    fn encode_metrics(&self) -> String;

    /// Returns the problems of the status. Callers without a token reach it, so a service whose status
    /// costs network requests overrides this.
    async fn list_problems(&self) -> Result<Vec<HealthProblem>, QueryError> {
        let reply = self.run_query(0, Query::Status).await?;
        let Answer::Status(status) = reply.answer else { return Err(make_mismatch_error()) };
        Ok(status.problems)
    }

    /// Asks every node for its state, and returns the answers that arrive within `health::SURVEY_TIMEOUT`.
    async fn survey_nodes(&self) -> BTreeMap<NodeIndex, NodeSummary>;

    /// Returns the cluster's time. A service whose status costs network requests overrides this.
    async fn read_time_us(&self) -> Result<u64, QueryError> {
        let reply = self.run_query(0, Query::Status).await?;
        let Answer::Status(status) = reply.answer else { return Err(make_mismatch_error()) };
        let message = "the cluster's time is unknown: too few verifiers answer, or their clocks are before the last block";
        status.find_time_us().ok_or_else(|| QueryError::Unavailable(message.into()))
    }

    /// Called for each request to `/health/ready`.
    fn record_readiness_probe(&self) {}

    /// Runs a freshness round, and returns a final height that covers every receipt that existed at the call.
    async fn confirm_fresh_height(&self) -> Result<u64, QueryError> {
        Err(QueryError::Unavailable("this server runs no freshness rounds".into()))
    }

    /// Returns whether a read with neither `min_height` nor `fresh` is fresh.
    fn is_fresh_by_default(&self) -> bool {
        false
    }

    /// Runs `Query::Account` after a round. A service that batches such reads by round overrides this.
    async fn read_fresh_account(&self, id: u64, with_proof: bool) -> Result<QueryReply, QueryError> {
        self.run_query(self.confirm_fresh_height().await?, Query::Account { id, with_proof }).await
    }

    /// Waits as `run_query` does.
    async fn wait_for_min_height(&self, min_height: u64) -> Result<(), QueryError> {
        self.read_header(min_height, BlockSelector::Latest).await.map(drop)
    }

    /// Returns the read height and a final header. A service that holds headers overrides this to skip the proof.
    async fn read_header(
        &self,
        min_height: u64,
        selector: BlockSelector,
    ) -> Result<(u64, Header), QueryError> {
        let reply = self.run_query(min_height, Query::Finality(selector)).await?;
        let Answer::Finality(proof) = reply.answer else { return Err(make_mismatch_error()) };
        Ok((reply.height, proof.header))
    }

    /// Runs `Query::Blocks`. A service that holds decoded blocks overrides this to skip decoding them.
    async fn read_blocks(
        &self,
        min_height: u64,
        from_height: u64,
        max_bytes: u32,
        wait_ms: u32,
    ) -> Result<BlockPage, QueryError> {
        let reply = self.run_query(min_height, Query::Blocks { from_height, max_bytes, wait_ms }).await?;
        let Answer::Blocks { blocks, .. } = reply.answer else { return Err(make_mismatch_error()) };
        let blocks: Result<_, _> =
            blocks.into_iter().map(|bytes| Block::decode(bytes).map(Arc::new)).collect();
        let blocks = blocks.map_err(|error| QueryError::Unavailable(error.to_string()))?;
        Ok(BlockPage { height: reply.height, blocks })
    }

    /// Resolves `sources`, which are of blocks up to `min_height`. A service for which each account costs a
    /// round trip overrides this.
    async fn read_currencies(
        &self,
        genesis: &Genesis,
        min_height: u64,
        sources: &[CurrencySource],
    ) -> Result<Vec<Option<Currency>>, QueryError> {
        let mut currencies = HashMap::new();
        for &source in sources {
            let Entry::Vacant(vacancy) = currencies.entry(source) else { continue };
            let (mut currency, mut slot) = (None, None);
            if let Some(id) = source.get_account() {
                // Only a proof shows the slot.
                let query =
                    Query::Account { id, with_proof: matches!(source, CurrencySource::GenesisAccount(_)) };
                let reply = self.run_query(min_height, query).await?;
                let Answer::Account { account, proof, .. } = reply.answer else {
                    return Err(make_mismatch_error());
                };
                (currency, slot) =
                    (account.map(|state| state.account.currency), proof.map(|proof| proof.account.slot));
                // A node answers inline, so a long page would otherwise hold this worker.
                tokio::task::coop::consume_budget().await;
            }
            let currency = source.resolve(currency, || slot.is_some_and(|slot| slot < genesis.account_count));
            vacancy.insert(currency.map_err(|error| QueryError::Unavailable(error.to_string()))?);
        }
        Ok(sources.iter().map(|source| currencies[source]).collect())
    }

    /// Runs `Query::Lookup`. One node cannot prove expiry, so only an override returns `IdState::Expired`.
    async fn look_up_ids(&self, min_height: u64, ids: &[TransferId]) -> Result<LookupReply, QueryError> {
        let reply = self.run_query(min_height, Query::Lookup { ids: ids.to_vec() }).await?;
        let Answer::Lookup(answer) = reply.answer else { return Err(make_mismatch_error()) };
        let states = collect_id_states(ids, &answer);
        Ok(LookupReply {
            height: reply.height,
            states,
            absence: answer.absence,
            expiry_proof: Vec::new(),
            detail: None,
        })
    }
}

pub struct BlockPage {
    /// The final height at which the service answered.
    pub height: u64,
    pub blocks: Vec<Arc<Block>>,
}

pub struct LookupReply {
    /// The final height at which the service answered.
    pub height: u64,
    /// One for each requested id, in order.
    pub states: Vec<IdState>,
    pub absence: Option<AbsenceStatement>,
    /// The statements of a blocking set for the ids that are `IdState::Expired`.
    pub expiry_proof: Vec<AbsenceStatement>,
    /// Names the nodes that may hold the ids that are `IdState::Unavailable`.
    pub detail: Option<String>,
}

#[derive(Clone, Debug)]
pub enum IdState {
    /// The id's outcome is `receipt.entries[index]`.
    Logged {
        receipt: Arc<BlockReceipt>,
        index: usize,
    },
    /// A blocking set of verifiers signed the id's absence.
    Expired,
    Unknown(UnknownReason),
    Pending,
    /// The service lacks the part of the history that could hold the id.
    Unavailable,
}

fn collect_id_states(ids: &[TransferId], answer: &LookupAnswer) -> Vec<IdState> {
    let mut states: HashMap<_, _> = answer.unavailable.iter().map(|id| (*id, IdState::Unavailable)).collect();
    states.extend(answer.pruned.iter().map(|id| (*id, IdState::Unknown(UnknownReason::HistoryPruned))));
    for receipt in answer.receipts.iter().cloned().map(Arc::new) {
        for (index, entry) in receipt.entries.iter().enumerate() {
            if entry.result.is_outcome() {
                states.insert(entry.operation.id, IdState::Logged { receipt: receipt.clone(), index });
            }
        }
    }
    ids.iter().map(|id| states.get(id).cloned().unwrap_or(IdState::Pending)).collect()
}

pub(crate) fn make_mismatch_error() -> QueryError {
    QueryError::Unavailable("the answer does not match the query".into())
}
