//! The append-only table of keys that may sign envelopes.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use attestlog_types::state::compute_signers_hash;
use attestlog_types::{
    BlockBody, DecompressedKey, Hash, NO_SIGNER, Permissions, PublicKey, Signer, SignerIndex,
};

use crate::ExecutionError;
use crate::rules::Authority;

pub(crate) fn is_active_administrator(signer: &Signer) -> bool {
    !signer.revoked && signer.permissions.contains(Permissions::ADMINISTER)
}

/// Returns what `signer` may do, before an operation's mask.
pub fn get_effective_permissions(signer: &Signer) -> Permissions {
    // A cluster of format 1 has no signer with the bit.
    match signer.permissions.contains(Permissions::ADMINISTER) {
        true => signer.permissions | Permissions::LIMITS,
        false => signer.permissions,
    }
}

/// The signers of one state. States share a table until a block changes it.
#[derive(Clone, Debug, Default)]
pub struct SignerTable {
    signers: Vec<Signer>,
    /// By signer, filled on first use.
    decompressed_keys: Vec<OnceLock<DecompressedKey>>,
    indexes: BTreeMap<PublicKey, SignerIndex>,
    administrator_count: usize,
    hash: OnceLock<Hash>,
}

impl SignerTable {
    /// `signers` holds at most `MAX_SIGNERS` elements.
    pub fn new(signers: &[Signer]) -> Self {
        let mut table = Self::default();
        signers.iter().for_each(|signer| table.push_signer(*signer));
        table
    }

    pub fn as_slice(&self) -> &[Signer] {
        &self.signers
    }

    pub fn get_signer(&self, index: SignerIndex) -> Option<&Signer> {
        self.signers.get(usize::from(index))
    }

    /// Returns the signer unless it is unknown or revoked.
    pub fn get_active_signer(&self, index: SignerIndex) -> Option<&Signer> {
        self.get_signer(index).filter(|signer| !signer.revoked)
    }

    /// Finds revoked signers too.
    pub fn find_signer(&self, key: &PublicKey) -> Option<SignerIndex> {
        self.indexes.get(key).copied()
    }

    /// Returns the active signer of the envelope at `envelope_index`.
    pub(crate) fn get_envelope_signer(
        &self,
        body: &BlockBody,
        envelope_index: usize,
    ) -> Result<&Signer, ExecutionError> {
        let signer = body.get_envelopes()[envelope_index].signer;
        self.get_active_signer(signer).ok_or(ExecutionError::InactiveSigner { envelope_index, signer })
    }

    /// Sets `authorities` to that of each operation. Fails if a signer is not active.
    pub(crate) fn list_authorities(
        &self,
        body: &BlockBody,
        authorities: &mut Vec<Authority>,
    ) -> Result<(), ExecutionError> {
        authorities.clear();
        authorities
            .resize(body.get_expiries().len(), Authority { signer: NO_SIGNER, permissions: Permissions(0) });
        for (envelope_index, span) in body.get_envelopes().iter().enumerate() {
            let permissions = get_effective_permissions(self.get_envelope_signer(body, envelope_index)?);
            authorities.resize(span.operations.end, Authority { signer: span.signer, permissions });
        }
        Ok(())
    }

    /// `index` must name a signer.
    pub(crate) fn get_decompressed_key(&self, index: SignerIndex) -> &DecompressedKey {
        let index = usize::from(index);
        self.decompressed_keys[index].get_or_init(|| self.signers[index].public_key.decompress())
    }

    pub(crate) fn get_hash(&self) -> Hash {
        *self.hash.get_or_init(|| compute_signers_hash(&self.signers))
    }

    pub(crate) fn get_administrator_count(&self) -> usize {
        self.administrator_count
    }

    pub(crate) fn push_signer(&mut self, signer: Signer) {
        self.indexes.insert(signer.public_key, self.signers.len() as SignerIndex);
        self.administrator_count += usize::from(is_active_administrator(&signer));
        self.signers.push(signer);
        self.decompressed_keys.push(OnceLock::new());
        self.hash.take();
    }

    pub(crate) fn pop_signer(&mut self) {
        if let Some(signer) = self.signers.pop() {
            self.decompressed_keys.pop();
            self.indexes.remove(&signer.public_key);
            self.administrator_count -= usize::from(is_active_administrator(&signer));
            self.hash.take();
        }
    }

    /// `new` has the public key of the signer that it replaces.
    pub(crate) fn replace_signer(&mut self, index: SignerIndex, new: Signer) {
        let signer = &mut self.signers[usize::from(index)];
        self.administrator_count -= usize::from(is_active_administrator(signer));
        *signer = new;
        self.administrator_count += usize::from(is_active_administrator(signer));
        self.hash.take();
    }
}
