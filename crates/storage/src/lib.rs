//! The durable log: a journal for recent records, compressed segments for final blocks, and
//! snapshots. `docs/storage.md` specifies the files.
//!
//! Every call is synchronous. The crate starts no thread and reads no clock, so the simulator can
//! run it on an in-memory [`FileSystem`].

mod archive;
mod backup;
mod cache;
mod catalog;
mod chain;
mod changed_byte;
mod config;
mod container;
mod epochs;
mod error;
mod file_system;
mod holdings;
mod journal;
mod log;
mod maintenance;
mod manifest;
mod reader;
mod retention;
mod seal_queue;
mod segment;
mod snapshot;
mod store;
mod version;

/// The encodings that segments share with the objects of an archive.
pub mod codec {
    pub use crate::segment::entry_frame::{EncodedFrame, EntryFrame, EntryFrameEncoder, MAX_FRAME_ENTRIES};
    pub use crate::segment::envelopes::{BlockAssembler, Envelopes};
    pub use crate::segment::headers::SpanHeaders;
    pub use crate::segment::id_index::{IdIndex, IdIndexBuilder, IndexKey, MAX_ENTRY_COUNT};
    pub use crate::segment::object_limits::ObjectLimits;
    pub use crate::segment::writer::is_certificate_due;
}

pub use archive::{open_archive, open_archive_on, read_recovered_state};
pub use backup::{BackupSummary, Completeness, CopyOrigin, RestoredLog, copy_log, open_copied_log};
pub use cache::Cache;
pub use catalog::{HeldRange, coalesce_ranges};
pub use config::{RetentionConfig, StorageConfig, UnsignedAmnesiaPredicate, WatermarkConfig};
pub use epochs::{read_stored_epochs, truncate_links};
pub use error::{Result, StorageError, format_heights};
#[cfg(feature = "fault-injection")]
pub use file_system::{CrashMode, Fault, MemoryFileSystem};
pub use file_system::{DirectoryLock, File, FileSystem, OpenMode, RealFileSystem};
pub use holdings::GapAssessment;
pub use journal::JournalWriter;
pub use maintenance::Maintenance;
pub use reader::{LogReader, SealedUntil};
pub use retention::ArchivedHeights;
pub use snapshot::{Snapshot, SnapshotStore, SnapshotWriter, StoredChunk, compute_window_start_us};
pub use store::{Store, initialize_store, open_store, remove_unused_store};
