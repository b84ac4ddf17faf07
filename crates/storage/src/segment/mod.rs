//! Segments: immutable files of consecutive final blocks, in frames that a position addresses, with an id index.

mod bit_planes;
mod compression;
pub(crate) mod entry_frame;
pub(crate) mod envelopes;
mod file;
pub(crate) mod headers;
pub(crate) mod id_index;
pub(crate) mod object_limits;
mod spans;
mod version_1;
pub(crate) mod writer;

pub(crate) use file::{SectionCursor, SegmentFile};
pub(crate) use headers::SpanHeaders;
pub(crate) use writer::SegmentWriter;
