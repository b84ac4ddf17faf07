//! Reads a running cluster through the client, which fails over between nodes.

use std::time::Duration;

use anyhow::{Context, Result};
use attestlog_client::{
    HistoryPage, HistoryQuery, NodeError, PastBalance, ReadError, Reader, VerifiedManifest,
};
use attestlog_types::epoch::EpochChain;
use attestlog_types::stored_proof::StoredProof;
use attestlog_types::wire::{BlockSelector, MAX_WAIT_MS};
use attestlog_types::{Currency, CurrencySource, FinalityProof, Header};
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::runtime::Runtime;

use super::{EncodedBatch, LogAccess, OfferedState, REQUEST_BYTES};
use crate::connection::create_runtime;

pub struct ClusterAccess {
    reader: Reader,
    min_height: Option<u64>,
    runtime: Runtime,
}

impl ClusterAccess {
    /// With `min_height`, no read needs a quorum.
    pub fn new(reader: Reader, min_height: Option<u64>) -> Result<Self> {
        let reader = if min_height.is_some() { reader.with_min_height(0) } else { reader };
        Ok(Self { reader, min_height, runtime: create_runtime()? })
    }

    /// Returns whether any node answers reads. Fails if none does and one refused the connection.
    pub fn has_ready_node(&self) -> Result<bool> {
        let (links, result) = (self.get_epochs().get_links(0), self.ask_members());
        let has_new_links = || self.runtime.block_on(self.reader.search_epochs()).get_links(0) != links;
        if !matches!(result, Ok(true)) && has_new_links() { self.has_ready_node() } else { result }
    }

    fn ask_members(&self) -> Result<bool> {
        let nodes = self.reader.get_committee().get_nodes();
        let mut statuses: FuturesUnordered<_> = nodes.map(|node| self.reader.read_status(node)).collect();
        self.runtime.block_on(async {
            let mut result = Ok(false);
            while let Some(status) = statuses.next().await {
                match status {
                    Ok(status) if status.ready => return Ok(true),
                    Err(error @ ReadError::Node { error: NodeError::ConnectionRejected(_), .. }) => {
                        result = Err(error.into());
                    }
                    _ => {}
                }
            }
            result
        })
    }

    pub fn get_epochs(&self) -> EpochChain {
        self.reader.get_epochs()
    }

    /// Returns `None` if the verifiers cannot answer, as while they postpone their index, or after they have discarded the
    /// period. The caller then reads blocks, which reports any failure that is not the index's.
    fn read_index<T>(&self, read: impl Future<Output = Result<T, ReadError>>) -> Option<T> {
        let result = (!self.reader.is_pinned()).then(|| self.runtime.block_on(read))?;
        result
            .inspect_err(|error| tracing::info!("reading blocks instead of the account index: {error}"))
            .ok()
    }

    /// Prefers observers, because serving a state costs its node memory and CPU, and they do not vote.
    async fn read_manifest(&self) -> Result<VerifiedManifest, ReadError> {
        // Any state at or above the floor height will do, which includes the caller's cut-off.
        let reader = self.reader.with_min_height(0);
        for observer in self.reader.get_committee().get_observers() {
            let reader = reader.with_pinned_node(observer).with_timeout(Duration::from_secs(1));
            if let Ok(manifest) = reader.read_manifest(None).await {
                return Ok(manifest);
            }
        }
        reader.read_manifest(None).await
    }
}

impl LogAccess for ClusterAccess {
    fn read_finality(&self, selector: BlockSelector) -> Result<FinalityProof> {
        Ok(match selector {
            BlockSelector::Latest => {
                self.runtime.block_on(self.reader.wait_for_head(self.min_height.unwrap_or(0)))
            }
            _ => self.runtime.block_on(self.reader.read_finality(selector)),
        }?)
    }

    fn make_first_round_optional(&mut self) {
        self.reader = self.reader.with_optional_first_round();
    }

    fn update_epochs(&self, epochs: &mut EpochChain) -> Result<()> {
        *epochs = self.get_epochs();
        Ok(())
    }

    fn renew_finality(&self, _: &EpochChain, height: u64) -> Result<StoredProof<FinalityProof>> {
        let reader = self.reader.with_min_height(0);
        if !reader.is_pinned() {
            return Ok(self.runtime.block_on(reader.renew_header(height))?.into());
        }
        Ok(StoredProof::without_renewal(self.runtime.block_on(reader.read_boundary_link(height))?))
    }

    fn read_batch(&self, parent: &Header, last_height: u64) -> Result<EncodedBatch> {
        let height = parent.height + 1;
        let describe_error = || format!("no node served a valid block at height {height}");
        let read = self.reader.read_blocks(height, REQUEST_BYTES, Duration::from_millis(MAX_WAIT_MS.into()));
        let batch = self.runtime.block_on(read).with_context(describe_error)?.with_context(describe_error)?;
        let blocks = batch.blocks.iter().map(|block| block.as_bytes().clone()).collect();
        Ok(EncodedBatch::from_reply(blocks, batch.finality, parent, last_height))
    }

    fn read_currencies(&self, sources: &[CurrencySource]) -> Result<Option<Vec<Option<Currency>>>> {
        Ok(Some(self.runtime.block_on(self.reader.read_currencies(sources))?))
    }

    fn read_agreed_page(&self, query: HistoryQuery) -> Option<HistoryPage> {
        // A page without balances may be the observers'.
        self.read_index(self.reader.read_history_page(query)).filter(|page| page.balances.is_some())
    }

    fn read_agreed_balance(&self, account: u64, time_us: u64) -> Option<PastBalance> {
        self.read_index(self.reader.read_past_balance(account, time_us))
    }

    fn open_state(&self) -> Result<Option<OfferedState<'_>>> {
        let state = self.runtime.block_on(self.read_manifest())?;
        Ok(Some(OfferedState {
            finality: state.finality.clone(),
            manifest: state.manifest.clone(),
            concurrent_chunk_count: 1,
            read_chunk: Box::new(move |index| {
                Ok(self.runtime.block_on(self.reader.read_chunk(&state, index))?)
            }),
        }))
    }
}
