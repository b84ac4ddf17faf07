//! Bulk reads of accounts and outcomes.

use anyhow::{Result, bail};
use attestlog_client::{LookupResult, Reader, Receipt};
use attestlog_types::{Currency, TransferId};
use futures_util::stream::{self, StreamExt, TryStreamExt};

/// The reader combines concurrent reads into queries of 256 accounts.
const MAX_CONCURRENT_READS: usize = 2048;
/// Bounds the receipts in memory.
pub const LOOKUP_ID_COUNT: usize = 8192;

/// Returns the currency of each account, or `None` if it does not exist.
pub async fn read_currencies(
    reader: &Reader,
    ids: impl Iterator<Item = u64>,
) -> Result<Vec<Option<Currency>>> {
    let reads = stream::iter(ids).map(|id| reader.read_account(id)).buffered(MAX_CONCURRENT_READS);
    Ok(reads.map_ok(|read| read.get_account().map(|account| account.currency)).try_collect().await?)
}

pub enum IdState {
    Logged(Receipt),
    /// The id has no outcome yet.
    Open,
    Expired,
}

/// Fails unless the log establishes the state of every id: an id that may be paid never counts as unpaid.
pub async fn look_up_ids(reader: &Reader, ids: &[TransferId]) -> Result<Vec<IdState>> {
    let convert_result = |(result, id): (LookupResult, &TransferId)| match result {
        LookupResult::Found(receipt) => Ok(IdState::Logged(receipt)),
        LookupResult::Pending => Ok(IdState::Open),
        LookupResult::Expired => Ok(IdState::Expired),
        LookupResult::Unknown(reason) => {
            bail!("cannot establish whether id {id} of an earlier import was paid: {}", reason.get_name())
        }
        LookupResult::Unconfirmed => bail!(
            "cannot establish whether id {id} of an earlier import was paid: \
             too few verifiers that hold that part of the log answered; run the same command again"
        ),
    };
    reader.lookup_ids(ids).await?.into_iter().zip(ids).map(convert_result).collect()
}
