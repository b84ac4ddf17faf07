//! Executes the log again. Signatures and results are checked for every block, and the state root and
//! the currency totals periodically. `journal/audit.md` explains the split.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use attestlog_ledger::{ExecutionError, ExecutionPath, Ledger, LedgerConfig};
use attestlog_types::{
    Block, Currency, EnvelopeSpan, Genesis, Header, OperationKind, PublicKey, ResultCode, SignatureBatch,
};
use rayon::ThreadPool;
use rayon::prelude::*;

use super::periods::Period;
use super::start_state::load_ledger;
use crate::chain::InvalidLog;
use crate::source::Source;

/// A check of the state reads every account, so it waits for one entry for each this many accounts.
pub const ACCOUNTS_PER_ENTRY_BETWEEN_CHECKS: u64 = 4;
/// Signatures in one batch verification, which spans blocks because live blocks are small.
const SIGNATURE_BATCH_SIZE: usize = 512;

#[derive(Debug, thiserror::Error)]
#[error("the state root is right at height {verified_height} and wrong at height {height}")]
pub struct StateMismatch {
    pub verified_height: u64,
    pub height: u64,
}

pub struct Replayer {
    ledger: Ledger,
    /// By signer index, revoked signers included. The ledger checks that a signer is active.
    signer_keys: Vec<PublicKey>,
    initial_totals: BTreeMap<Currency, i128>,
    /// The last header at which the state was checked.
    verified_header: Header,
    /// From this height on, `delta_hash` and `state_root` are checked at every block.
    every_root_height: u64,
    head_height: u64,
}

impl Replayer {
    pub fn new(
        source: &Source,
        period: &Period,
        thread_pool: Arc<ThreadPool>,
        every_root_height: u64,
    ) -> Result<Self> {
        let config =
            LedgerConfig { hash_seed: rand::random(), thread_pool: Some(thread_pool), ..Default::default() };
        let ledger = load_ledger(source, period, config)?;
        Ok(Self {
            signer_keys: ledger
                .read_manifest(period.start.height)?
                .signers
                .iter()
                .map(|it| it.public_key)
                .collect(),
            initial_totals: ledger.compute_currency_totals(),
            verified_header: period.start,
            ledger,
            every_root_height,
            head_height: period.end.height,
        })
    }

    pub fn get_ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn format_currency_totals(&self) -> BTreeMap<Currency, String> {
        let totals = self.ledger.compute_currency_totals();
        totals.into_iter().map(|(currency, total)| (currency, total.to_string())).collect()
    }

    /// `blocks` continue the blocks of the previous call.
    pub fn replay_blocks(&mut self, blocks: &[Block]) -> Result<()> {
        self.signer_keys.par_extend(blocks.par_iter().flat_map_iter(iter_added_keys));
        let Self { ledger, signer_keys, every_root_height, .. } = self;
        let genesis = ledger.get_genesis().clone();
        let mut signature_error = None;
        let execution_error = rayon::in_place_scope(|scope| {
            scope.spawn(|_| signature_error = find_invalid_signature(&genesis, signer_keys, blocks));
            blocks.iter().find_map(|block| {
                let height = block.get_height();
                let result = execute_block(ledger, block, height >= *every_root_height);
                result.err().map(|error| InvalidLog::new(height, error))
            })
        });
        match signature_error.into_iter().chain(execution_error).min_by_key(|error| error.height) {
            Some(error) => Err(error.into()),
            None => self.check_state_if_due(),
        }
    }

    fn check_state_if_due(&mut self) -> Result<()> {
        let tip = self.ledger.get_tip();
        let entry_count = tip.get_end_position() - self.verified_header.get_end_position();
        let interval = self.ledger.get_account_count() / ACCOUNTS_PER_ENTRY_BETWEEN_CHECKS;
        if entry_count < interval && tip.height < self.head_height {
            return Ok(());
        }
        let (verified_height, height) = (self.verified_header.height, tip.height);
        ensure!(self.ledger.verify_state_root().is_ok(), StateMismatch { verified_height, height });
        for (currency, total) in self.ledger.compute_currency_totals() {
            let expected = self.initial_totals.get(&currency).copied().unwrap_or(0);
            let describe_problem =
                || format!("the balances in {currency} total {total}, expected {expected}");
            ensure!(total == expected, InvalidLog::new(height, describe_problem()));
        }
        self.verified_header = tip;
        Ok(())
    }
}

fn execute_block(ledger: &mut Ledger, block: &Block, checks_roots: bool) -> Result<(), ExecutionError> {
    if checks_roots {
        ledger.execute_block(block, ExecutionPath::Tuned)?;
        ledger.finalize(block.get_height());
        ledger.release_history(block.get_height());
    } else {
        ledger.replay_block(block)?;
    }
    ledger.release_ids(u64::MAX);
    Ok(())
}

/// Trusts the block's results, so that signatures need not wait for execution, which then checks them.
fn iter_added_keys(block: &Block) -> impl Iterator<Item = PublicKey> {
    (block.get_body().get_operations().iter().zip(block.get_results()))
        .filter(|(operation, result)| {
            operation.kind == OperationKind::AddSigner && **result == ResultCode::Committed
        })
        .map(|(operation, _)| operation.get_signer_settings().0)
}

fn find_invalid_signature(genesis: &Genesis, keys: &[PublicKey], blocks: &[Block]) -> Option<InvalidLog> {
    let envelopes: Vec<(&Block, &EnvelopeSpan)> = blocks
        .iter()
        .flat_map(|block| block.get_body().get_envelopes().iter().map(move |span| (block, span)))
        // Execution reports an unknown signer.
        .filter(|(_, span)| usize::from(span.signer) < keys.len())
        .collect();
    envelopes.par_chunks(SIGNATURE_BATCH_SIZE).find_map_first(|envelopes| {
        let mut batch = SignatureBatch::default();
        for (block, span) in envelopes {
            let (digest, signature) = block.get_body().get_signed_digest(genesis, span);
            batch.add(keys[usize::from(span.signer)], digest, signature);
        }
        let (block, span) = envelopes[*batch.find_invalid().first()?];
        let position = block.get_header().first_position + span.operations.start as u64;
        let problem = format!("the envelope at position {position} has an invalid signature");
        Some(InvalidLog::new(block.get_height(), problem))
    })
}
