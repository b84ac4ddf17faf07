//! A block object: a table of contents, then spans of blocks that each end with a certificate, then the id index.

mod contents;
mod encoder;
mod limits;
mod ranged;
mod verification;

pub(crate) use encoder::encode_object;
pub use limits::ObjectLimits;
pub use ranged::BlockObject;
pub use verification::CertifiedBlocks;
