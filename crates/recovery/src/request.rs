//! A proposal with all that a verifier needs to check and approve it without a connection.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use attestlog_consensus::recovery::{approve_recovery, prepare_disk_nonce};
use attestlog_storage::Store;
use attestlog_types::epoch::{ChainLink, EpochChain};
use attestlog_types::record::Record;
use attestlog_types::recovery::{DiskNonce, RecoveryApproval, RecoveryProof, RecoveryProposal};
use attestlog_types::{Block, Certificate, Genesis, Header, SigningKey};
use bytes::Bytes;

type EncodedRequest = (RecoveryProposal, Vec<ChainLink>, Option<Certificate>, Vec<Bytes>);

#[derive(Clone)]
pub struct RecoveryRequest {
    pub proposal: RecoveryProposal,
    /// Up to the proposal's parent and epoch.
    pub epochs: EpochChain,
    /// Shows a verifier with a rival lock that its own is not final.
    pub(crate) lock: Option<Certificate>,
    /// Those of the proposal's `locked_hashes`.
    pub(crate) blocks: Vec<Arc<Block>>,
}

/// Returns the disk nonce of the stopped verifier with `store`. A disk without one gets `new_nonce`, which must be random.
pub fn store_disk_nonce(store: &mut Store, new_nonce: DiskNonce) -> Result<DiskNonce> {
    let incarnation = store.reader.get_epochs().get_incarnation();
    let (nonce, records) = prepare_disk_nonce(&mut store.recovered, incarnation, new_nonce);
    store.writer.append(&records)?;
    store.writer.sync()?;
    Ok(nonce)
}

impl RecoveryRequest {
    pub fn encode(&self) -> Vec<u8> {
        let blocks = self.blocks.iter().map(|block| block.as_bytes().clone()).collect();
        let encoded: EncodedRequest =
            (self.proposal.clone(), self.epochs.get_links(0), self.lock.clone(), blocks);
        borsh::to_vec(&encoded).expect("a vector accepts every write")
    }

    /// Verifies every part against `genesis`.
    pub fn decode(bytes: &[u8], genesis: Arc<Genesis>) -> Result<Self> {
        let (proposal, links, lock, blocks): EncodedRequest = borsh::from_slice(bytes)?;
        ensure!(
            proposal.base.cluster_id == genesis.get_cluster_id(),
            "it belongs to the cluster {}, expected {}",
            proposal.base.cluster_id,
            genesis.get_cluster_id()
        );
        let mut epochs = EpochChain::new(genesis);
        epochs.append_links(links)?;
        epochs.check_proposal(&proposal)?;
        let blocks = blocks
            .into_iter()
            .map(|bytes| Block::decode(bytes).map(Arc::new))
            .collect::<Result<Vec<_>, _>>()?;
        let mut parent = &proposal.base;
        for block in &blocks {
            block.get_header().check_parent(parent, &parent.compute_hash())?;
            parent = block.get_header();
        }
        ensure!(
            blocks.iter().map(|block| block.get_hash()).eq(proposal.locked_hashes.iter().copied()),
            "its blocks are not those that it names"
        );
        // No quorum has checked a block without a lock, so nothing shows that it executes.
        let is_locked = |lock: &Certificate| {
            lock.vote.block_hash == proposal.compute_last_hash() && epochs.verify_certificate(lock).is_ok()
        };
        let previous = epochs.get_lineage().find_last_proposal();
        let was_kept = previous.is_some_and(|it| it.compute_last_hash() == proposal.compute_last_hash());
        ensure!(
            blocks.is_empty() || was_kept || lock.as_ref().is_some_and(is_locked),
            "no lock certifies its last block"
        );
        Ok(Self { proposal, epochs, lock, blocks })
    }

    /// Returns the header of the last block that the recovery keeps.
    pub fn get_last_header(&self) -> &Header {
        self.blocks.last().map_or(&self.proposal.base, |block| block.get_header())
    }

    /// Approves for the stopped verifier with `store`, which then votes only in a later incarnation. It is repeatable.
    pub fn approve(&self, store: &mut Store, key: &SigningKey) -> Result<RecoveryApproval> {
        let stored = store.reader.get_epochs();
        ensure!(
            stored.get_lineage().find_later_proofs(self.proposal.compute_id()).is_err(),
            "it has completed this recovery already"
        );
        let (approval, records) =
            approve_recovery(&mut store.recovered, &self.epochs, (&self.proposal, self.lock.as_ref()), key)?;
        store.maintenance.replace_epochs(&self.epochs)?;
        store
            .writer
            .append(&Vec::from_iter(self.blocks.iter().cloned().map(Record::Block).chain(records)))?;
        store.writer.sync()?;
        Ok(approval)
    }

    /// Returns the chain of the new incarnation. Fails unless `approvals` are those of a quorum.
    pub fn complete_chain(
        &self,
        approvals: impl IntoIterator<Item = RecoveryApproval>,
    ) -> Result<EpochChain> {
        let mut epochs = self.epochs.clone();
        let proof = Arc::new(RecoveryProof::new(self.proposal.clone(), approvals));
        epochs.append_link(proof).context("the approvals do not prove the recovery")?;
        Ok(epochs)
    }
}
