//! The proposal file, and the checks that an operator can make without the cluster.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use attestlog_config::ClusterDirectory;
use attestlog_node::merge_chains;
use attestlog_types::epoch::{ChainLink, EpochChain, EpochProposal, EpochState};
use attestlog_types::wire::encode_frame;
use serde::{Deserialize, Serialize};

use super::approval::{read_json_file, write_json_file};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProposalFile {
    pub proposal: EpochProposal,
    /// In hex. They prove the current epoch to an approver who has only the genesis.
    epoch_proofs: String,
}

impl ProposalFile {
    pub fn write(path: &Path, proposal: &EpochProposal, epochs: &EpochChain) -> Result<()> {
        let epoch_proofs = const_hex::encode(encode_frame(&epochs.get_links(0)));
        write_json_file(path, &Self { proposal: proposal.clone(), epoch_proofs })
    }

    /// Returns the proposal at `path`, with the epochs of `directory` and of the file. It needs no running node.
    pub fn read_and_check(path: &Path, directory: &ClusterDirectory) -> Result<(EpochProposal, EpochChain)> {
        let (Self { proposal, epoch_proofs }, mut epochs) =
            (read_json_file(path)?, directory.load_epoch_chain()?);
        let mut append_proofs = || {
            let mut proposed = EpochChain::new(epochs.get_genesis().clone());
            proposed
                .append_links(borsh::from_slice::<Vec<ChainLink>>(&const_hex::decode(&epoch_proofs)?)?)?;
            epochs = merge_chains(&epochs, &proposed)?;
            anyhow::Ok(epochs.check_checkpoint_reached()?)
        };
        append_proofs().with_context(|| format!("the epoch proofs of {} are invalid", path.display()))?;
        // Only the ledger knows what is scheduled or was cancelled, and it checks again.
        let (current, cancel_count) = (epochs.get_latest().get_config().clone(), proposal.cancel_count);
        let state = EpochState { current, cancel_count, ..EpochState::from_genesis(epochs.get_genesis()) };
        check_proposal(directory, &epochs, &state, &proposal)?;
        Ok((proposal, epochs))
    }
}

/// Applies the checks of the ledger and of the members early, with the addresses of `directory`.
pub fn check_proposal(
    directory: &ClusterDirectory,
    epochs: &EpochChain,
    state: &EpochState,
    proposal: &EpochProposal,
) -> Result<()> {
    state.check_proposal(epochs.get_genesis(), proposal)?;
    epochs.check_successor(&proposal.config)?;
    // An id is never used again, so skipping ids could make it impossible to add a node.
    let added_count =
        proposal.config.nodes.iter().filter(|it| state.current.find_member(it.id).is_none()).count();
    let (next_id, expected_id) =
        (usize::from(proposal.config.next_node_id), usize::from(state.current.next_node_id) + added_count);
    ensure!(
        next_id == expected_id,
        "next_node_id is {next_id}, expected {expected_id} after adding {added_count} nodes"
    );
    let addresses = directory.load_addresses()?;
    Ok(proposal.config.check_distinct_addresses(|node| {
        let configured =
            addresses.nodes.get(&node.name).filter(|_| state.current.find_member(node.id).is_some());
        configured.or(node.addresses.as_ref())
    })?)
}
