//! Finds the proofs in a stored document, and writes it back with new ones.

use anyhow::{Context, Result, ensure};
use attestlog_api::json::Hex;
use attestlog_types::epoch::EpochChain;
use attestlog_types::stored_proof::{InclusionProof, StoredProof};

use crate::proof_document::{EPOCH_PROOFS_FIELD, Fields, REPLY_LIST_FIELDS};

pub struct CheckedProof<T> {
    pub stored: StoredProof<T>,
    pub needs_renewal: bool,
}

pub struct Document<T> {
    /// `None` for a proof in hexadecimal alone.
    pub fields: Option<Fields>,
    /// At least one.
    pub proofs: Vec<CheckedProof<T>>,
}

impl<T: InclusionProof> Document<T> {
    /// `name` is the field of each proof. Fails with `UnknownEpoch` if `text` has a later epoch than `epochs`, which
    /// then cannot tell whether its keys have retired, and must not replace its epoch proofs.
    pub fn parse(epochs: &EpochChain, name: &str, text: &str) -> Result<Self> {
        let mut proofs = Vec::new();
        let mut add_proof = |digits: String| -> Result<String> {
            let bytes =
                const_hex::decode(&digits).with_context(|| format!("the {name} is not hexadecimal"))?;
            let stored = StoredProof::decode(&bytes).with_context(|| format!("the {name} is malformed"))?;
            proofs.push(CheckedProof { needs_renewal: stored.needs_renewal(epochs)?, stored });
            Ok(digits)
        };
        if !text.starts_with('{') {
            add_proof(text.into())?;
            return Ok(Self { fields: None, proofs });
        }
        let (mut fields, mut document_epochs) = (serde_json::from_str::<Fields>(text)?, epochs.clone());
        document_epochs.merge_links(fields.take_epoch_proofs()?)?;
        epochs.get_lineage().find_later_proofs(document_epochs.get_incarnation())?;
        epochs.find_committee(document_epochs.get_latest().epoch)?;
        map_proofs(&mut fields, name, add_proof)?;
        ensure!(!proofs.is_empty(), "no result has a {name:?} field");
        Ok(Self { fields: Some(fields), proofs })
    }

    pub fn iter_unconfirmed_heights(&self) -> impl Iterator<Item = u64> {
        self.proofs.iter().filter(|proof| proof.needs_renewal).map(|proof| proof.stored.get_height())
    }
}

/// `fields` are those of a `Document`, and `proof_texts` replace its proofs in order.
pub fn encode_document(
    fields: Option<Fields>,
    name: &str,
    proof_texts: Vec<String>,
    epoch_proofs: Option<&Hex>,
) -> Result<String> {
    let mut proof_texts = proof_texts.into_iter();
    let mut take_text = || proof_texts.next().expect("each proof has a text");
    let Some(mut fields) = fields else { return Ok(take_text()) };
    map_proofs(&mut fields, name, |_| Ok(take_text()))?;
    fields.replace_field(EPOCH_PROOFS_FIELD, epoch_proofs)?;
    Ok(serde_json::to_string(&fields)?)
}

/// Replaces the field `name` of `fields`, or that of each result if `fields` is a reply with several.
fn map_proofs(
    fields: &mut Fields,
    name: &str,
    mut map_digits: impl FnMut(String) -> Result<String>,
) -> Result<()> {
    let mut map_field = |fields: &mut Fields| {
        let digits = map_digits(fields.take_string(name)?)?;
        fields.replace_field(name, Some(&digits))
    };
    if fields.has_field(name) || !fields.has_field("results") {
        return map_field(fields);
    }
    for list_name in REPLY_LIST_FIELDS {
        let mut items = fields.take_optional_list(list_name)?;
        // A pending or expired result has no receipt.
        items.iter_mut().flatten().filter(|item| item.has_field(name)).try_for_each(&mut map_field)?;
        fields.replace_field(list_name, items.as_ref())?;
    }
    Ok(())
}
