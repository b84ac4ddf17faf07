//! The body section of a frame: everything in its blocks but the headers.

use std::io;
use std::sync::Arc;

use attestlog_types::{Block, Header};
use borsh::BorshDeserialize;
use bytes::Bytes;

use super::frame::{compress_bytes, decompress_bytes};

pub(super) fn encode_bodies(blocks: &[Arc<Block>]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for block in blocks {
        let content = &block.as_bytes()[Header::ENCODED_BYTES..];
        bytes.extend_from_slice(&(content.len() as u32).to_le_bytes());
        bytes.extend_from_slice(content);
    }
    compress_bytes(&bytes)
}

/// Returns the bytes of each block.
pub(super) fn decode_bodies(section: &[u8], headers: &[Header]) -> io::Result<Vec<Bytes>> {
    let bytes = decompress_bytes(section)?;
    let mut input = &bytes[..];
    let take_block = |header: &Header| {
        let length = u32::deserialize(&mut input)? as usize;
        let content = input.split_off(..length).ok_or(io::ErrorKind::UnexpectedEof)?;
        Ok([&header.encode(), content].concat().into())
    };
    headers.iter().map(take_block).collect()
}
