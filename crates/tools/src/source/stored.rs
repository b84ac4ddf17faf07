//! What the sources that read a stored copy share, whichever format it has.

use anyhow::{Context, Result, ensure};
use attestlog_types::epoch::EpochChain;
use attestlog_types::stored_proof::StoredProof;
use attestlog_types::wire::BlockSelector;
use attestlog_types::{FinalityProof, Header};

use super::LogAccess;
use crate::chain::{IncompleteLog, InvalidLog};

/// The two functions return the first block that reaches a position or a time.
pub fn select_height(
    selector: BlockSelector,
    final_height: u64,
    find_by_position: impl FnOnce(u64) -> Result<Option<u64>>,
    find_by_time: impl FnOnce(u64) -> Result<Option<u64>>,
) -> Result<u64> {
    let height = match selector {
        BlockSelector::Latest => Some(final_height),
        BlockSelector::Height(height) => Some(height),
        BlockSelector::Position(position) => find_by_position(position)?,
        BlockSelector::TimeUs(time_us) => {
            find_by_time(time_us.saturating_add(1))?.map(|next| next.saturating_sub(1))
        }
    };
    let height = height.with_context(|| format!("the log ends at height {final_height}"))?;
    ensure!(height <= final_height, "height {height} is above the final height, {final_height}");
    Ok(height)
}

pub fn create_pruned_error(height: u64, first_height: u64) -> IncompleteLog {
    let problem = format!(
        "retention has pruned height {height}, and this log begins at height {first_height}; read the node's archive, or a \
         node without retention"
    );
    IncompleteLog { height, problem }
}

pub fn is_head_replaced(own_epochs: &EpochChain, head: &Header, epochs: &EpochChain) -> bool {
    let is_newer = own_epochs.get_lineage().find_later_proofs(epochs.get_incarnation()).is_ok();
    !is_newer && epochs.get_lineage().check_head_survival(own_epochs.get_lineage(), head).is_err()
}

pub fn merge_own_epochs(own_epochs: &EpochChain, epochs: &mut EpochChain) -> Result<()> {
    let is_newer = own_epochs.get_incarnation() != epochs.get_incarnation()
        || own_epochs.get_latest().epoch > epochs.get_latest().epoch;
    let result = if is_newer { epochs.merge_links(own_epochs.get_links(0)) } else { Ok(()) };
    let find_height = || own_epochs.get_proof(epochs.get_latest().epoch).map_or(0, |it| it.boundary.height);
    Ok(result.map_err(|error| InvalidLog::new(find_height(), error))?)
}

/// A backup may end before its epoch's boundary, so only a checkpoint makes the link a requirement.
pub fn read_required_link(
    access: &impl LogAccess,
    epochs: &EpochChain,
    height: u64,
) -> Result<Option<FinalityProof>> {
    epochs.get_required_checkpoint().map(|_| Ok(access.renew_finality(epochs, height)?.proof)).transpose()
}

pub fn link_to_boundary(
    epochs: &EpochChain,
    height: u64,
    read_header: impl Fn(u64) -> Result<Header>,
) -> Result<StoredProof<FinalityProof>> {
    let link =
        epochs.link_to_boundary(height, |height| read_header(height).map_err(|error| error.to_string()));
    link.map(StoredProof::without_renewal).map_err(anyhow::Error::msg)
}
