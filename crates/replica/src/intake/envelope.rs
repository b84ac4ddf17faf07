//! An envelope on its way into a block, and the check of its signature.

use std::sync::{Arc, OnceLock};

use attestlog_ledger::{SignerTable, find_invalid_signatures};
use attestlog_types::wire::Refusal;
use attestlog_types::{Envelope, Genesis, Hash, PublicKey};
use rayon::ThreadPool;

#[derive(Clone, Debug)]
pub struct HashedEnvelope {
    pub hash: Hash,
    pub envelope: Envelope,
    weight: usize,
    /// Its client had more to send than credit. Other envelopes overtake it, so that an overload delays those who cause it.
    pub(super) is_bulk: bool,
    /// The key under which this node has verified the signature. A signer's index would not do: it can name another
    /// key after a rollback.
    verified_key: OnceLock<PublicKey>,
}

impl HashedEnvelope {
    pub fn new(envelope: Envelope) -> Arc<Self> {
        Self::with_class(envelope, false)
    }

    /// `is_bulk` is the claim of the envelope's origin.
    pub fn with_class(envelope: Envelope, is_bulk: bool) -> Arc<Self> {
        let (hash, weight) = (envelope.compute_hash(), envelope.get_weight());
        Arc::new(Self { hash, envelope, weight, is_bulk, verified_key: OnceLock::new() })
    }

    pub(crate) fn get_weight(&self) -> usize {
        self.weight
    }

    fn needs_verification(&self, signers: &SignerTable) -> bool {
        let signer = signers.get_signer(self.envelope.get_signer());
        signer.is_some_and(|signer| self.verified_key.get() != Some(&signer.public_key))
    }
}

/// Returns, in ascending order, the indexes of the `envelopes` that no block may hold, each with the reason. It passes
/// an envelope whose signer `signers` lacks, and remembers the valid ones, so that none is verified twice.
pub(crate) fn verify_envelopes(
    genesis: &Genesis,
    signers: &SignerTable,
    envelopes: &[Arc<HashedEnvelope>],
    pool: Option<&ThreadPool>,
) -> Vec<(usize, Refusal)> {
    let indexes: Vec<_> =
        (0..envelopes.len()).filter(|index| envelopes[*index].needs_verification(signers)).collect();
    let get_signature = |offset: usize| {
        let envelope = &envelopes[indexes[offset]].envelope;
        (envelope.get_signer(), envelope.get_signed_digest(genesis))
    };
    let forged_offsets = find_invalid_signatures(signers, indexes.len(), get_signature, pool);
    let find_refusal = |(offset, &index): (usize, &usize)| {
        if forged_offsets.binary_search(&offset).is_ok() {
            return Some((index, Refusal::InvalidSignature));
        }
        let HashedEnvelope { envelope, verified_key, .. } = &*envelopes[index];
        let signer = signers.get_signer(envelope.get_signer())?;
        if envelope.check_added_signers(signer.permissions).is_err() {
            return Some((index, Refusal::InvalidAddSigner));
        }
        let _ = verified_key.set(signer.public_key);
        None
    };
    indexes.iter().enumerate().filter_map(find_refusal).collect()
}
