//! Why a change of the epoch is refused.

use crate::ResultCode;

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

impl EpochError {
    pub fn get_result_code(&self) -> ResultCode {
        match self {
            Self::InvalidConfig(_) => ResultCode::InvalidEpochConfig,
            Self::MissingApproval(_) => ResultCode::MissingApproval,
            Self::StaleEpoch(_) => ResultCode::StaleEpoch,
            Self::ChangePending { .. } => ResultCode::ChangePending,
            Self::NoScheduledChange => ResultCode::NoScheduledChange,
            Self::MembersNotReady(_) => ResultCode::MembersNotReady,
        }
    }
}
