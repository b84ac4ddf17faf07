//! Checks of replies against their queries.

use std::collections::BTreeSet;
use std::sync::Arc;

use attestlog_types::wire::{Answer, BlockSelector};
use attestlog_types::{Block, Committee, DecodeError, FinalityProof, Header, NodeIndex};
use bytes::Bytes;

use super::ProofVerifier;
use crate::NodeError;

pub(crate) fn make_mismatch_error() -> NodeError {
    NodeError::InvalidReply("the answer does not match the query".into())
}

pub(crate) fn check_match(is_match: bool) -> Result<(), NodeError> {
    if is_match { Ok(()) } else { Err(make_mismatch_error()) }
}

pub(crate) fn check_min_height(height: u64, min_height: u64) -> Result<(), NodeError> {
    if height >= min_height {
        return Ok(());
    }
    Err(NodeError::InvalidReply(format!("height {height} is below min_height {min_height}")))
}

/// Bounds the signature checks that one reply of `set_count` sets can cause, which no deadline interrupts.
pub(crate) fn check_statement_count(count: usize, set_count: usize) -> Result<(), NodeError> {
    /// More than any committee has.
    const MAX_SET_STATEMENTS: usize = 1024;
    if count <= set_count * MAX_SET_STATEMENTS {
        return Ok(());
    }
    Err(NodeError::InvalidReply(format!("{count} statements are more than the verifiers can have signed")))
}

/// Counts each of `verifiers` once.
pub(crate) fn is_blocking_set(committee: &Committee, verifiers: impl Iterator<Item = NodeIndex>) -> bool {
    committee
        .is_blocking(BTreeSet::from_iter(verifiers).into_iter().map(|node| committee.get_stake(node)).sum())
}

impl ProofVerifier {
    /// Verifies the answer to `Query::Finality(selector)`. `min_height` applies to the latest block.
    pub(crate) fn verify_selected_header(
        &self,
        selector: BlockSelector,
        min_height: u64,
        answer: Answer,
    ) -> Result<FinalityProof, NodeError> {
        let Answer::Finality(mut proof) = answer else { return Err(make_mismatch_error()) };
        let header = &proof.header;
        match selector {
            BlockSelector::Latest => check_min_height(header.height, min_height),
            BlockSelector::Height(height) => check_match(header.height == height),
            BlockSelector::Position(position) => {
                check_match((header.first_position..header.get_end_position()).contains(&position))
            }
            BlockSelector::TimeUs(time_us) => check_match(header.timestamp_us <= time_us),
        }?;
        self.verify_finality(&mut proof)?;
        Ok(*proof)
    }
}

/// Checks that the headers of `blocks` form a chain from `from_height` to `last_header`.
pub(crate) fn check_header_chain(
    from_height: u64,
    blocks: &[Bytes],
    last_header: &Header,
) -> Result<(), NodeError> {
    let mut parent: Option<Header> = None;
    for bytes in blocks {
        let header = decode_header(bytes)?;
        match &parent {
            Some(parent) => header.check_parent(parent, &parent.compute_hash())?,
            None if header.height == from_height => {}
            None => {
                return Err(NodeError::InvalidReply(format!(
                    "the first block is not at height {from_height}"
                )));
            }
        }
        parent = Some(header);
    }
    if parent.as_ref() != Some(last_header) {
        return Err(NodeError::InvalidReply("the last block does not have the certified header".into()));
    }
    Ok(())
}

pub(crate) fn decode_header(block: &Bytes) -> Result<Header, NodeError> {
    Ok(Header::decode(&mut &block[..])?)
}

pub(crate) fn decode_blocks(blocks: Vec<Bytes>) -> Result<Vec<Arc<Block>>, DecodeError> {
    blocks.into_iter().map(|bytes| Block::decode(bytes).map(Arc::new)).collect()
}
