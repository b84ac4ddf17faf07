//! Segments: immutable files of consecutive final blocks, compressed in frames, with an id index.

mod bodies;
mod file;
mod frame;
mod id_index;
mod writer;

pub(crate) use file::{SectionCursor, SegmentFile};
pub(crate) use frame::FrameHeaders;
pub(crate) use writer::SegmentWriter;
