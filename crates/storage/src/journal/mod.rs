//! The journal: recent blocks, votes and certificates, in recycled files.

mod diagnosis;
mod files;
mod location;
mod record;
mod replay;
mod scan;
mod sector;
mod watermark;
mod writer;

pub(crate) use files::{JOURNAL_DIRECTORY, JournalFiles};
pub(crate) use location::Location;
pub(crate) use replay::{Replay, replay_journal};
pub(crate) use scan::ScanMode;
pub(crate) use sector::MAX_SEQUENCE;
pub use writer::JournalWriter;
