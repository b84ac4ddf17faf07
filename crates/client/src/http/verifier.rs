//! Verification of proofs, without I/O.

use std::collections::BTreeSet;
use std::sync::Arc;

use attestlog_types::epoch::EpochChain;
use attestlog_types::state::BalanceProof;
use attestlog_types::wire::LoggedEntry;
use attestlog_types::{
    AbsenceStatement, Block, FinalityProof, Genesis, Header, Operation, RangeReceipt, TransferId, VerifyError,
};
use borsh::BorshDeserialize;
use bytes::Bytes;

use super::{ClientError, ProvenAccount};
use crate::UnknownReason;
use crate::block_checks::{check_header_chain, decode_blocks};
use crate::finality_verifier::FinalityVerifier;

/// Reuse one: it caches certificates, which the receipts of a block share.
pub struct ProofVerifier {
    genesis: Arc<Genesis>,
    epochs: EpochChain,
    certificates: FinalityVerifier,
}

impl ProofVerifier {
    pub fn new(genesis: Arc<Genesis>) -> Self {
        Self { epochs: EpochChain::new(genesis.clone()), genesis, certificates: FinalityVerifier::default() }
    }

    pub fn get_genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    /// Afterwards `proof` holds a valid certificate, which may be another than it arrived with.
    pub(super) fn verify_finality(&self, proof: &mut FinalityProof) -> Result<(), VerifyError> {
        self.certificates.verify_proof(&self.epochs, proof, |header| self.epochs.check_anchor(header))
    }

    /// A stored proof must be valid by itself, so a cached certificate cannot stand in for its own.
    fn verify_stored_finality(&self, proof: &FinalityProof) -> Result<(), VerifyError> {
        let mut verified = proof.clone();
        self.verify_finality(&mut verified)?;
        if verified == *proof { Ok(()) } else { proof.verify(&self.genesis) }
    }

    /// Returns the header that the canonical `FinalityProof` shows to be final.
    pub fn verify_header(&self, finality_proof: &[u8]) -> Result<Header, ClientError> {
        let proof: FinalityProof = decode_proof("finality proof", finality_proof)?;
        self.verify_stored_finality(&proof)?;
        Ok(proof.header)
    }

    /// Returns the consecutive entries that the canonical `RangeReceipt` proves, which need not be outcomes.
    pub fn verify_entries(&self, range_receipt: &[u8]) -> Result<Vec<LoggedEntry>, ClientError> {
        let receipt: RangeReceipt = decode_proof("receipt", range_receipt)?;
        receipt.check_inclusion()?;
        self.verify_stored_finality(&receipt.finality)?;
        let Header { height, timestamp_us, .. } = receipt.finality.header;
        let entries = (receipt.get_first_position()..).zip(receipt.entries);
        Ok(entries.map(|(position, entry)| LoggedEntry { position, height, timestamp_us, entry }).collect())
    }

    /// Returns the outcome that a receipt of one entry proves. Its operation must be `expected`, if that is given.
    pub fn verify_receipt(
        &self,
        receipt: &[u8],
        expected: Option<&Operation>,
    ) -> Result<LoggedEntry, ClientError> {
        let message = match self.verify_entries(receipt)?[..] {
            [LoggedEntry { entry, position, .. }] if !entry.result.is_outcome() => {
                format!("result {} at position {position} is not an outcome", entry.result.get_name())
            }
            [logged] => match expected.filter(|expected| !is_expected(&logged.entry.operation, expected)) {
                Some(expected) => {
                    format!("receipt proves {:?}, expected {expected:?}", logged.entry.operation)
                }
                None => return Ok(logged),
            },
            ref entries => format!("receipt has {} entries, expected 1", entries.len()),
        };
        Err(ClientError::Verification(message))
    }

    /// Returns the account that the canonical `BalanceProof` proves.
    pub fn verify_balance(&self, proof: &[u8], account_id: u64) -> Result<ProvenAccount, ClientError> {
        let proof: BalanceProof = decode_proof("balance proof", proof)?;
        let account = *proof.check_inclusion()?;
        self.verify_stored_finality(&proof.finality)?;
        if account.id != account_id {
            let message = format!("balance proof is for account {}, expected {account_id}", account.id);
            return Err(ClientError::Verification(message));
        }
        Ok(ProvenAccount { account, proof })
    }

    /// Verifies consecutive `blocks`. `finality_proof` is that of the last; the hash chain covers the others.
    pub fn verify_blocks(
        &self,
        blocks: Vec<Bytes>,
        finality_proof: &[u8],
    ) -> Result<Vec<Arc<Block>>, ClientError> {
        let last = self.verify_header(finality_proof)?;
        let from_height = (last.height + 1).saturating_sub(blocks.len() as u64);
        check_header_chain(from_height, &blocks, &last)
            .map_err(|error| ClientError::Verification(error.to_string()))?;
        decode_blocks(blocks).map_err(|error| ClientError::Verification(error.0))
    }

    /// One statement proves nothing by itself; see [`is_absent`](Self::is_absent).
    pub fn verify_absence(&self, statement: &AbsenceStatement) -> Result<(), VerifyError> {
        statement.verify(&self.genesis)
    }

    /// Returns whether distinct verifiers with a third of the stake list `id` in the verified `statements`.
    pub fn is_absent(&self, id: &TransferId, statements: &[AbsenceStatement]) -> bool {
        self.is_blocking_set(statements.iter().filter(|statement| statement.ids.contains(id)))
    }

    /// Returns whether `id` is proven unpaid. One that is older than the genesis may have been paid before it.
    pub fn is_expired(&self, id: &TransferId, statements: &[AbsenceStatement]) -> bool {
        UnknownReason::for_absent_id(&self.genesis, id).is_none() && self.is_absent(id, statements)
    }

    pub(super) fn is_blocking_set<'a>(&self, statements: impl Iterator<Item = &'a AbsenceStatement>) -> bool {
        let verifiers = BTreeSet::from_iter(statements.map(|statement| statement.verifier));
        self.genesis.is_blocking(verifiers.into_iter().map(|verifier| self.genesis.get_stake(verifier)).sum())
    }
}

/// A key belongs to a call, so a caller's operation need not have it.
fn is_expected(logged: &Operation, expected: &Operation) -> bool {
    let idempotency_key = expected.idempotency_key.or(logged.idempotency_key);
    logged.is_same_request(&Operation { idempotency_key, ..*expected })
}

pub fn decode_proof<T: BorshDeserialize>(name: &str, bytes: &[u8]) -> Result<T, ClientError> {
    borsh::from_slice(bytes)
        .map_err(|error| ClientError::Verification(format!("{name} is malformed: {error}")))
}
