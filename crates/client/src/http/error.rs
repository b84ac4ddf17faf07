//! Errors of calls, and of single requests.

use std::time::Duration;

use attestlog_types::VerifyError;
use attestlog_types::wire::{MAX_REPLY_BYTES, QueryError};

use crate::{NodeError, ReadError, SubmitError};

/// No error is an outcome: none shows that an id did not move money.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// An invalid argument. Nothing was sent.
    #[error("{0}")]
    Invalid(String),
    /// Servers answered with a 4xx status that a retry does not change. This is not a proof.
    #[error("{message}")]
    Refused { status: u16, message: String },
    /// A read got no verified reply within the timeout.
    #[error("{0}")]
    Unavailable(String),
    /// The log no longer holds a block that this client has verified, or that a follower has delivered.
    #[error("{0}")]
    LogDiverged(String),
    /// An offline proof is invalid, or the chain does not descend from a given header.
    #[error("{0}")]
    Verification(String),
    /// An offline proof is well formed, but keys that have since retired could have forged it.
    #[error("{0}")]
    Unconfirmed(String),
}

impl ClientError {
    pub(super) fn from_log_change(error: &ReadError) -> Self {
        Self::LogDiverged(format!("{error}; reconcile this client's receipts, and create a new client"))
    }
}

impl From<SubmitError> for ClientError {
    fn from(error: SubmitError) -> Self {
        Self::Invalid(error.to_string())
    }
}

impl From<VerifyError> for ClientError {
    fn from(error: VerifyError) -> Self {
        if error.is_unconfirmed() {
            return Self::Unconfirmed(format!(
                "the proof is unconfirmed: {error}; have a client renew a receipt, or request a new proof"
            ));
        }
        Self::Verification(error.to_string())
    }
}

/// Why one server gave no usable reply.
#[derive(Clone, Debug, thiserror::Error)]
pub(super) enum ServerError {
    #[error("HTTP {status}: {detail}")]
    Refused { status: u16, detail: String },
    #[error("{message}")]
    Unavailable { message: String, retry_after: Duration },
    #[error("{message}")]
    Overloaded { message: String, retry_after: Duration },
    /// The gateway's key lacks a permission that one of the operations needs. An operator can repair that.
    #[error("HTTP 503: {0}")]
    MissingPermission(String),
    /// The server is faulty.
    #[error("invalid reply: {0}")]
    InvalidReply(String),
    /// The reply was valid, but did not decide one call.
    #[error("nothing was proven: {0}")]
    Inconclusive(String),
    #[error("the reply exceeds {MAX_REPLY_BYTES} bytes")]
    ReplyTooLarge,
    #[error("the request timed out")]
    Timeout,
}

impl ServerError {
    pub fn new_unavailable(message: impl Into<String>) -> Self {
        Self::Unavailable { message: message.into(), retry_after: Duration::ZERO }
    }

    pub fn to_refusal(&self) -> Option<ClientError> {
        let Self::Refused { status, .. } = *self else { return None };
        Some(ClientError::Refused { status, message: self.to_string() })
    }
}

impl From<NodeError> for ServerError {
    fn from(error: NodeError) -> Self {
        use QueryError::{Invalid, NotFound, PossiblyPruned, Pruned};
        let message = quote_text(&error.to_string());
        match error {
            NodeError::InvalidReply(message) => Self::InvalidReply(message),
            NodeError::Query(Pruned(_) | PossiblyPruned(_) | NotFound(_) | Invalid(_)) => {
                Self::Inconclusive(message)
            }
            _ => Self::new_unavailable(message),
        }
    }
}

/// Returns a server's text for a message or a log: at most 500 characters, on one line.
pub(super) fn quote_text(text: &str) -> String {
    text.chars().take(500).map(|character| if character.is_control() { ' ' } else { character }).collect()
}
