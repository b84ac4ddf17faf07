//! A large block travels in two parts: its body while the leader executes it, and the rest afterwards.
//! See `journal/order-first.md`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use attestlog_consensus::{Message, Proposal};
use attestlog_types::{Block, DecodeError, Header, MAX_BLOCK_BYTES};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// The parts of one sequencer that may wait for their other half.
const MAX_WAITING_PARTS: usize = 8;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum BlockPart {
    Body {
        timestamp_us: u64,
        bytes: Vec<u8>,
    },
    Seal {
        proposal: Proposal,
        header: Box<Header>,
        /// The effects and the results, compressed because each node gets its own copy.
        outputs: Vec<u8>,
    },
}

/// The bodies that this leader has sent ahead of their proposals.
#[derive(Default)]
pub struct SentBodies(VecDeque<(u64, Bytes)>);

impl SentBodies {
    pub fn create_body(&mut self, timestamp_us: u64, bytes: Bytes) -> BlockPart {
        if self.0.len() == MAX_WAITING_PARTS {
            self.0.pop_front();
        }
        self.0.push_back((timestamp_us, bytes.clone()));
        BlockPart::Body { timestamp_us, bytes: bytes.to_vec() }
    }

    /// Returns what replaces `message`, if that proposes a block whose body was sent.
    pub fn create_seal(&mut self, message: &Message) -> Option<BlockPart> {
        let Message::Proposal { proposal, block: Some(block) } = message else { return None };
        let (header, body) = (block.get_header(), block.get_body().as_bytes());
        let index = self.0.iter().position(|sent| sent.0 == header.timestamp_us && sent.1 == body[..])?;
        self.0.drain(..=index);
        let outputs = zstd::bulk::compress(&block.as_bytes()[header.get_encoded_length() + body.len()..], 1);
        Some(BlockPart::Seal { proposal: *proposal, header: Box::new(*header), outputs: outputs.ok()? })
    }
}

/// One sequencer's parts, by their block's timestamp.
#[derive(Default)]
pub struct PartJoiner(BTreeMap<u64, BlockPart>);

impl PartJoiner {
    /// Returns `part` with the part of the same block that was waiting.
    pub fn match_part(&mut self, part: BlockPart) -> Option<[BlockPart; 2]> {
        let timestamp_us = match &part {
            BlockPart::Body { timestamp_us, .. } => *timestamp_us,
            BlockPart::Seal { header, .. } => header.timestamp_us,
        };
        if let Some(other) = self.0.remove(&timestamp_us) {
            return Some([part, other]);
        }
        self.0.insert(timestamp_us, part);
        if self.0.len() > MAX_WAITING_PARTS {
            self.0.pop_first();
        }
        None
    }
}

/// Returns the proposal that `parts` stand for.
pub fn join_parts(parts: [BlockPart; 2]) -> Result<Message, DecodeError> {
    let ([BlockPart::Body { bytes, .. }, BlockPart::Seal { proposal, header, outputs }]
    | [BlockPart::Seal { proposal, header, outputs }, BlockPart::Body { bytes, .. }]) = parts
    else {
        return Err(DecodeError::new("two parts of one kind have the same timestamp"));
    };
    let outputs = zstd::bulk::decompress(&outputs, MAX_BLOCK_BYTES)
        .map_err(|error| DecodeError::new(format!("the outputs of a block: {error}")))?;
    let block = Block::decode([&header.encode()[..], &bytes, &outputs].concat().into())?;
    Ok(Message::Proposal { proposal, block: Some(Arc::new(block)) })
}
