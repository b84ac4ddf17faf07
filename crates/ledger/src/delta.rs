//! `delta_hash`: the hash of a block's sorted write set. `docs/ledger.md` specifies the bytes.

use attestlog_types::manifest::TableRoots;
use attestlog_types::tables::Cell;
use attestlog_types::{Domain, Hash};

use crate::history::Version;
use crate::{ExecutionPath, SignerTable};

const CHANGE_BYTES: usize = size_of::<u32>() + size_of::<Cell>();
/// A multiple of 16 BLAKE3 chunks, so that every update fills all vector lanes.
const TUNED_BUFFER_BYTES: usize = 4096 * CHANGE_BYTES;

pub(crate) struct DeltaHasher {
    hasher: blake3::Hasher,
    buffer: Vec<u8>,
    flush_length: usize,
    account_change_count: u32,
}

impl DeltaHasher {
    pub fn new(path: ExecutionPath) -> Self {
        let flush_length = if path == ExecutionPath::Tuned { TUNED_BUFFER_BYTES } else { CHANGE_BYTES };
        Self {
            hasher: Domain::DELTA.create_hasher(),
            buffer: Vec::new(),
            flush_length,
            account_change_count: 0,
        }
    }

    /// Adds a changed record. Slots must be added in ascending order.
    #[inline(always)]
    pub fn add_account(&mut self, slot: u32, account: &[u8]) {
        self.buffer.extend_from_slice(&slot.to_le_bytes());
        self.buffer.extend_from_slice(account);
        self.account_change_count += 1;
        if self.buffer.len() >= self.flush_length {
            self.hasher.update(&self.buffer);
            self.buffer.clear();
        }
    }

    /// Adds the signers that differ between the two tables, the two counts, and `tables_hash` if it has changed.
    pub fn finish(mut self, parent: &Version, new_signers: &SignerTable, roots: &TableRoots) -> Hash {
        let old_signers = &*parent.registry.signers;
        let mut signer_change_count = 0u32;
        if !std::ptr::eq(old_signers, new_signers) {
            for (signer, index) in new_signers.as_slice().iter().zip(0..=u16::MAX) {
                if old_signers.get_signer(index) != Some(signer) {
                    self.buffer.extend_from_slice(&index.to_le_bytes());
                    self.buffer.extend_from_slice(&signer.public_key.0);
                    self.buffer.extend_from_slice(&[signer.permissions.0, signer.revoked.into()]);
                    signer_change_count += 1;
                }
            }
        }
        self.buffer.extend_from_slice(&self.account_change_count.to_le_bytes());
        self.buffer.extend_from_slice(&signer_change_count.to_le_bytes());
        if *roots != parent.roots {
            self.buffer.extend_from_slice(&roots.compute_hash().0);
        }
        Hash(self.hasher.update(&self.buffer).finalize().into())
    }
}
