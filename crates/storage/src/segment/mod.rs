//! Segments: immutable files of consecutive final blocks, compressed in frames, with an id index.

mod bodies;
mod columns;
pub(crate) mod entry_frame;
pub(crate) mod envelopes;
mod file;
pub(crate) mod frame;
pub(crate) mod id_index;
pub(crate) mod object_limits;
pub(crate) mod writer;

pub(crate) use file::{SectionCursor, SegmentFile};
pub(crate) use frame::FrameHeaders;
pub(crate) use writer::SegmentWriter;
