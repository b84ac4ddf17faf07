//! The verified currencies of log entries.

use std::collections::{HashMap, HashSet};

use attestlog_types::{Currency, CurrencySource};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::oneshot;

use super::BalanceRead;
use crate::reader::Transport;
use crate::reader::batching::{Batch, MAX_BATCH_SIZE};
use crate::{ReadError, Reader};

/// About 40 MB. A full cache is cleared, and the busy accounts return to it at once.
const MAX_CACHED_SOURCES: usize = 900_000;
const MAX_CONCURRENT_QUERIES: usize = 16;

impl<T: Transport> Reader<T> {
    /// Returns the currency of each of `sources`, in order, from proofs of the accounts. They must be of blocks
    /// that this reader has verified: its floor height covers those, so it runs no freshness round.
    pub async fn read_currencies(
        &self,
        sources: &[CurrencySource],
    ) -> Result<Vec<Option<Currency>>, ReadError> {
        let mut currencies = HashMap::new();
        let mut missing_sources = HashSet::new();
        // The lock is held for one chunk at a time, since a catch-up passes many thousands of sources.
        for chunk in sources.chunks(MAX_BATCH_SIZE) {
            let cache = self.shared.currencies.lock().expect("no holder panics");
            for source in chunk {
                match (source, cache.get(source)) {
                    (CurrencySource::Known(currency), _) | (_, Some(currency)) => {
                        currencies.insert(*source, *currency);
                    }
                    _ => {
                        missing_sources.insert(*source);
                    }
                }
            }
        }
        let reader = self.without_rounds();
        let queries =
            stream::iter(missing_sources).chunks(MAX_BATCH_SIZE).map(|chunk| reader.query_currencies(chunk));
        let mut answers = queries.buffer_unordered(MAX_CONCURRENT_QUERIES);
        while let Some(answer) = answers.try_next().await? {
            let mut cache = self.shared.currencies.lock().expect("no holder panics");
            if cache.len() >= MAX_CACHED_SOURCES {
                cache.clear();
            }
            cache.extend(answer.iter().copied());
            currencies.extend(answer);
        }
        Ok(sources.iter().map(|source| currencies[source]).collect())
    }

    /// Sends one batch at once. The queue of `read_account` would delay it by its timer.
    async fn query_currencies(
        &self,
        sources: Vec<CurrencySource>,
    ) -> Result<Vec<(CurrencySource, Option<Currency>)>, ReadError> {
        let (mut reads, mut receivers) = (Vec::new(), Vec::new());
        for source in &sources {
            let (sender, receiver) = oneshot::channel();
            reads.push((source.get_account().expect("a known currency is not read"), sender));
            receivers.push(receiver);
        }
        // A task of its own, so that several threads verify the proofs.
        let reader = self.clone();
        tokio::spawn(async move { reader.run_batch(BalanceRead, Batch::new(reads)).await });
        let (genesis_count, mut answer) = (self.get_genesis().account_count, Vec::new());
        for (source, receiver) in sources.into_iter().zip(receivers) {
            let read = receiver.await.unwrap_or(Err(ReadError::Timeout(self.timeout)))?;
            let is_in_genesis = || read.build_proof().is_some_and(|proof| proof.account.slot < genesis_count);
            let currency = source.resolve(read.get_account().map(|account| account.currency), is_in_genesis);
            answer.push((source, currency.map_err(|error| ReadError::NotFound(error.to_string()))?));
        }
        Ok(answer)
    }
}
