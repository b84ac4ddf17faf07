//! A block object: a table of contents, then spans of blocks that each end with a certificate, then the id index.

mod cache;
mod contents;
mod encoder;
mod entries;
mod ranged;
mod verification;

pub use attestlog_storage::codec::ObjectLimits;
pub(crate) use cache::SectionCache;
pub(crate) use encoder::encode_object;
pub use ranged::BlockObject;
pub use verification::CertifiedBlocks;
