//! Renews a batch of documents, with one request for each distinct block.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow, ensure};
use attestlog_api::json::encode_epoch_proofs;
use attestlog_types::epoch::EpochChain;
use attestlog_types::state::BalanceProof;
use attestlog_types::stored_proof::{InclusionProof, StoredProof};
use attestlog_types::{FinalityProof, RangeReceipt};
use rayon::prelude::*;

use super::RenewedKind;
use crate::proof_document::{EPOCH_PROOFS_FIELD, Fields};
use crate::source::Source;

/// The first two variants hold the document's new text.
pub enum Outcome {
    StillValid(String),
    Renewed(String),
    Invalid(anyhow::Error),
    Unavailable(anyhow::Error),
}

struct Document<T> {
    /// Those beside the proof. `None` for a proof in hexadecimal alone.
    fields: Option<Fields>,
    stored: StoredProof<T>,
    needs_renewal: bool,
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
            texts.par_iter().map(|text| Self::parse_document::<T>(&epochs, name, text)).collect();
        let unconfirmed = documents.iter().flatten().filter(|document| document.needs_renewal);
        let proofs = self.fetch_proofs(&epochs, unconfirmed.map(|it| it.stored.get_height()).collect());
        let epoch_proofs = encode_epoch_proofs(&self.source.get_epochs(), self.known_epoch);
        let renew_document = |Document { fields, mut stored, needs_renewal }: Document<T>| {
            if needs_renewal {
                match &proofs[&stored.get_height()] {
                    Ok(finality) => stored = stored.replace_finality(finality.clone())?,
                    Err(error) => return Ok(Outcome::Unavailable(anyhow!("{error:#}"))),
                }
            }
            let mut text = const_hex::encode(stored.encode());
            if let Some(mut fields) = fields {
                fields.replace_field(name, Some(&text))?;
                fields.replace_field(EPOCH_PROOFS_FIELD, epoch_proofs.as_ref())?;
                text = serde_json::to_string(&fields)?;
            }
            Ok(if needs_renewal { Outcome::Renewed(text) } else { Outcome::StillValid(text) })
        };
        documents
            .into_par_iter()
            .map(|it| it.and_then(renew_document).unwrap_or_else(Outcome::Invalid))
            .collect()
    }

    fn parse_document<T: InclusionProof>(epochs: &EpochChain, name: &str, text: &str) -> Result<Document<T>> {
        let mut fields = text.starts_with('{').then(|| serde_json::from_str::<Fields>(text)).transpose()?;
        let digits = fields.as_mut().map(|fields| fields.take_string(name)).transpose()?;
        let bytes = const_hex::decode(digits.as_deref().unwrap_or(text))
            .with_context(|| format!("the {name} is not hexadecimal"))?;
        let stored = StoredProof::decode(&bytes).with_context(|| format!("the {name} is malformed"))?;
        Ok(Document { fields, needs_renewal: stored.needs_renewal(epochs)?, stored })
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
        let epochs =
            self.source.fetch_epochs(finality.renewal.as_ref().map_or(0, |renewal| renewal.epoch))?;
        finality.verify(&epochs).with_context(|| format!("{name} has no valid proof of height {height}"))?;
        ensure!(
            finality.get_height() == height,
            "{name} proved height {}, expected {height}",
            finality.get_height()
        );
        Ok(finality)
    }
}
