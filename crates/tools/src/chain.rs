//! Reads a range of blocks and verifies them in parallel: contents, hash links and certificates.

use std::fmt::Display;
use std::sync::mpsc::sync_channel;

use anyhow::Result;
use attestlog_types::epoch::EpochChain;
use attestlog_types::{Block, Certificate, Hash, Header, VerifyError};
use rayon::prelude::*;

use crate::source::{EncodedBatch, Source};

/// Evidence that the log was altered, damaged or is incomplete, as opposed to a failure to reach it.
#[derive(Debug, thiserror::Error)]
#[error("the log is invalid at height {height}: {problem}")]
pub struct InvalidLog {
    pub height: u64,
    /// Above `height` if the evidence is a checksum that covers several heights.
    pub last_height: u64,
    pub problem: String,
}

impl InvalidLog {
    pub fn new(height: u64, problem: impl Display) -> Self {
        Self { height, last_height: height, problem: problem.to_string() }
    }
}

/// A log on disk lacks a block that a healthy node can lack, so it is neither valid nor invalid.
#[derive(Debug, thiserror::Error)]
#[error("{problem}")]
pub struct IncompleteLog {
    pub height: u64,
    pub problem: String,
}

enum SourceBatch {
    Encoded(EncodedBatch),
    Decoded(BlockBatch),
}

impl SourceBatch {
    fn read(source: &Source, parent: &Header, last_height: u64) -> Result<Self> {
        match source.read_decoded_batch(parent, last_height)? {
            Some(batch) => Ok(Self::Decoded(batch)),
            None => source.read_batch(parent, last_height).map(Self::Encoded),
        }
    }

    fn find_last_header(&self) -> Option<Header> {
        match self {
            Self::Encoded(batch) => Header::decode(&mut &batch.blocks.last()?[..]).ok(),
            Self::Decoded(batch) => batch.blocks.last().map(|block| *block.get_header()),
        }
    }
}

pub struct BlockBatch {
    pub blocks: Vec<Block>,
    pub certificate_count: u64,
}

/// Passes the blocks after `start`, up to and including `end`, to `consume` in order.
///
/// Both headers must be proven final. Only the link to `end` authenticates every block, so `consume`
/// must publish nothing before this function has returned `Ok`.
pub fn scan_chain(
    source: &Source,
    start: &Header,
    end: &Header,
    mut consume: impl FnMut(BlockBatch) -> Result<()>,
) -> Result<()> {
    std::thread::scope(|scope| {
        // Reading, verifying and consuming each work on a different batch.
        let (sender, receiver) = sync_channel(1);
        scope.spawn(move || {
            let mut parent = *start;
            while parent.height < end.height {
                let batch = SourceBatch::read(source, &parent, end.height);
                let last_header = batch.as_ref().ok().and_then(SourceBatch::find_last_header);
                // The receiver verifies the header, and closes the channel if it is false.
                match (sender.send(batch), last_header) {
                    (Ok(()), Some(header)) => parent = header,
                    _ => return,
                }
            }
        });
        let (verified_sender, verified_receiver) = sync_channel(1);
        scope.spawn(move || {
            let mut parent = *start;
            for batch in receiver {
                let batch = batch.and_then(|batch| Ok(verify_batch(source, &mut parent, batch)?));
                let is_valid = batch.is_ok();
                if verified_sender.send(batch).is_err() || !is_valid {
                    return;
                }
            }
            if parent != *end {
                let error = InvalidLog::new(end.height, "the block is not the one that was certified");
                let _ = verified_sender.send(Err(error.into()));
            }
        });
        verified_receiver.into_iter().try_for_each(|batch| consume(batch?))
    })
}

/// Verifies the blocks that follow `parent`, and advances `parent` to the last of them.
fn verify_batch(source: &Source, parent: &mut Header, batch: SourceBatch) -> Result<BlockBatch, InvalidLog> {
    let first_height = parent.height + 1;
    let (decoded, certificates, verified_count): (Vec<_>, _, _) = match batch {
        SourceBatch::Encoded(it) => {
            (it.blocks.into_par_iter().map(Block::decode).collect(), it.certificates, 0)
        }
        SourceBatch::Decoded(it) => {
            (it.blocks.into_iter().map(Ok).collect(), Vec::new(), it.certificate_count)
        }
    };
    if decoded.is_empty() {
        return Err(InvalidLog::new(first_height, "the block is missing"));
    }
    let mut blocks = Vec::with_capacity(decoded.len());
    let (epochs, mut parent_hash) = (source.get_epochs(), parent.compute_hash());
    for (height, block) in (first_height..).zip(decoded) {
        let block = block.map_err(|error| InvalidLog::new(height, error))?;
        check_link(source, parent, &parent_hash, block.get_header())?;
        epochs.select_committee(block.get_header()).map_err(|error| InvalidLog::new(height, error))?;
        let start_us = epochs.get_lineage().get_min_timestamp_us(height);
        if block.get_header().timestamp_us < start_us {
            return Err(InvalidLog::new(
                height,
                format!("the block precedes its recovery's start time, {start_us} us"),
            ));
        }
        (*parent, parent_hash) = (*block.get_header(), block.get_hash());
        blocks.push(block);
    }
    let find_error = |certificate| verify_certificate(&epochs, &blocks, certificate).err();
    match certificates.par_iter().find_map_first(find_error) {
        Some(error) => Err(error),
        None => Ok(BlockBatch { blocks, certificate_count: verified_count + certificates.len() as u64 }),
    }
}

fn check_link(
    source: &Source,
    parent: &Header,
    parent_hash: &Hash,
    header: &Header,
) -> Result<(), InvalidLog> {
    let height = parent.height + 1;
    header.check_parent(parent, parent_hash).map_err(|error| {
        // A broken link has two ends. If the child is certified, the parent is the altered one.
        if source.read_header(height).is_ok_and(|certified| certified == *header) {
            InvalidLog::new(parent.height, "the block is not the parent of the next certified block")
        } else if let VerifyError::BrokenChain { field, .. } = error {
            InvalidLog::new(height, format!("the header's {field} does not follow from the previous block"))
        } else {
            InvalidLog::new(height, error)
        }
    })
}

fn verify_certificate(
    epochs: &EpochChain,
    blocks: &[Block],
    certificate: &Certificate,
) -> Result<(), InvalidLog> {
    let (height, first_height) = (certificate.vote.height, blocks[0].get_height());
    let Some(block) = height.checked_sub(first_height).and_then(|index| blocks.get(index as usize)) else {
        let problem = format!("a certificate stored near this height names height {height}");
        return Err(InvalidLog::new(first_height, problem));
    };
    certificate
        .check_finalizes(block.get_header())
        .and_then(|()| epochs.verify_certificate(certificate))
        .map_err(|error| InvalidLog::new(height, format!("certificate: {error}")))
}
