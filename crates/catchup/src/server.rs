//! Answers a peer's request. A node need not be ready for that, because the peer verifies everything.

use attestlog_replica::{Replica, Requester};
use attestlog_types::holdings::Holdings;
use attestlog_types::wire::{Answer, BlockSelector, Query};
use attestlog_types::{Certificate, Header, NodeIndex};
use bytes::Bytes;

use crate::message::{MAX_REPLY_BLOCKS, MAX_REPLY_BYTES};
use crate::{HoldingStatement, SyncReply, SyncRequest};

/// The journal has a certificate for almost every block, and a segment keeps about one a second. A reply
/// holds one as soon as either distance from the previous one is reached.
const CERTIFICATE_INTERVAL_US: u64 = 250_000;
const CERTIFICATE_INTERVAL_BLOCKS: u64 = 64;

/// `now_us` is monotonic.
pub fn answer_request(replica: &Replica, peer: NodeIndex, request: &SyncRequest, now_us: u64) -> SyncReply {
    // The blocks of a node that has seen a fork may be those of a replaced log, whose heights say nothing.
    let is_forked = replica.chain.get_reader().get_fork_height().is_some();
    if is_forked && !matches!(request, SyncRequest::Holdings { .. }) {
        return SyncReply::Unavailable;
    }
    let query = match *request {
        SyncRequest::Head => Query::Finality(BlockSelector::Latest),
        SyncRequest::Manifest { height } => Query::StateManifest { height: Some(height) },
        SyncRequest::Chunk { height, index } => Query::StateChunk { height, index },
        SyncRequest::Blocks { first_height, last_height, .. } => {
            return read_blocks(replica, first_height, last_height);
        }
        SyncRequest::Anchor { max_height } => {
            return find_anchor(replica, max_height).unwrap_or(SyncReply::Unavailable);
        }
        SyncRequest::Holdings { nonce } => {
            let holdings = replica.chain.get_reader().read_holdings();
            return SyncReply::Holdings(sign_holdings(replica, nonce, holdings));
        }
    };
    match replica.answer_query_from(Requester::Peer(peer), &query, now_us).map(|reply| reply.answer) {
        Ok(Answer::Finality(proof)) => {
            let header = Box::new(*proof.get_certified_header());
            let create_reply = |certificate| SyncReply::Head { header, certificate };
            proof.certificate.map_or(SyncReply::Unavailable, create_reply)
        }
        Ok(Answer::StateManifest { manifest, .. }) => SyncReply::Manifest(manifest),
        Ok(Answer::StateChunk(bytes)) => SyncReply::Chunk(bytes),
        _ => SyncReply::Unavailable,
    }
}

fn sign_holdings(replica: &Replica, nonce: [u8; 32], holdings: Holdings) -> Box<HoldingStatement> {
    let membership = replica.get_membership();
    Box::new(HoldingStatement::sign(&membership.roster.nodes, &membership.key, nonce, holdings))
}

fn find_anchor(replica: &Replica, max_height: u64) -> Option<SyncReply> {
    let reader = replica.chain.get_reader();
    let ranges = reader.get_ranges().into_iter().rev();
    let heights = ranges.flat_map(|range| (range.first_height..=range.last_height.min(max_height)).rev());
    // A segment keeps a certificate for at least every 256th block.
    let certificate =
        heights.take(MAX_REPLY_BLOCKS as usize).find_map(|height| reader.read_certificate(height).ok()?)?;
    Some(SyncReply::Head { header: Box::new(reader.read_header(certificate.vote.height).ok()?), certificate })
}

fn read_blocks(replica: &Replica, first_height: u64, last_height: u64) -> SyncReply {
    let (mut blocks, mut byte_count) = (Vec::new(), 0);
    let mut heights = (first_height.max(1)..=last_height).rev().take(MAX_REPLY_BLOCKS as usize);
    while byte_count < MAX_REPLY_BYTES
        && let Some(Ok(block)) = heights.next().map(|height| replica.chain.read_block_bytes(height))
    {
        byte_count += block.len();
        blocks.push(block);
    }
    if blocks.is_empty() {
        return SyncReply::Unavailable;
    }
    blocks.reverse();
    let certificates = select_certificates(replica, &blocks);
    SyncReply::Blocks { blocks, certificates }
}

fn select_certificates(replica: &Replica, blocks: &[Bytes]) -> Vec<Certificate> {
    let (mut certificates, mut last_certified) = (Vec::new(), None::<Header>);
    for header in blocks.iter().filter_map(|block| Header::decode(&mut &block[..]).ok()) {
        let is_due = header.is_boundary()
            || last_certified.is_none_or(|last| {
                header.timestamp_us >= last.timestamp_us + CERTIFICATE_INTERVAL_US
                    || header.height >= last.height + CERTIFICATE_INTERVAL_BLOCKS
            });
        if is_due && let Ok(Some(certificate)) = replica.chain.get_reader().read_certificate(header.height) {
            certificates.push(certificate);
            last_certified = Some(header);
        }
    }
    certificates
}
