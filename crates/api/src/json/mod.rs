//! The JSON forms that several routes, and the gateway, share.

mod decimal;
mod entry;
mod history;
mod outcome;
mod result;
mod state;
mod submit_reply;
mod text;

pub use decimal::{Decimal, MAX_SAFE_INTEGER, SignedDecimal, Stake};
pub use entry::LogEntry;
pub use history::HistoryPage;
pub use outcome::{SubmitResults, UNDISCLOSED_ENTRY_DETAIL};
pub use result::{LinkedEntry, ResultBuilder, TransferResult, TransferStatus};
pub use state::{AccountFields, OpenHold, StatementDocument};
pub use submit_reply::SubmitReply;
pub use text::{Hex, Time, encode_epoch_proofs};
