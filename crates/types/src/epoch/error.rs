//! Why a change of the epoch is refused.

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EpochError {
    #[error("invalid configuration: {0}")]
    InvalidConfig(String),
    #[error("missing approval: {0}")]
    MissingApproval(String),
    #[error("stale epoch: {0}")]
    StaleEpoch(String),
    #[error("a change to epoch {epoch} is already scheduled; complete or cancel it first")]
    ChangePending { epoch: u64 },
    #[error("no such change is scheduled")]
    NoScheduledChange,
    #[error("the new members are not ready: {0}")]
    MembersNotReady(String),
}
