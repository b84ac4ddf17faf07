//! What a node's disk holds, as far as a recovery depends on it.

use std::ops::RangeInclusive;

use attestlog_consensus::read_stored_certificates;
use attestlog_consensus::recovery::{can_vote, read_approved_proposal, read_disk_nonce};
use attestlog_storage::{LogReader, StorageError};
use attestlog_types::epoch::{ChainLink, EpochProof};
use attestlog_types::recovery::{DiskNonce, RecoveryApproval, RecoveryProposal};
use attestlog_types::{Certificate, FinalityProof};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// Decoding verifies nothing.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct NodeReport {
    pub links: Vec<ChainLink>,
    /// Of the final block.
    pub head: FinalityProof,
    /// The stored certificates that may be above `head`.
    pub locks: Vec<Certificate>,
    /// The blocks above `head`, lowest first.
    pub blocks: Vec<Bytes>,
    /// The heights whose blocks the log holds, or that a loadable snapshot covers.
    pub executable_ranges: Vec<RangeInclusive<u64>>,
    /// The last height in the archive of a running node, or 0.
    pub archive_height: u64,
    /// A running node has an archive that `archive_height` omits, because it could not list it.
    pub has_unlisted_archive: bool,
    pub fork_height: Option<u64>,
    /// Whether a verifier with this disk is neither amnesiac nor stopped by an approval.
    pub can_vote: bool,
    pub disk_nonce: Option<DiskNonce>,
    /// The proposal whose proof the verifier awaits.
    pub approval: Option<(RecoveryProposal, RecoveryApproval)>,
}

impl NodeReport {
    /// Bounds `blocks`, so that a report fits into one reply.
    pub const MAX_BLOCK_BYTES: usize = 100 << 20;

    /// Reads the log of a node that may be running.
    pub fn read(reader: &LogReader) -> Result<Self, StorageError> {
        // A later epoch proof must not be missing for the head.
        let (state, epochs) = (reader.read_recovered_state()?, reader.get_epochs());
        let (incarnation, header) = (epochs.get_incarnation(), state.final_header);
        let stored = read_stored_certificates(&state.safety);
        let mut byte_count = 0;
        let blocks =
            state.unfinalized_blocks.iter().map(|block| block.as_bytes().clone()).take_while(|bytes| {
                byte_count += bytes.len();
                byte_count <= Self::MAX_BLOCK_BYTES
            });
        let holdings = reader.read_holdings_with_archives();
        let mut executable_ranges = holdings.held_ranges;
        executable_ranges.push(0..=reader.find_loadable_height().unwrap_or(header.height));
        Ok(Self {
            links: epochs.get_links(0),
            locks: stored
                .lock
                .into_iter()
                .chain(stored.handover.and_then(|handover| handover.lock))
                .collect(),
            blocks: blocks.collect(),
            executable_ranges,
            archive_height: reader.get_archive_height(),
            has_unlisted_archive: holdings.has_unlisted_archive,
            fork_height: reader.get_fork_height(),
            can_vote: can_vote(&state, incarnation),
            disk_nonce: read_disk_nonce(&state),
            approval: read_approved_proposal(&state, incarnation),
            head: FinalityProof { header, descendants: Vec::new(), certificate: state.final_certificate },
        })
    }

    pub fn iter_epoch_proofs(&self) -> impl Iterator<Item = &EpochProof> {
        self.links
            .iter()
            .filter_map(|link| if let ChainLink::Epoch(proof) = link { Some(&**proof) } else { None })
    }

    /// Whether the disk may be an unused copy of the node's first one: it has held no certificate, proof or nonce.
    pub fn is_unused(&self) -> bool {
        let has_certificate =
            self.head.certificate.is_some() || !self.locks.is_empty() || !self.links.is_empty();
        !has_certificate && self.disk_nonce.is_none() && self.approval.is_none()
    }
}
