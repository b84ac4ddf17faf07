//! Archives: immutable objects of final blocks and states, in S3-compatible storage or a directory. A reader trusts neither the
//! storage nor the writer. `journal/archive-objects.md` specifies the objects.
//!
//! Every call blocks, and may come from any thread.

mod archive;
mod catalog;
mod error;
mod links;
mod location;
mod name;
mod object;
mod reader;
mod snapshot;
mod source;
mod store;
mod writer;

pub use archive::Archive;
pub use error::{ArchiveError, Result};
pub use location::Location;
pub use name::ObjectName;
pub use object::{BlockObject, CertifiedBlocks, ObjectLimits};
pub use reader::ArchiveReader;
pub use snapshot::ArchivedState;
pub use source::BlockSource;
pub use store::{RequestCounts, Store};
pub use writer::ArchiveWriter;
