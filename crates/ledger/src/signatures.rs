//! Verifies the envelope signatures of a block.

use attestlog_types::operation::check_signer_keys;
use attestlog_types::{Block, Genesis, Hash, Signature, SignatureBatch, SignerIndex};
use rayon::ThreadPool;

use crate::concurrency::{Task, run_tasks};
use crate::{ExecutionError, SignerTable};

/// A smaller batch does not repay waking a thread, which then also spins. See `journal/processor-time-of-a-block.md`.
const MIN_TASK_ENVELOPE_COUNT: usize = 96;
/// A larger batch costs no less for each signature, and the last one would keep the other threads waiting.
const MAX_TASK_ENVELOPE_COUNT: usize = 256;

/// Checks that every envelope of `block` is signed by an active signer in `signers`, the table of its parent,
/// and then that the key of every `AddSigner` operation is valid.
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
    let spans = body.get_envelopes();
    let get_signature = |index: usize| (spans[index].signer, body.get_signed_digest(genesis, &spans[index]));
    match find_invalid_signatures(signers, envelope_count, get_signature, pool).first() {
        None => Ok(check_signer_keys(body.get_operations())?),
        Some(&envelope_index) => {
            Err(ExecutionError::InvalidSignature { envelope_index, signer: spans[envelope_index].signer })
        }
    }
}

/// Returns the indexes below `count` whose signatures are invalid, in ascending order.
///
/// `get_signature` returns a signer that `signers` holds, the signed digest and the signature.
pub fn find_invalid_signatures(
    signers: &SignerTable,
    count: usize,
    get_signature: impl Fn(usize) -> (SignerIndex, (Hash, Signature)) + Sync,
    pool: Option<&ThreadPool>,
) -> Vec<usize> {
    let thread_count = pool.map_or(1, ThreadPool::current_num_threads);
    let task_count =
        thread_count.min(count / MIN_TASK_ENVELOPE_COUNT).max(count.div_ceil(MAX_TASK_ENVELOPE_COUNT)).max(1);
    let mut invalid_indexes = vec![Vec::new(); task_count];
    let get_signature = &get_signature;
    let tasks = invalid_indexes.iter_mut().enumerate().map(|(task, invalid_indexes)| -> Task {
        Box::new(move || {
            let range = task * count / task_count..(task + 1) * count / task_count;
            let mut batch = SignatureBatch::default();
            for (signer, (digest, signature)) in range.clone().map(get_signature) {
                batch.add_decompressed(signers.get_decompressed_key(signer), digest, signature);
            }
            invalid_indexes.extend(batch.find_invalid().into_iter().map(|offset| range.start + offset));
        })
    });
    run_tasks(pool, tasks.collect());
    invalid_indexes.concat()
}
