//! The ledger's signer table, read with its proof when the genesis cannot answer.

use std::time::Duration;

use attestlog_types::{Signer, SignerIndex};
use tokio::time::Instant;

use crate::{ReadError, Reader};

/// How long a table that lacks a signer or its revocation is believed before it is read again.
const MAX_TABLE_AGE: Duration = Duration::from_millis(200);

pub(super) struct SignerCache {
    reader: Reader,
    /// The verified table with the time of reading.
    table: tokio::sync::Mutex<Option<(Instant, Vec<Signer>)>>,
}

impl SignerCache {
    pub fn new(reader: Reader) -> Self {
        Self { reader, table: Default::default() }
    }

    /// Returns `None` if the ledger has no signer `index`. The result's `revoked` may be out of date.
    pub async fn read_signer(&self, index: SignerIndex) -> Result<Option<Signer>, ReadError> {
        match self.reader.get_genesis().signers.get(usize::from(index)) {
            Some(signer) => Ok(Some(*signer)),
            None => self.find_signer(index, |_| true).await,
        }
    }

    /// Returns whether a final state, at or below the floor height, proves that the signer is revoked.
    pub async fn is_revoked(&self, index: SignerIndex) -> bool {
        matches!(self.find_signer(index, |signer| signer.revoked).await, Ok(Some(_)))
    }

    /// `predicate` must stay true once it holds, because a match is returned from a table of any age.
    async fn find_signer(
        &self,
        index: SignerIndex,
        predicate: impl Fn(&Signer) -> bool,
    ) -> Result<Option<Signer>, ReadError> {
        let find = |signers: &[Signer]| signers.get(usize::from(index)).copied().filter(&predicate);
        let mut table = self.table.lock().await;
        if let Some((time, signers)) = &*table
            && (find(signers).is_some() || time.elapsed() < MAX_TABLE_AGE)
        {
            return Ok(find(signers));
        }
        let signers = self.reader.read_manifest(None).await?.manifest.signers;
        Ok(find(&table.insert((Instant::now(), signers)).1))
    }
}
