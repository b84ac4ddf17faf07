//! Errors of reads and submissions.

use std::time::Duration;

use attestlog_network::{ConnectError, Rejection};
use attestlog_types::wire::QueryError;
use attestlog_types::{DecodeError, NodeIndex, VerifyError};

const OPT_OUT_HINT: &str = "min_height=0 still answers, possibly with old data (tools: --min-height 0)";

/// Why one node gave no usable answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NodeError {
    #[error("{0}")]
    Unreachable(String),
    /// The token, the node key or the cluster id is wrong.
    #[error("{0}")]
    ConnectionRejected(String),
    #[error(transparent)]
    Query(#[from] QueryError),
    /// The node is faulty.
    #[error("invalid reply: {0}")]
    InvalidReply(String),
}

impl NodeError {
    pub(crate) fn from_connect_error(address: &str, error: &ConnectError) -> Self {
        let message = format!("cannot connect to {address}: {error}");
        match error {
            ConnectError::Rejected(Rejection::TooManyConnections { .. }) => Self::Unreachable(message),
            ConnectError::Rejected(_) | ConnectError::WrongKey { .. } => Self::ConnectionRejected(message),
            _ => Self::Unreachable(message),
        }
    }

    /// Returns whether the node refused the caller's credentials.
    pub(crate) fn is_rejection(&self) -> bool {
        matches!(self, Self::ConnectionRejected(_) | Self::Query(QueryError::Forbidden))
    }

    /// Returns whether the same node may answer if it is asked again soon.
    pub(crate) fn is_transient(&self) -> bool {
        matches!(self, Self::Unreachable(_) | Self::Query(QueryError::NotReady | QueryError::Overloaded))
    }
}

impl From<VerifyError> for NodeError {
    fn from(error: VerifyError) -> Self {
        Self::InvalidReply(error.to_string())
    }
}

impl From<LogChange> for NodeError {
    fn from(change: LogChange) -> Self {
        Self::InvalidReply(change.to_string())
    }
}

impl From<DecodeError> for NodeError {
    fn from(error: DecodeError) -> Self {
        Self::InvalidReply(error.to_string())
    }
}

/// Why a freshness round was not confirmed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FreshnessError {
    #[error(
        "verifiers with a stake of {replied_stake} of {total_stake} answered, and a fresh read needs more than \
         two thirds; {OPT_OUT_HINT}"
    )]
    NoQuorum { replied_stake: u64, total_stake: u64 },
    #[error("height {height} may be final, and no finality certificate for it arrived; {OPT_OUT_HINT}")]
    NotFinal { height: u64 },
    /// A blocking set of verifiers, among them `node`, refused the caller's credentials.
    #[error("{error}")]
    Rejected { node: NodeIndex, error: NodeError },
}

/// How the cluster's log contradicts a block that was final earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LogChange {
    #[error("the log no longer contains the block that was final at height {height}")]
    Replaced { height: u64 },
    #[error("the log ends at height {log_height}, below the block that was final at height {height}")]
    Shortened { height: u64, log_height: u64 },
}

/// Why a read has no verified answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// A blocking set of verifiers, or the pinned node, says that the log does not hold it yet.
    #[error("{0}")]
    NotFound(String),
    /// A blocking set of verifiers, or the pinned node, says that the query is invalid.
    #[error("{0}")]
    InvalidQuery(String),
    /// Every node failed; this is the most informative failure.
    #[error("{node}: {error}")]
    Node { node: String, error: NodeError },
    #[error("no node answered within {0:?}")]
    Timeout(Duration),
    #[error("the answer has no proof, and verifiers with a third of the stake did not confirm it")]
    Unconfirmed,
    #[error(
        "verifiers with a stake of {stake} of {total_stake} signed the statement, which needs more than two thirds"
    )]
    NoStatement { stake: u64, total_stake: u64 },
    #[error("no quorum of verifiers has signed the renewal of height {height}")]
    NoRenewal { height: u64 },
    /// A blocking set of verifiers, or the pinned node, lacks the data, usually through retention. Unless
    /// `is_permanent`, a node that did not answer may still hold it.
    #[error("{message}")]
    Pruned { message: String, is_permanent: bool },
    /// A reader with `with_min_height(0)` may still get an answer.
    #[error("cannot confirm the latest height: {0}")]
    NotFresh(FreshnessError),
    #[error("no node has shown the epoch proofs up to the checkpoint: {0}")]
    CheckpointNotReached(VerifyError),
    /// Retrying does not help. Data that was derived from the earlier log has to be reconciled.
    #[error("{0}; the cluster was restored from an older backup, or its log has forked")]
    LogChanged(#[from] LogChange),
}

/// For a server that answers queries through a [`Reader`](crate::Reader).
impl From<ReadError> for QueryError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::NotFound(message) => Self::NotFound(message),
            ReadError::InvalidQuery(message) => Self::Invalid(message),
            ReadError::Pruned { message, is_permanent: true } => Self::Pruned(message),
            ReadError::Pruned { message, is_permanent: false } => Self::PossiblyPruned(message),
            ReadError::Node {
                error: NodeError::Query(error @ (Self::HeightNotReached { .. } | Self::Overloaded)),
                ..
            } => error,
            other => Self::Unavailable(other.to_string()),
        }
    }
}

/// Why a call sent nothing. An earlier call may still have sent the same ids.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    #[error("{0}")]
    Invalid(String),
    #[error("the submitter is at its limit of {limit} operations in flight")]
    Overloaded { limit: u32 },
    #[error("signer {0} is not in the ledger's signer table")]
    UnknownSigner(String),
    #[error("signer {0} is revoked")]
    RevokedSigner(String),
    #[error("the envelope's signature is invalid: it was altered, forged or signed for another cluster")]
    InvalidSignature,
    /// The signer table cannot be read, or the log has changed.
    #[error("cannot read from the cluster: {0}")]
    Read(#[from] ReadError),
}
