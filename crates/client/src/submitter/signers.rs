//! The ledger's signer table, read with its proof when the genesis cannot answer.

use std::time::Duration;

use attestlog_types::{Signer, SignerIndex};
use tokio::time::{Instant, sleep_until};

use crate::{ReadError, Reader};

/// Bounds the reads that envelopes of unknown signers can cause.
const MIN_READ_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct SignerCache {
    pub reader: Reader,
    /// The latest verified table, once one has replaced that of the genesis.
    signers: parking_lot::RwLock<Option<Vec<Signer>>>,
    /// When the table was last requested, and the result. Concurrent calls share a read through this lock.
    last_read: tokio::sync::Mutex<Option<(Instant, Result<(), ReadError>)>>,
}

impl SignerCache {
    pub fn new(reader: Reader) -> Self {
        Self { signers: None.into(), reader, last_read: Default::default() }
    }

    /// Returns whether a final state, at or below the floor height, proves that the signer is revoked.
    pub async fn is_revoked(&self, index: SignerIndex) -> Result<bool, ReadError> {
        Ok(self.read_signer(index, |signer| signer.revoked).await?.is_some_and(|signer| signer.revoked))
    }

    /// Returns the signer `index` from a table of any age if it `is_sufficient`, and otherwise from one that was
    /// requested after this call began.
    pub async fn read_signer(
        &self,
        index: SignerIndex,
        is_sufficient: impl Fn(&Signer) -> bool,
    ) -> Result<Option<Signer>, ReadError> {
        let call_time = Instant::now();
        let find_signer = || {
            let signers = self.signers.read();
            signers.as_ref().unwrap_or(&self.reader.get_genesis().signers).get(usize::from(index)).copied()
        };
        if let Some(signer) = find_signer().filter(is_sufficient) {
            return Ok(Some(signer));
        }
        let mut last_read = self.last_read.lock().await;
        if let Some((request_time, result)) = &*last_read {
            if *request_time > call_time {
                return result.clone().map(|()| find_signer());
            }
            sleep_until(*request_time + MIN_READ_INTERVAL).await;
        }
        let request_time = Instant::now();
        let result =
            self.reader.read_manifest(None).await.map(|it| *self.signers.write() = Some(it.manifest.signers));
        *last_read = Some((request_time, result.clone()));
        result.map(|()| find_signer())
    }
}
