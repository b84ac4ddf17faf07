//! Archives: immutable objects of final blocks and states, in S3-compatible storage or a directory. A reader trusts neither the
//! storage nor the writer. `journal/archive-objects.md` specifies the objects.
//!
//! Every call blocks, and may come from any thread.

mod archive;
mod backup;
mod batches;
mod catalog;
mod copier;
mod error;
mod expiry;
mod extent;
mod import;
mod links;
mod location;
mod name;
mod object;
mod reader;
mod restore;
mod set;
mod snapshot;
mod source;
mod store;
mod writer;

pub use archive::Archive;
pub use backup::write_backup;
pub use batches::UnreadableBlocks;
pub use catalog::Coordinate;
pub use copier::ReportProgress;
pub use error::{ArchiveError, Result};
pub use expiry::Expiry;
pub use import::{ImportSummary, import_in_place, import_log};
pub use location::Location;
pub use name::ObjectName;
pub use object::{BlockObject, CertifiedBlocks, ObjectLimits};
pub use reader::ArchiveReader;
pub use restore::restore_log;
pub use set::{ArchiveSet, ArchiveSettings, ArchiveStatus, Archiver, CheckedReads, Condition, FoundOutcomes};
pub use snapshot::{ArchivedState, SnapshotName};
pub use source::BlockSource;
pub use store::{RequestCounts, Store};
pub use writer::ArchiveWriter;
