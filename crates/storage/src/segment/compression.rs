//! zstd, with contexts that each thread keeps.

use std::cell::RefCell;
use std::io;

use zstd::bulk::{Compressor, Decompressor};

const COMPRESSION_LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("the compression level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub(super) fn compress_bytes(bytes: &[u8]) -> Vec<u8> {
    let compressed = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(bytes));
    compressed.expect("zstd sizes its output for the worst case")
}

/// `max_length` bounds the memory that a forged section can claim.
pub(super) fn decompress_bytes(bytes: &[u8], max_length: usize) -> io::Result<Vec<u8>> {
    let length = zstd::zstd_safe::get_frame_content_size(bytes).ok().flatten();
    let length = (length.filter(|length| *length <= max_length as u64))
        .ok_or_else(|| io::Error::other("the compressed data has no valid length"))?;
    DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(bytes, length as usize))
}
