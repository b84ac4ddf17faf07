//! Renews a batch of documents, with one request for each distinct block.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow, ensure};
use attestlog_api::json::encode_epoch_proofs;
use attestlog_client::ReadError;
use attestlog_types::epoch::EpochChain;
use attestlog_types::state::BalanceProof;
use attestlog_types::stored_proof::{InclusionProof, StoredProof};
use attestlog_types::{FinalityProof, Header, RangeReceipt, VerifyError};
use rayon::prelude::*;

use super::RenewedKind;
use super::document::{CheckedProof, Document, encode_document};
use crate::source::Source;

/// The first two variants hold the document's new text.
pub enum Outcome {
    StillValid(String),
    Renewed(String),
    Invalid(anyhow::Error),
    Unavailable(anyhow::Error),
}

pub struct BatchRenewer<'a> {
    pub source: &'a Source,
    pub kind: RenewedKind,
    pub known_epoch: u64,
}

impl BatchRenewer<'_> {
    /// Returns the length of the epoch proofs that each renewed document gets.
    pub fn count_added_bytes(&self) -> usize {
        encode_epoch_proofs(&self.source.get_epochs(), self.known_epoch)
            .map_or(0, |proofs| 2 * proofs.0.len())
    }

    /// Returns an outcome for each of `texts`.
    pub fn renew_documents(&self, texts: &[String]) -> Vec<Outcome> {
        match self.kind {
            RenewedKind::Receipt => self.renew_field::<RangeReceipt>("receipt", texts),
            RenewedKind::Balance => self.renew_field::<BalanceProof>("proof", texts),
        }
    }

    fn renew_field<T: InclusionProof + Send>(&self, name: &str, texts: &[String]) -> Vec<Outcome> {
        let epochs = self.source.get_epochs();
        let documents: Vec<_> =
            texts.par_iter().map(|text| Document::<T>::parse(&epochs, name, text)).collect();
        let heights = documents.iter().flatten().flat_map(Document::iter_unconfirmed_heights);
        let finalities = self.fetch_proofs(&epochs, heights.collect());
        // The certificate of a block that a recovery of release 0.3.0 or earlier has dropped stays valid until its keys retire.
        let get_droppable_header = |proof: &CheckedProof<T>| {
            Some(proof.stored.proof.get_finality().header)
                .filter(|it| epochs.check_current_keys(it.epoch).is_ok())
        };
        let proofs = documents.iter().flatten().flat_map(|document| &document.proofs);
        let log_headers =
            self.fetch_headers(proofs.filter_map(get_droppable_header).map(|it| it.height).collect());
        let epoch_proofs = encode_epoch_proofs(&self.source.get_epochs(), self.known_epoch);
        let renew_document = |document: Document<T>| {
            let is_renewed = document.iter_unconfirmed_heights().next().is_some();
            for header @ Header { height, .. } in document.proofs.iter().filter_map(get_droppable_header) {
                match &log_headers[&height] {
                    Ok(held) if held.is_none_or(|held| held == header) => {}
                    Ok(_) => return Err(VerifyError::NotInLog { height }.into()),
                    Err(error) => return Ok(Outcome::Unavailable(anyhow!("{error:#}"))),
                }
            }
            let mut proof_texts = Vec::new();
            for CheckedProof { mut stored, needs_renewal } in document.proofs {
                if needs_renewal {
                    match &finalities[&stored.get_height()] {
                        Ok(finality) => stored = stored.replace_finality(finality.clone())?,
                        Err(error) => return Ok(Outcome::Unavailable(anyhow!("{error:#}"))),
                    }
                }
                proof_texts.push(const_hex::encode(stored.encode()));
            }
            let text = encode_document(document.fields, name, proof_texts, epoch_proofs.as_ref())?;
            Ok(if is_renewed { Outcome::Renewed(text) } else { Outcome::StillValid(text) })
        };
        documents
            .into_par_iter()
            .map(|it| it.and_then(renew_document).unwrap_or_else(|error| self.classify_error(error)))
            .collect()
    }

    fn classify_error(&self, error: anyhow::Error) -> Outcome {
        if matches!(error.downcast_ref(), Some(VerifyError::UnknownEpoch { .. })) {
            Outcome::Unavailable(error.context(format!("{} is older than the document", self.source.name)))
        } else {
            Outcome::Invalid(error)
        }
    }

    /// A header is `None` if the source does not hold it.
    fn fetch_headers(&self, heights: BTreeSet<u64>) -> BTreeMap<u64, Result<Option<Header>>> {
        let Some(head) = heights.first().map(|_| self.source.read_head()) else { return BTreeMap::new() };
        let fetch_header =
            |height| {
                let (name, head) = (&self.source.name, head.as_ref().map_err(|error| anyhow!("{error:#}"))?);
                ensure!(height <= head.height, "{name} ends at height {}, below {height}", head.height);
                match self.source.read_header(height) {
                    Err(error) if is_pruned(&error) || self.source.lacks_block(height) => Ok(None),
                    Err(error) if is_possibly_pruned(&error) => Err(error
                        .context(format!("a node that did not answer may hold height {height}; run again"))),
                    result => result.map(Some),
                }
            };
        heights.into_par_iter().map(|height| (height, fetch_header(height))).collect()
    }

    fn fetch_proofs(
        &self,
        epochs: &EpochChain,
        heights: BTreeSet<u64>,
    ) -> BTreeMap<u64, Result<StoredProof<FinalityProof>>> {
        // A source that has become unreachable costs one timeout for each batch, and not for each block.
        let source_error = heights.first().and_then(|_| self.source.fetch_latest_epochs().err());
        let fetch_proof = |height| match &source_error {
            Some(error) => Err(anyhow!("{error:#}")),
            None => self.fetch_verified_proof(epochs, height),
        };
        heights.into_par_iter().map(|height| (height, fetch_proof(height))).collect()
    }

    fn fetch_verified_proof(&self, epochs: &EpochChain, height: u64) -> Result<StoredProof<FinalityProof>> {
        let (name, finality) = (&self.source.name, self.source.renew_finality(epochs, height)?);
        let epochs = self.source.fetch_epochs()?;
        finality.verify(&epochs).with_context(|| format!("{name} has no valid proof of height {height}"))?;
        ensure!(
            finality.get_height() == height,
            "{name} proved height {}, expected {height}",
            finality.get_height()
        );
        Ok(finality)
    }
}

/// Returns `false` while a node that did not answer may hold the block, because it may differ from the proof's.
fn is_pruned(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(ReadError::Pruned { is_permanent: true, .. }))
}

fn is_possibly_pruned(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(ReadError::Pruned { is_permanent: false, .. }))
}
