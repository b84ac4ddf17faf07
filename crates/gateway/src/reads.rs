//! The reads of the HTTP API through the verifying client, at a height that never decreases.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use attestlog_api::scheduling::find_party;
use attestlog_api::{ApiState, BlockPage, IdState, LookupReply, QueryService, async_trait};
use attestlog_client::{AccountsProof, LookupResult, Reader, Receipt};
use attestlog_types::epoch::EpochChain;
use attestlog_types::health::{HealthProblem, NodeSummary, ProblemKind};
use attestlog_types::wire::{Answer, BlockSelector, Query, QueryError, QueryReply};
use attestlog_types::{Currency, CurrencySource, Genesis, Header, NodeIndex, TransferId};

use crate::block_tail::BlockTail;
use crate::health::GatewayHealth;
use crate::height_waits::HeightWaits;
use crate::metrics::Metrics;
use crate::proofs::prove_lookup;
use crate::renewal::renew_header;
use crate::status::{read_node_summaries, read_status};

const FENCE_RETRY_DELAY: Duration = Duration::from_millis(50);

/// The state of the read routes that only a gateway has.
#[derive(Clone)]
pub(crate) struct ReadState {
    pub api_state: ApiState,
    pub reads: Arc<VerifiedReads>,
}

impl AsRef<ApiState> for ReadState {
    fn as_ref(&self) -> &ApiState {
        &self.api_state
    }
}

pub(crate) struct VerifiedReads {
    /// Runs no round: the routes have run one, or the caller has passed `min_height`.
    reader: Reader,
    fresh_reader: Reader,
    /// Like `reader`, for the threads of low priority.
    background_reader: Reader,
    tail: Arc<BlockTail>,
    height_waits: Arc<HeightWaits>,
    metrics: Arc<Metrics>,
    health: Arc<GatewayHealth>,
    is_past_fence: AtomicBool,
}

impl VerifiedReads {
    /// Reads get `NotReady` until the restart fence has passed.
    pub fn start(reader: Reader, metrics: Arc<Metrics>, health: Arc<GatewayHealth>) -> Arc<Self> {
        let background_reader = reader.create_isolated_reader().with_min_height(0);
        let reads = Arc::new(Self {
            tail: BlockTail::new(background_reader.clone()),
            height_waits: HeightWaits::new(reader.clone()),
            background_reader,
            reader: reader.with_min_height(0),
            fresh_reader: reader,
            metrics,
            health,
            is_past_fence: false.into(),
        });
        tokio::spawn(reads.clone().pass_restart_fence());
        reads
    }

    fn get_reader(&self) -> &Reader {
        if find_party().is_some() { &self.background_reader } else { &self.reader }
    }

    /// Raises the floor height to at least every height that an earlier process could have reported.
    async fn pass_restart_fence(self: Arc<Self>) {
        while let Err(error) = self.get_reader().confirm_fresh_height().await {
            tracing::debug!(%error, "cannot pass the restart fence");
            tokio::time::sleep(FENCE_RETRY_DELAY).await;
        }
        self.is_past_fence.store(true, Ordering::SeqCst);
        tracing::info!(height = self.get_reader().get_floor_height(), "the gateway answers reads");
    }

    /// Waits until the floor height is at least `min_height`. Proving that height first, instead of only
    /// passing it to the nodes, keeps the next read from stating a lower one.
    async fn admit_read(&self, min_height: u64) -> Result<(), QueryError> {
        if !self.is_past_fence.load(Ordering::SeqCst) {
            return Err(QueryError::NotReady);
        }
        if min_height > self.get_reader().get_floor_height() {
            Box::pin(self.height_waits.wait_for_height(min_height)).await?;
        }
        Ok(())
    }

    /// Returns a reader for one read, which is fresh without `min_height`.
    pub async fn prepare_reader(&self, min_height: Option<u64>) -> Result<&Reader, QueryError> {
        match min_height {
            Some(min_height) => self.admit_read(min_height).await?,
            None => drop(self.confirm_fresh_height().await?),
        }
        Ok(self.get_reader())
    }

    async fn answer_query(&self, query: Query) -> Result<QueryReply, QueryError> {
        let reader = self.get_reader();
        // The floor height may rise during the read, and an absence holds only where the nodes were asked.
        let start_height = reader.get_floor_height();
        let answer = match query {
            Query::Status => return Ok(read_status(reader, self.collect_problems()).await),
            Query::Account { id, with_proof } => return read_account(reader, id, with_proof).await,
            Query::Lookup { ids } => {
                let (height, results, detail) = self.read_id_results(&ids).await?;
                let mut answer = prove_lookup(reader, &ids, &results).await;
                answer.detail = detail.unwrap_or_default();
                return Ok(QueryReply { height, answer: Answer::RelayedLookup(Box::new(answer)) });
            }
            Query::Finality(selector) => Answer::Finality(Box::new(reader.read_finality(selector).await?)),
            Query::Blocks { from_height, max_bytes, wait_ms } => {
                let batch =
                    reader.read_blocks(from_height, max_bytes, Duration::from_millis(wait_ms.into())).await?;
                let blocks =
                    batch.iter().flat_map(|batch| &batch.blocks).map(|block| block.as_bytes().clone());
                Answer::Blocks {
                    blocks: blocks.collect(),
                    finality: batch.map(|batch| Box::new(batch.finality)),
                }
            }
            Query::HeaderConfirmations { height } => {
                Answer::HeaderConfirmations(reader.collect_header_confirmations(height).await?)
            }
            Query::EpochConfirmations { nonce } => {
                Answer::EpochConfirmations(reader.collect_epoch_confirmations(nonce).await?)
            }
            Query::AccountDenials(request) => {
                Answer::AccountDenials(reader.collect_account_denials(request).await?)
            }
            Query::Fact { subject, height: None, with_signature: false } => {
                let claim = Box::new(reader.read_fact(subject).await?);
                return Ok(QueryReply {
                    height: claim.height,
                    answer: Answer::Fact { claim, signature: None },
                });
            }
            Query::Fact { subject, height: None, .. } => {
                Answer::Statement(Box::new(reader.read_statement(subject).await?))
            }
            Query::Fact { .. } => {
                return Err(QueryError::Invalid("only nodes state a fact at a given height".into()));
            }
            Query::Attestation(request) if request.min_height > start_height => {
                return Err(QueryError::HeightNotReached {
                    min_height: request.min_height,
                    height: start_height,
                });
            }
            Query::Attestation(request) => Answer::Attestation(reader.collect_attestation(request).await?),
            Query::Entries { position, count } => {
                // The receipts may share their proof with other entries.
                let select_entries = |receipts: Vec<Receipt>| {
                    let indexes =
                        Vec::from_iter(receipts.iter().map(|receipt| receipt.get_block_receipt().1));
                    let selected = receipts[0].get_block_receipt().0.select_entries(&indexes);
                    Box::new(selected.expect("the proof was verified"))
                };
                Answer::Entries(reader.read_entries(position, count as usize).await?.map(select_entries))
            }
            Query::Signer { public_key } => Answer::Signer(reader.find_signer(public_key).await?),
            Query::AccountHistory(query) => return Ok(reader.read_history_page(query).await?.into_reply()),
            Query::PastBalance { account, time_us } => {
                Answer::PastBalance(reader.read_past_balance(account, time_us).await?)
            }
            Query::Reports => reader.query_any_node(Query::Reports).await?.answer,
            Query::EpochProofs { from_epoch } => {
                Answer::EpochProofs(reader.get_epochs().get_link_page(from_epoch))
            }
            Query::BoundaryLink { height } => {
                Answer::Finality(Box::new(reader.read_boundary_link(height).await?))
            }
            Query::CompactLookup { .. } => {
                return Err(QueryError::Invalid("only nodes answer a compact lookup".into()));
            }
            Query::Delays => return Err(QueryError::Invalid("only sequencers measure delays".into())),
            Query::Traces { .. } => return Err(QueryError::Invalid("only nodes keep traces".into())),
            Query::Renewal { height } => Answer::Renewal(Box::new(renew_header(reader, height).await?)),
            Query::RenewalSignature { .. } | Query::HeaderPath { .. } => {
                return Err(QueryError::Invalid("only nodes answer the steps of a renewal".into()));
            }
            Query::Readiness => return Err(QueryError::Invalid("only nodes take part in an epoch".into())),
            Query::Holdings => {
                return Err(QueryError::Invalid("only nodes hold blocks".into()));
            }
            Query::FreshnessProof { nonce } => Answer::FreshnessProof(reader.prove_freshness(nonce).await?),
            Query::FreshHead { nonce } => {
                let round = reader.prove_freshness(nonce).await?;
                Answer::FreshHead { round, head: reader.get_verified_head().into() }
            }
            Query::CommitHeight | Query::CommitStatement { .. } => {
                return Err(QueryError::Invalid("only verifiers have a commit height".into()));
            }
            Query::Accounts { ids, .. } => {
                let AccountsProof { proof, finality, .. } = reader.read_accounts_proof(ids).await?;
                let height = finality.header.height;
                let answer = Answer::Accounts { proof, finality: Some(Box::new(finality)) };
                return Ok(QueryReply { height, answer });
            }
            Query::StateManifest { .. } | Query::StateChunk { .. } => {
                return Err(QueryError::Invalid(
                    "the gateway does not serve whole states; ask a node".into(),
                ));
            }
        };
        let height = match &answer {
            Answer::Blocks { finality: None, .. } | Answer::Signer(_) => start_height,
            _ => reader.get_floor_height(),
        };
        Ok(QueryReply { height, answer })
    }

    /// Returns the read height, the results, and the cause of the unconfirmed ones.
    async fn read_id_results(
        &self,
        ids: &[TransferId],
    ) -> Result<(u64, Vec<LookupResult>, Option<String>), QueryError> {
        let mut detail = None;
        let mut results = vec![LookupResult::Pending; ids.len()];
        let is_pending = |result: &LookupResult| matches!(result, LookupResult::Pending);
        // `pending` holds only at the height that the nodes were asked for. An outcome above that height
        // raises the floor, so the rest is asked again. Each repetition has fewer ids.
        loop {
            let height = self.get_reader().get_floor_height();
            let indexes: Vec<_> = (0..ids.len()).filter(|index| is_pending(&results[*index])).collect();
            let pending_ids: Vec<_> = indexes.iter().map(|index| ids[*index]).collect();
            let mut is_consistent = true;
            let (new_results, new_detail) = self.get_reader().lookup_ids_with_detail(&pending_ids).await?;
            detail = detail.or(new_detail);
            for (index, result) in indexes.into_iter().zip(new_results) {
                is_consistent &=
                    !matches!(&result, LookupResult::Found(receipt) if receipt.get_height() > height);
                results[index] = result;
            }
            if !results.iter().any(is_pending) {
                return Ok((self.get_reader().get_floor_height(), results, detail));
            }
            if is_consistent {
                return Ok((height, results, detail));
            }
        }
    }

    fn collect_problems(&self) -> Vec<HealthProblem> {
        let mut problems = self.health.list_problems();
        if !self.is_past_fence.load(Ordering::SeqCst) {
            problems.push(HealthProblem::new(
                ProblemKind::Starting,
                "waiting for a quorum of verifiers to confirm the final height",
            ));
        }
        problems.extend(self.metrics.failures.list_problems());
        problems.sort_by_key(|problem| problem.kind);
        problems
    }
}

async fn read_account(reader: &Reader, id: u64, with_proof: bool) -> Result<QueryReply, QueryError> {
    let (read, terms_proof) = match with_proof {
        true => Box::pin(reader.read_account_with_terms_proof(id)).await?,
        false => (reader.read_account(id).await?, None),
    };
    let (account, terms_proof) = (read.get_state().copied(), terms_proof.map(Box::new));
    let proof = with_proof.then(|| read.build_proof()).flatten().map(Box::new);
    Ok(QueryReply { height: read.height, answer: Answer::Account { account, proof, terms_proof } })
}

#[async_trait]
impl QueryService for VerifiedReads {
    async fn run_query(&self, min_height: u64, query: Query) -> Result<QueryReply, QueryError> {
        if !matches!(query, Query::Status | Query::EpochProofs { .. }) {
            self.admit_read(min_height).await?;
        }
        // A future is as large as its largest branch, so balance reads do not share one with the rest.
        match query {
            Query::Account { id, with_proof } => read_account(self.get_reader(), id, with_proof).await,
            _ => Box::pin(self.answer_query(query)).await,
        }
    }

    async fn confirm_fresh_height(&self) -> Result<u64, QueryError> {
        self.admit_read(0).await?;
        Ok(self.get_reader().confirm_fresh_height().await?)
    }

    fn get_epochs(&self) -> EpochChain {
        self.reader.get_epochs()
    }

    async fn read_time_us(&self) -> Result<u64, QueryError> {
        let message = "the cluster's time is unknown: no quorum of verifiers has answered this gateway";
        self.reader.read_time_us().await.ok_or_else(|| QueryError::Unavailable(message.into()))
    }

    fn is_fresh_by_default(&self) -> bool {
        true
    }

    async fn read_fresh_account(&self, id: u64, with_proof: bool) -> Result<QueryReply, QueryError> {
        self.admit_read(0).await?;
        read_account(&self.fresh_reader, id, with_proof).await
    }

    fn encode_metrics(&self) -> String {
        let is_ready = !self.collect_problems().iter().any(|problem| problem.kind.blocks_readiness());
        self.metrics.encode_text(is_ready, self.get_reader().get_floor_height())
    }

    async fn list_problems(&self) -> Result<Vec<HealthProblem>, QueryError> {
        Ok([self.collect_problems(), self.health.list_node_reports()].concat())
    }

    async fn survey_nodes(&self) -> BTreeMap<NodeIndex, NodeSummary> {
        read_node_summaries(&self.reader).await
    }

    fn record_readiness_probe(&self) {
        self.health.record_readiness_probe();
    }

    async fn wait_for_min_height(&self, min_height: u64) -> Result<(), QueryError> {
        self.admit_read(min_height).await
    }

    async fn read_header(
        &self,
        min_height: u64,
        selector: BlockSelector,
    ) -> Result<(u64, Header), QueryError> {
        self.admit_read(min_height).await?;
        let reader = self.get_reader();
        let known_header = match selector {
            // Only the stream keeps the floor height current.
            BlockSelector::Latest if self.tail.is_streaming() => reader.get_floor_header(),
            BlockSelector::Position(position) => self.tail.find_header(position),
            _ => None,
        };
        let header = match known_header {
            Some(header) => header,
            None => reader.read_finality(selector).await?.header,
        };
        Ok((reader.get_floor_height(), header))
    }

    async fn read_blocks(
        &self,
        min_height: u64,
        from_height: u64,
        max_bytes: u32,
        wait_ms: u32,
    ) -> Result<BlockPage, QueryError> {
        let wait = Duration::from_millis(wait_ms.into());
        self.admit_read(min_height).await?;
        let blocks = match self.tail.read_blocks(from_height, max_bytes as usize, wait).await {
            Some(blocks) => blocks,
            None => {
                let batch = self.get_reader().read_blocks(from_height, max_bytes, wait).await?;
                batch.map(|batch| batch.blocks).unwrap_or_default()
            }
        };
        Ok(BlockPage { height: self.get_reader().get_floor_height(), blocks })
    }

    async fn read_currencies(
        &self,
        _genesis: &Genesis,
        min_height: u64,
        sources: &[CurrencySource],
    ) -> Result<Vec<Option<Currency>>, QueryError> {
        self.admit_read(min_height).await?;
        Ok(self.get_reader().read_currencies(sources).await?)
    }

    async fn look_up_ids(&self, min_height: u64, ids: &[TransferId]) -> Result<LookupReply, QueryError> {
        self.admit_read(min_height).await?;
        let (height, results, detail) = self.read_id_results(ids).await?;
        let expired = ids.iter().zip(&results).filter(|(_, result)| matches!(result, LookupResult::Expired));
        let expired_ids: Vec<_> = expired.map(|(id, _)| *id).collect();
        let expiry_proof = match expired_ids.is_empty() {
            true => Vec::new(),
            false => self.get_reader().collect_absence_statements(&expired_ids).await?,
        };
        let states = results.into_iter().map(IdState::from).collect();
        Ok(LookupReply { height, states, absence: None, expiry_proof, detail })
    }
}
