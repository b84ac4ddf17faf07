use std::time::{Duration, SystemTime};

use crate::LostRange;

pub type Result<T> = std::result::Result<T, HistoryError>;

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error(
        "retention has removed a part of the period, or its loss was accepted; this node has the history after {start_time}"
    )]
    Pruned { start_time: humantime::Rfc3339Timestamp },
    #[error("positions {first_position} to {last_position} are not indexed yet; retry later")]
    NotIndexed { first_position: u64, last_position: u64 },
    #[error("the time is not final; the final height is {final_height}")]
    NotFinal { final_height: u64 },
    #[error("the time is before the genesis")]
    BeforeGenesis,
    #[error("cannot read the log: {0}")]
    Log(String),
    #[error("the index of positions {first_position} to {last_position} is damaged, and will be rebuilt")]
    Damaged { first_position: u64, last_position: u64 },
    #[error("cannot access the account history index: {0}")]
    Io(#[from] std::io::Error),
}

impl From<&LostRange> for HistoryError {
    fn from(range: &LostRange) -> Self {
        let start_time = SystemTime::UNIX_EPOCH + Duration::from_micros(range.times_us.end);
        Self::Pruned { start_time: humantime::format_rfc3339_micros(start_time) }
    }
}
