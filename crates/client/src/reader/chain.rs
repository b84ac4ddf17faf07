//! Reads of headers, and the search for the latest height.

use std::time::Duration;

use attestlog_types::wire::{BlockSelector, Query, QueryReply};
use attestlog_types::{FinalityProof, Header, NodeIndex};
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, timeout_at};

use super::{Candidates, ReadRequest, Reader, Transport, Verdict, check_match, make_mismatch_error};
use crate::ReadError;

/// How long `read_highest_head` waits for the other nodes after the first valid answer.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(250);
/// A live log has a block every 200 ms, so a much older head suggests a node that is cut off or lies.
const MAX_HEAD_AGE: Duration = Duration::from_secs(1);

impl<T: Transport> Reader<T> {
    /// Returns a final header with its proof. With `min_height`, `BlockSelector::Latest` is one node's head.
    pub async fn read_finality(&self, selector: BlockSelector) -> Result<FinalityProof, ReadError> {
        let read = || async { Ok(self.query_finality(selector).await?.1) };
        match selector {
            BlockSelector::TimeUs(time_us) => {
                self.read_immutable(|| self.read_finality_at_time(time_us)).await
            }
            BlockSelector::Latest if self.is_fresh() && self.pinned_node.is_none() => {
                self.confirm_fresh_height().await?;
                let latest = self.get_verifier().get_head();
                let latest = latest.filter(|proof| proof.header.height >= self.get_floor_height());
                match latest {
                    Some(proof) => Ok(FinalityProof::clone(&proof)),
                    None => read().await,
                }
            }
            BlockSelector::Latest => self.read_current(read, |proof| Some(&proof.header)).await,
            _ => self.read_immutable(read).await,
        }
    }

    /// Returns a head that includes everything that any client has been told is final. With `min_height` it
    /// returns the highest head of the nodes that answer.
    pub async fn read_latest_finality(&self) -> Result<FinalityProof, ReadError> {
        if self.is_fresh() {
            return self.read_finality(BlockSelector::Latest).await;
        }
        self.read_highest_head().await
    }

    /// Like `read_latest_finality`, after a wait for `min_height`. A lower head shows where the log ends.
    pub async fn wait_for_head(&self, min_height: u64) -> Result<FinalityProof, ReadError> {
        if min_height > 0 {
            self.with_min_height(min_height).query_finality(BlockSelector::Latest).await.ok();
        }
        self.read_latest_finality().await
    }

    async fn read_highest_head(&self) -> Result<FinalityProof, ReadError> {
        let selector = BlockSelector::Latest;
        let (_, mut latest) = self.query_finality(selector).await?;
        let (committee, query) = (&self.get_committee(), &Query::Finality(selector));
        let request = ReadRequest {
            committee,
            query,
            min_height: 0,
            candidates: Candidates::All,
            timeout: self.timeout,
        };
        let peers =
            self.get_transport().plan_read(&request, false).peers.into_iter().filter(|_| !self.is_pinned());
        let mut replies: FuturesUnordered<_> =
            peers.map(|peer| T::send_query(self, peer, &request)).collect();
        let deadline = Instant::now() + STRAGGLER_TIMEOUT;
        while let Ok(Some(reply)) = timeout_at(deadline, replies.next()).await {
            let min_height = latest.header.height + 1;
            if let Ok(proof) = reply
                .and_then(|it| self.get_verifier().verify_selected_header(selector, min_height, it.answer))
            {
                latest = proof;
            }
        }
        Ok(latest)
    }

    /// Runs `read` after a freshness round. With `min_height` it runs `read` at once, and again if the answer
    /// is old and some node proves a later height.
    pub(super) async fn read_current<V, F: Future<Output = Result<V, ReadError>>>(
        &self,
        read: impl Fn() -> F,
        get_header: impl Fn(&V) -> Option<&Header>,
    ) -> Result<V, ReadError> {
        if self.is_fresh() {
            Box::pin(self.confirm_fresh_height()).await?;
            return read().await;
        }
        let value = read().await?;
        let oldest_fresh_us = self.get_time_us().saturating_sub(MAX_HEAD_AGE.as_micros() as u64);
        let stale_header = get_header(&value).filter(|header| header.timestamp_us < oldest_fresh_us);
        let Some(height) = stale_header.map(|header| header.height) else { return Ok(value) };
        // Boxed, since it is rare and would make the future of every read several times as large.
        Box::pin(self.refresh_floor_height()).await;
        if self.get_floor_height() > height { read().await } else { Ok(value) }
    }

    /// Asks every node at most once in `MAX_HEAD_AGE`, since all answers are old while the log is stalled.
    async fn refresh_floor_height(&self) {
        let mut last_refresh = self.shared.last_refresh.lock().await;
        if self.pinned_node.is_none() && last_refresh.is_none_or(|time| time.elapsed() > MAX_HEAD_AGE) {
            // On failure the caller keeps its answer, which is valid.
            let _ = self.read_highest_head().await;
            *last_refresh = Some(Instant::now());
        }
    }

    /// Only the next header shows that a block is the last one at or before `time_us`.
    async fn read_finality_at_time(&self, time_us: u64) -> Result<FinalityProof, ReadError> {
        // Demotion alone may choose a liar each time.
        let mut liars = Vec::new();
        loop {
            let (node, proof) = self.query_finality_except(BlockSelector::TimeUs(time_us), &liars).await?;
            let next_header =
                match proof.descendants.first().filter(|next| next.height == proof.header.height + 1) {
                    Some(header) => *header,
                    None => {
                        self.query_finality(BlockSelector::Height(proof.header.height + 1)).await?.1.header
                    }
                };
            if next_header.timestamp_us > time_us {
                return Ok(proof);
            }
            self.get_transport().demote_peer(node);
            liars.push(node);
            if liars.len() >= self.get_attempt_limit() {
                return Err(self.make_node_error(node, make_mismatch_error()));
            }
        }
    }

    /// How often to repeat a read whose answer proved false only afterwards.
    pub(super) fn get_attempt_limit(&self) -> usize {
        if self.pinned_node.is_some() { 1 } else { self.get_committee().get_nodes().len() }
    }

    pub(super) async fn query_finality(
        &self,
        selector: BlockSelector,
    ) -> Result<(NodeIndex, FinalityProof), ReadError> {
        self.query_finality_except(selector, &[]).await
    }

    async fn query_finality_except(
        &self,
        selector: BlockSelector,
        excluded_nodes: &[NodeIndex],
    ) -> Result<(NodeIndex, FinalityProof), ReadError> {
        let min_height = self.get_min_height();
        let judge = |node, reply: QueryReply| {
            check_match(!excluded_nodes.contains(&node))?;
            Ok(Verdict::Accept((
                node,
                self.get_verifier().verify_selected_header(selector, min_height, reply.answer)?,
            )))
        };
        self.query_nodes(min_height, Query::Finality(selector), None, judge).await
    }
}
