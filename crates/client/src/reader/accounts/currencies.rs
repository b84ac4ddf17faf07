//! The verified currencies of log entries.

use std::collections::{HashMap, HashSet};

use attestlog_types::{Currency, CurrencySource};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::{ReadError, Reader};

/// About 40 MB. A full cache is cleared, and the busy accounts return to it at once.
const MAX_CACHED_SOURCES: usize = 900_000;
/// Eight full queries.
const MAX_CONCURRENT_READS: usize = 2048;

impl Reader {
    /// Returns the currency of each of `sources`, in order, from proofs of the accounts. They must be of blocks
    /// that this reader has verified: its floor height covers those, so it runs no freshness round.
    pub async fn read_currencies(
        &self,
        sources: &[CurrencySource],
    ) -> Result<Vec<Option<Currency>>, ReadError> {
        let (mut currencies, mut missing_indexes) = (vec![None; sources.len()], Vec::new());
        for (first_index, chunk) in
            (0..).step_by(MAX_CONCURRENT_READS).zip(sources.chunks(MAX_CONCURRENT_READS))
        {
            let cache = self.get_cluster().currencies.lock();
            for (index, source) in (first_index..).zip(chunk) {
                match (source, cache.get(source)) {
                    (CurrencySource::Known(currency), _) | (_, Some(currency)) => {
                        currencies[index] = *currency
                    }
                    _ => missing_indexes.push(index),
                }
            }
        }
        let missing_sources: HashSet<_> = missing_indexes.iter().map(|index| sources[*index]).collect();
        let reader = self.without_rounds();
        let reads = stream::iter(missing_sources).map(|source| reader.read_currency(source));
        let found: HashMap<_, _> = reads.buffer_unordered(MAX_CONCURRENT_READS).try_collect().await?;
        for index in missing_indexes {
            currencies[index] = found[&sources[index]];
        }
        Ok(currencies)
    }

    async fn read_currency(
        &self,
        source: CurrencySource,
    ) -> Result<(CurrencySource, Option<Currency>), ReadError> {
        let read = self.read_account(source.get_account().expect("a known currency is not read")).await?;
        let genesis_count = self.get_genesis().account_count;
        let is_in_genesis = || read.build_proof().is_some_and(|proof| proof.account.slot < genesis_count);
        let currency = (source.resolve(read.get_account().map(|account| account.currency), is_in_genesis))
            .map_err(|error| ReadError::NotFound(error.to_string()))?;
        let mut cache = self.get_cluster().currencies.lock();
        if cache.len() == MAX_CACHED_SOURCES {
            cache.clear();
        }
        cache.insert(source, currency);
        Ok((source, currency))
    }
}
