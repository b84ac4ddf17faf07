//! What is computed once for a key that verifies many signatures.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use attestlog_ed25519::{InstructionSet, KeyTable};
use curve25519_dalek::EdwardsPoint;
use curve25519_dalek::edwards::CompressedEdwardsY;

use crate::PublicKey;

/// 272 MiB in one process. Further keys take the library's batch equation.
const MAX_TABLE_COUNT: usize = 8192;

static TABLE_COUNT: AtomicUsize = AtomicUsize::new(0);

/// A public key with its curve point and, from its first use, a table of multiples. Clones share both.
#[derive(Clone)]
pub struct DecompressedKey(Arc<Contents>);

struct Contents {
    key: PublicKey,
    /// `None` if `key` is not a curve point.
    point: Option<EdwardsPoint>,
    table: OnceLock<Option<KeyTable>>,
}

impl DecompressedKey {
    pub(super) fn new(key: PublicKey) -> Self {
        let point = CompressedEdwardsY(key.0).decompress();
        Self(Arc::new(Contents { key, point, table: OnceLock::new() }))
    }

    pub(super) fn get_key(&self) -> PublicKey {
        self.0.key
    }

    pub(super) fn get_point(&self) -> Option<EdwardsPoint> {
        self.0.point
    }

    pub(super) fn get_table(&self) -> Option<&KeyTable> {
        let create_table = || {
            let instructions =
                InstructionSet::detect().filter(|_| TABLE_COUNT.load(Relaxed) < MAX_TABLE_COUNT)?;
            let table = instructions.create_table(&self.0.key.0)?;
            TABLE_COUNT.fetch_add(1, Relaxed);
            Some(table)
        };
        self.0.table.get_or_init(create_table).as_ref()
    }
}

impl Drop for Contents {
    fn drop(&mut self) {
        if let Some(Some(_)) = self.table.get() {
            TABLE_COUNT.fetch_sub(1, Relaxed);
        }
    }
}

impl std::fmt::Debug for DecompressedKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "DecompressedKey({})", self.0.key)
    }
}
