//! Verifies the proofs that a caller has stored.

use std::sync::Arc;

use attestlog_types::epoch::SignedClaim;
use attestlog_types::state::BalanceProof;
use attestlog_types::statement::{Statement, Subject};
use attestlog_types::stored_proof::{InclusionProof, StoredProof};
use attestlog_types::wire::LoggedEntry;
use attestlog_types::{
    AbsenceStatement, Block, FinalityProof, Header, Operation, RangeReceipt, TransferId, VerifyError,
};
use borsh::BorshDeserialize;
use bytes::Bytes;

use super::{ProofVerifier, check_header_chain, decode_blocks, is_blocking_set};
use crate::UnknownReason;
use crate::http::{ClientError, ProvenAccount};

impl ProofVerifier {
    /// A stored proof must be valid by itself, so neither a cached certificate nor a confirmation stands in for its own.
    fn verify_stored_finality(&self, proof: &FinalityProof) -> Result<(), VerifyError> {
        let (epochs, mut verified) = (self.get_epochs(), proof.clone());
        if self.check_finality(&mut verified, false).is_ok() && verified == *proof {
            epochs.check_certifying_keys(proof.get_certified_header())
        } else {
            epochs.verify_stored_finality(proof)
        }
    }

    fn verify_stored<T: InclusionProof>(&self, name: &str, bytes: &[u8]) -> Result<T, ClientError> {
        let stored = StoredProof::<T>::decode(bytes).map_err(|error| describe_malformed(name, &error))?;
        if stored.renewal.is_some() {
            stored.verify(&self.get_epochs())?;
        } else {
            stored.proof.check_data()?;
            self.verify_stored_finality(stored.proof.get_finality())?;
        }
        Ok(stored.proof)
    }

    /// Returns the header that the canonical `FinalityProof` shows to be final.
    pub fn verify_header(&self, finality_proof: &[u8]) -> Result<Header, ClientError> {
        Ok(self.verify_stored::<FinalityProof>("finality proof", finality_proof)?.header)
    }

    /// Returns the consecutive entries that the canonical `RangeReceipt` proves, which need not be outcomes.
    pub fn verify_entries(&self, range_receipt: &[u8]) -> Result<Vec<LoggedEntry>, ClientError> {
        let receipt: RangeReceipt = self.verify_stored("receipt", range_receipt)?;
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
        let proof: BalanceProof = self.verify_stored("balance proof", proof)?;
        let account = *proof.check_inclusion()?;
        if account.id != account_id {
            let message = format!("balance proof is for account {}, expected {account_id}", account.id);
            return Err(ClientError::Verification(message));
        }
        Ok(ProvenAccount { account, proof })
    }

    /// Returns the canonical `Statement`, which must be about `subject`.
    pub fn verify_statement(&self, statement: &[u8], subject: Subject) -> Result<Statement, ClientError> {
        let statement: Statement = decode_proof("statement", statement)?;
        statement.verify_in_chain(&self.get_epochs())?;
        match statement.claim.fact.get_subject() {
            actual if actual == subject => Ok(statement),
            actual => {
                Err(ClientError::Verification(format!("statement is about {actual:?}, expected {subject:?}")))
            }
        }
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

    /// Returns the epoch in which `statement` was signed. One statement proves nothing; see [`is_absent`](Self::is_absent).
    pub fn verify_absence(&self, statement: &AbsenceStatement) -> Result<u64, VerifyError> {
        let epochs = self.get_epochs();
        let latest = epochs.select_committee(SignedClaim::Undated)?;
        let mut committees = (0..=latest.epoch)
            .rev()
            .map_while(|epoch| epochs.select_committee(SignedClaim::Epoch(epoch)).ok());
        match committees.find(|committee| statement.verify(committee).is_ok()) {
            Some(committee) => Ok(committee.epoch),
            None => statement.verify(latest).map(|()| latest.epoch),
        }
    }

    /// Returns whether distinct verifiers with a third of the latest epoch's stake list `id` in valid `statements`. One
    /// of an earlier epoch counts while its verifier has the same key.
    pub fn is_absent(&self, id: &TransferId, statements: &[AbsenceStatement]) -> bool {
        let epochs = self.get_epochs();
        let Ok(latest) = epochs.select_committee(SignedClaim::Undated) else { return false };
        let find_current_signer = |statement: &AbsenceStatement| {
            let signer =
                epochs.get_committee(self.verify_absence(statement).ok()?)?.get_node(statement.verifier);
            (latest.find_member(signer.id)?.public_key == signer.public_key).then_some(signer.id)
        };
        is_blocking_set(
            latest,
            statements.iter().filter(|it| it.ids.contains(id)).filter_map(find_current_signer),
        )
    }

    /// Returns whether `id` is proven unpaid. One that is older than the genesis may have been paid before it.
    pub fn is_expired(&self, id: &TransferId, statements: &[AbsenceStatement]) -> bool {
        UnknownReason::for_absent_id(&self.genesis, id).is_none() && self.is_absent(id, statements)
    }
}

/// A keyed call adds its key and its links, so a caller's operation need not have them. Only the first member's receipt
/// shows that a group has a key.
fn is_expected(logged: &Operation, expected: &Operation) -> bool {
    let idempotency_key = expected.idempotency_key.or(logged.idempotency_key);
    logged.is_same_request(&Operation {
        idempotency_key,
        linked: expected.linked || logged.linked,
        ..*expected
    })
}

pub fn decode_proof<T: BorshDeserialize>(name: &str, bytes: &[u8]) -> Result<T, ClientError> {
    borsh::from_slice(bytes).map_err(|error| describe_malformed(name, &error))
}

fn describe_malformed(name: &str, error: &std::io::Error) -> ClientError {
    ClientError::Verification(format!("{name} is malformed: {error}"))
}
