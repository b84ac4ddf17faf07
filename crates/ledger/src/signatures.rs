//! Verifies the envelope signatures of a block.

use std::ops::Range;

use attestlog_types::{Block, BlockBody, Genesis, SignatureBatch};
use rayon::ThreadPool;
use rayon::prelude::*;

use crate::{ExecutionError, SignerTable};

/// A smaller batch costs more for each signature and does not repay waking a thread.
const MIN_TASK_ENVELOPE_COUNT: usize = 16;

/// Checks that every envelope of `block` is signed by an active signer in `signers`, the table of its parent.
///
/// The error names the first invalid envelope, whatever the size of `pool`.
pub fn verify_block_signatures(
    genesis: &Genesis,
    signers: &SignerTable,
    block: &Block,
    pool: Option<&ThreadPool>,
) -> Result<(), ExecutionError> {
    let body = block.get_body();
    let envelope_count = body.get_envelopes().len();
    (0..envelope_count).try_for_each(|index| signers.get_envelope_signer(body, index).map(drop))?;
    let task_count =
        pool.map_or(1, ThreadPool::current_num_threads).min(envelope_count / MIN_TASK_ENVELOPE_COUNT);
    match pool.filter(|_| task_count > 1) {
        None => verify_envelopes(genesis, signers, body, 0..envelope_count),
        Some(pool) => pool.install(|| {
            let verify_task = |task: usize| {
                let range = task * envelope_count / task_count..(task + 1) * envelope_count / task_count;
                verify_envelopes(genesis, signers, body, range).err()
            };
            (0..task_count).into_par_iter().find_map_first(verify_task).map_or(Ok(()), Err)
        }),
    }
}

fn verify_envelopes(
    genesis: &Genesis,
    signers: &SignerTable,
    body: &BlockBody,
    range: Range<usize>,
) -> Result<(), ExecutionError> {
    let mut batch = SignatureBatch::default();
    for span in &body.get_envelopes()[range.clone()] {
        let (digest, signature) = body.get_signed_digest(genesis, span);
        batch.add_decompressed(signers.get_decompressed_key(span.signer), digest, signature);
    }
    let Some(offset) = batch.find_invalid().first().copied() else { return Ok(()) };
    let envelope_index = range.start + offset;
    Err(ExecutionError::InvalidSignature {
        envelope_index,
        signer: body.get_envelopes()[envelope_index].signer,
    })
}
