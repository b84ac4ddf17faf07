//! Fills gaps in the log with blocks from peers.

mod conflicts;

use std::collections::BTreeMap;

use attestlog_types::{Certificate, EncodedBlock, SignatureBatch, VerifyError};
use rayon::ThreadPool;
use rayon::prelude::*;

use super::Context;
use crate::catalog::HeldRange;
use crate::error::{Result, StorageError};
use crate::reader::LogReader;

/// The temporary files of the writers that can run at once.
const TEMPORARY_STEMS: [&str; 4] = ["import", "import-1", "import-2", "import-3"];

fn find_certificates<'a>(
    blocks: &[EncodedBlock],
    certificates: &'a [Certificate],
) -> Vec<Option<&'a Certificate>> {
    let by_height: BTreeMap<_, _> =
        certificates.iter().map(|certificate| (certificate.vote.height, certificate)).collect();
    blocks.iter().map(|block| by_height.get(&block.get_header().height).copied()).collect()
}

/// Checks that `blocks` are final.
pub(super) fn verify_history(
    reader: &LogReader,
    blocks: &[EncodedBlock],
    certificates: &[Certificate],
) -> Result<()> {
    let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return Ok(()) };
    let create_error = |reason: String| {
        let (first_height, last_height) = (first.get_header().height, last.get_header().height);
        StorageError::InvalidArgument(format!(
            "cannot import heights {first_height} to {last_height}: {reason}"
        ))
    };
    let certificates = find_certificates(blocks, certificates);
    verify_links(reader, blocks, &certificates).map_err(|error| create_error(error.to_string()))?;
    let (height, is_certified) = (last.get_header().height, certificates.last().is_some_and(Option::is_some));
    match reader.read_block_hash(height) {
        Ok(hash) if hash == last.get_header().compute_hash() => Ok(()),
        // Retired keys can certify another block.
        Ok(hash) if height <= reader.get_final_height() => {
            Err(create_error(format!("the final log has block {hash} at height {height}")))
        }
        _ if is_certified => Ok(()),
        _ => Err(create_error("the last block has no certificate and no child in the log".into())),
    }
}

fn verify_links(
    reader: &LogReader,
    blocks: &[EncodedBlock],
    certificates: &[Option<&Certificate>],
) -> Result<(), VerifyError> {
    for pair in blocks.windows(2) {
        pair[1].get_header().check_parent(pair[0].get_header(), &pair[0].get_header().compute_hash())?;
    }
    let (epochs, mut signatures) = (reader.get_epochs(), SignatureBatch::default());
    for (block, certificate) in blocks.iter().zip(certificates) {
        if let Some(certificate) = certificate {
            certificate.check_finalizes(block.get_header())?;
            certificate.add_to_batch(epochs.select_committee(block.get_header())?, &mut signatures)?;
        }
    }
    signatures.verify()
}

/// Writes the blocks that are neither held nor in `sealing_range`, which will become a segment.
pub(super) fn store_history(
    context: &Context,
    sealing_range: Option<HeldRange>,
    blocks: &[EncodedBlock],
    certificates: &[Certificate],
    pool: Option<&ThreadPool>,
) -> Result<()> {
    check_adjacent_blocks(context, blocks)?;
    let store = |(part, stem)| store_blocks(context, stem, sealing_range, part, certificates);
    let Some(pool) = pool else { return store((blocks, TEMPORARY_STEMS[0])) };
    let parts = blocks.par_chunks(blocks.len().div_ceil(TEMPORARY_STEMS.len()).max(1));
    pool.install(|| parts.zip(TEMPORARY_STEMS).try_for_each(store))
}

/// Compares the ends of `blocks` with what is stored.
fn check_adjacent_blocks(context: &Context, blocks: &[EncodedBlock]) -> Result<()> {
    let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return Ok(()) };
    context.set_aside_unlinked_child(last.get_header())?;
    let first = first.get_header();
    first
        .height
        .checked_sub(1)
        .map_or(Ok(()), |height| context.apply_certified_hash(height, first.parent_hash))
}

fn store_blocks(
    context: &Context,
    temporary_stem: &'static str,
    sealing_range: Option<HeldRange>,
    blocks: &[EncodedBlock],
    certificates: &[Certificate],
) -> Result<()> {
    let mut writer = context.create_segment_writer(temporary_stem);
    let mut write_blocks = || {
        for (block, certificate) in blocks.iter().zip(find_certificates(blocks, certificates)) {
            let height = block.get_header().height;
            let is_sealing = sealing_range.is_some_and(|range| range.get_heights().contains(&height));
            let is_stored = context.log.state.read().holds_block(height);
            if !is_sealing && !is_stored {
                writer.add_block(block.clone(), certificate.cloned())?;
            }
        }
        writer.finish_segment()
    };
    let result = write_blocks();
    context.log.replace_segments(&[], &writer.take_finished_ranges());
    result
}
