//! Counts the envelopes and operations in a frame. No other part of the cost model knows the message types.

use std::sync::Arc;

use attestlog_consensus::Message;
use attestlog_driver::PeerFrame;
use attestlog_replica::StreamMessage;
use attestlog_types::wire::ClientRequest;
use attestlog_types::{Block, Envelope};

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Contents {
    pub envelope_count: u64,
    pub operation_count: u64,
}

impl Contents {
    pub fn from_envelopes<'a>(envelopes: impl IntoIterator<Item = &'a Envelope>) -> Self {
        envelopes.into_iter().fold(Self::default(), |sum, envelope| Self {
            envelope_count: sum.envelope_count + 1,
            operation_count: sum.operation_count + envelope.get_operations().len() as u64,
        })
    }

    pub fn from_blocks<'a>(blocks: impl IntoIterator<Item = &'a Arc<Block>>) -> Self {
        blocks.into_iter().fold(Self::default(), |sum, block| Self {
            envelope_count: sum.envelope_count + block.get_body().get_envelopes().len() as u64,
            operation_count: sum.operation_count + block.get_results().len() as u64,
        })
    }

    pub fn from_frame(frame: &PeerFrame) -> Self {
        match frame {
            PeerFrame::Consensus(Message::Proposal { block: Some(block), .. } | Message::Block(block)) => {
                Self::from_blocks([block])
            }
            PeerFrame::Consensus(Message::FinalBlocks { blocks, .. } | Message::Chain(blocks)) => {
                Self::from_blocks(blocks)
            }
            PeerFrame::Stream(StreamMessage::Update { batch: Some(batch), .. }) => {
                Self::from_envelopes(batch.iter().map(|hashed| &hashed.envelope))
            }
            _ => Self::default(),
        }
    }
}

/// Returns the envelopes in a frame from a submitter.
pub(crate) fn decode_request_envelopes(frame: &[u8]) -> Vec<Envelope> {
    match borsh::from_slice(frame).expect("a submitter's frame decodes") {
        ClientRequest::Submit { envelope, .. } => vec![envelope],
        _ => Vec::new(),
    }
}
