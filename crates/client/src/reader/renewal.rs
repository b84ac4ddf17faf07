//! Collects the signatures of a current quorum on an old header.

use std::collections::BTreeMap;

use attestlog_types::epoch::EpochChain;
use attestlog_types::renewal::{AncestorProof, Renewal, RenewedHeader};
use attestlog_types::wire::{Answer, BlockSelector, Query, QueryReply};
use attestlog_types::{Committee, Header};
use tokio::time::Instant;

use super::statements::collect_quorum;
use super::{Reader, Verdict, check_match, make_mismatch_error};
use crate::ReadError;

/// They span 16 million blocks of format 1, and take 28 MB with a quorum of 21 verifiers.
const MAX_CACHED_HEADERS: usize = 1 << 14;

/// Headers of format 1 have no skip links, so verifiers that have pruned one reach it through a renewal of every
/// 1,024th header above it. Later calls, and the retry of a cancelled one, start from those.
#[derive(Default)]
pub(super) struct RenewalCache {
    /// By height.
    headers: parking_lot::Mutex<BTreeMap<u64, RenewedHeader>>,
    /// Keeps concurrent calls from renewing the same intermediate headers.
    traversal_lock: tokio::sync::Mutex<()>,
}

impl RenewalCache {
    /// Returns the lowest header from `height` on that the verifiers accept as the end of a path.
    fn find_anchor(&self, epochs: &EpochChain, height: u64, boundary: Header) -> (Header, Option<Renewal>) {
        let headers = self.headers.lock();
        let mut candidates = headers.range(height..=boundary.height).map(|(_, renewed)| renewed);
        let current = candidates.find(|it| {
            it.renewal.incarnation == epochs.get_incarnation()
                && epochs.check_current_keys(it.renewal.epoch).is_ok()
        });
        current.map_or((boundary, None), |it| (it.header, Some(it.renewal.clone())))
    }

    fn insert_header(&self, renewed: RenewedHeader) {
        let mut headers = self.headers.lock();
        if headers.len() == MAX_CACHED_HEADERS && !headers.contains_key(&renewed.header.height) {
            headers.pop_last();
        }
        headers.insert(renewed.header.height, renewed);
    }
}

impl Reader {
    /// Returns the final header at `height` with the signatures of a quorum of the latest epoch. If its epoch has
    /// ended, one node that holds the headers from there to the boundary suffices. The timeout applies to each step.
    pub async fn renew_header(&self, height: u64) -> Result<RenewedHeader, ReadError> {
        self.ensure_fresh().await?;
        loop {
            let epochs = self.get_epochs();
            let result = self.renew_in_epoch(&epochs, height).await;
            if result.is_err() {
                // Verifiers of a later epoch sign another digest.
                self.without_rounds().read_finality(BlockSelector::Latest).await.ok();
            }
            if self.get_verifier().is_current(epochs.get_latest()) {
                let renewed = result?;
                epochs.check_checkpoint_reached().map_err(ReadError::CheckpointNotReached)?;
                return Ok(renewed);
            }
        }
    }

    async fn renew_in_epoch(&self, epochs: &EpochChain, height: u64) -> Result<RenewedHeader, ReadError> {
        let (committee, cache) = (epochs.get_latest(), &self.get_transport().renewal_cache);
        let error = match self.collect_renewal(committee, height, None).await {
            Ok(renewed) => return Ok(renewed),
            Err(error) => error,
        };
        let boundary = epochs.get_proof(epochs.find_epoch(height)).ok_or(error)?.boundary;
        let mut traversal_guard = None;
        loop {
            let (anchor, renewal) = cache.find_anchor(epochs, height, boundary);
            let proof = self.read_ancestor_proof(height, anchor, renewal).await?;
            let renewed = self.collect_renewal(committee, proof.path.header.height, Some(proof)).await?;
            if renewed.header.height == height {
                return Ok(renewed);
            }
            cache.insert_header(renewed);
            if traversal_guard.is_none() {
                traversal_guard = Some(cache.traversal_lock.lock().await);
            }
        }
    }

    /// Returns a proof of the header at `height`, or of the one that a full path from `anchor` reaches.
    async fn read_ancestor_proof(
        &self,
        height: u64,
        anchor: Header,
        renewal: Option<Renewal>,
    ) -> Result<Box<AncestorProof>, ReadError> {
        let check_reply = |_, reply: QueryReply| {
            let Answer::HeaderPath(path) = reply.answer else { return Err(make_mismatch_error()) };
            let is_complete = path.header.height == height || (path.header.height > height && path.is_full());
            check_match(is_complete && *path.get_last_header() == anchor)?;
            path.check_links()?;
            Ok(Verdict::Accept(*path))
        };
        let query = Query::HeaderPath { height, last_height: anchor.height };
        Ok(Box::new(AncestorProof {
            path: self.query_nodes(anchor.height, query, None, check_reply).await?,
            renewal,
        }))
    }

    async fn collect_renewal(
        &self,
        committee: &Committee,
        height: u64,
        proof: Option<Box<AncestorProof>>,
    ) -> Result<RenewedHeader, ReadError> {
        // Without a proof, a silent verifier must leave time for the attempt with one.
        let deadline = Instant::now() + if proof.is_some() { self.timeout } else { self.timeout / 4 };
        // A verifier has switched to its new key once the epoch has a final block.
        let min_height = committee.get_base_header().height + 1;
        let proof = &proof;
        let request_signature = |node| async move {
            let query = Query::RenewalSignature { height, proof: proof.clone() };
            let reply = self.get_connections().send_query_until_admitted(node, min_height, query).await?;
            let Answer::RenewalSignature { header, signature } = reply.answer else {
                return Err(make_mismatch_error());
            };
            check_match(header.height == height)?;
            Renewal::verify_signature(committee, node, &header, &signature)?;
            Ok((*header, signature))
        };
        let result = collect_quorum(committee, deadline, request_signature).await;
        let (header, signatures) = result.map_err(|_| ReadError::NoRenewal { height })?;
        Ok(RenewedHeader { header, renewal: Renewal::new(committee, signatures) })
    }
}
