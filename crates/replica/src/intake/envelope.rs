//! An envelope on its way into a block, and the check of its signature.

use std::io;
use std::sync::{Arc, OnceLock};

use attestlog_ledger::{SignerTable, find_invalid_signatures};
use attestlog_types::wire::Refusal;
use attestlog_types::{Envelope, Genesis, Hash, PublicKey};
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::ThreadPool;

#[derive(Clone, Debug, BorshSerialize)]
pub struct HashedEnvelope {
    #[borsh(skip)]
    pub hash: Hash,
    pub envelope: Envelope,
    #[borsh(skip)]
    weight: usize,
    /// Its client had more to send than credit. Other envelopes overtake it, so that an overload delays those who cause it.
    pub(super) is_bulk: bool,
    /// The key under which this node has verified the signature. A signer's index would not do: it can name another
    /// key after a rollback.
    #[borsh(skip)]
    verified_key: OnceLock<PublicKey>,
}

/// A peer's hash would not be trusted, so decoding computes it.
impl BorshDeserialize for HashedEnvelope {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (envelope, is_bulk) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { is_bulk, ..Self::from_envelope(envelope) })
    }
}

impl HashedEnvelope {
    pub fn new(envelope: Envelope) -> Arc<Self> {
        Arc::new(Self::from_envelope(envelope))
    }

    fn from_envelope(envelope: Envelope) -> Self {
        let (hash, weight) = (envelope.compute_hash(), envelope.get_weight());
        Self { hash, envelope, weight, is_bulk: false, verified_key: OnceLock::new() }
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
