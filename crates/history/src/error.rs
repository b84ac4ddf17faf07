use std::path::PathBuf;

pub type Result<T> = std::result::Result<T, HistoryError>;

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("retention has removed the start of the period; this node has the history after {start_time}")]
    Pruned { start_time: humantime::Rfc3339Timestamp },
    #[error(
        "heights {first_height} to {last_height} are not indexed yet; retry later or select another period"
    )]
    NotIndexed { first_height: u64, last_height: u64 },
    #[error("cannot read the log: {0}")]
    Log(String),
    #[error("page {page_index} of {path} is damaged; the file will be rebuilt")]
    Damaged { path: PathBuf, page_index: u64 },
    #[error("cannot access the account history index: {0}")]
    Io(#[from] std::io::Error),
}
