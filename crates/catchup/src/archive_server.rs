//! Serves a backfill from the archive directory, which may hold the only copy of pruned blocks.

use attestlog_storage::LogReader;
use attestlog_types::Header;

use crate::message::{MAX_REPLY_BLOCKS, MAX_REPLY_BYTES};
use crate::{SyncReply, SyncRequest};

pub(crate) fn answer_from_archive(reader: &LogReader, request: &SyncRequest) -> SyncReply {
    let reply = match *request {
        SyncRequest::Blocks { first_height, last_height, .. } => {
            read_blocks(reader, first_height, last_height)
        }
        SyncRequest::Anchor { max_height } => find_anchor(reader, max_height),
        _ => None,
    };
    reply.unwrap_or(SyncReply::Unavailable)
}

fn read_blocks(reader: &LogReader, first_height: u64, last_height: u64) -> Option<SyncReply> {
    let (mut blocks, mut certificates, mut byte_count) = (Vec::new(), Vec::new(), 0);
    let heights = (first_height..=last_height).take(MAX_REPLY_BLOCKS as usize);
    let mut archived = heights.zip(reader.iter_archived_blocks(last_height));
    while byte_count < MAX_REPLY_BYTES
        && let Some((_, (block, certificate))) = archived.next()
    {
        byte_count += block.len();
        blocks.push(block);
        certificates.extend(certificate);
    }
    blocks.reverse();
    certificates.reverse();
    (!blocks.is_empty()).then_some(SyncReply::Blocks { blocks, certificates })
}

fn find_anchor(reader: &LogReader, max_height: u64) -> Option<SyncReply> {
    let range =
        reader.read_holdings().archived_ranges.into_iter().rfind(|range| *range.start() <= max_height)?;
    let mut archived =
        reader.iter_archived_blocks(max_height.min(*range.end())).take(MAX_REPLY_BLOCKS as usize);
    let (block, certificate) = archived.find_map(|(block, certificate)| Some((block, certificate?)))?;
    Some(SyncReply::Head { header: Box::new(Header::decode(&mut &block[..]).ok()?), certificate })
}
