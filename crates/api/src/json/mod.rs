//! The JSON forms that several routes, and the gateway, share.

mod decimal;
mod entry;
mod result;
mod text;

pub use decimal::Decimal;
pub use entry::LogEntry;
pub use result::{ResultBuilder, TransferResult, TransferStatus};
pub use text::{Hex, Time};
