//! Bulk reads of accounts and outcomes.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use attestlog_client::{LookupResult, ReadError, Reader, Receipt};
use attestlog_types::{AccountState, TransferId};
use futures_util::stream::{self, StreamExt, TryStreamExt};

use super::input::InputRow;

/// The reader combines concurrent reads into queries of 256 accounts.
const MAX_CONCURRENT_READS: usize = 2048;
/// Bounds the receipts in memory.
pub const LOOKUP_ID_COUNT: usize = 8192;

/// The accounts that the rows name.
pub struct AccountTable {
    /// Sorted.
    ids: Vec<u64>,
    /// `None` for an account that does not exist.
    states: Vec<Option<AccountState>>,
}

impl AccountTable {
    pub async fn read(reader: &Reader, rows: &[InputRow]) -> Result<Self> {
        let ids =
            Vec::from_iter(BTreeSet::from_iter(rows.iter().flat_map(|row| row.operation.iter_accounts())));
        let reads = stream::iter(&ids).map(|id| reader.read_account(*id)).buffered(MAX_CONCURRENT_READS);
        let states = reads.map_ok(|read| read.get_state().copied()).try_collect().await;
        Ok(Self { states: states.context("cannot read the accounts")?, ids })
    }

    pub fn find_state(&self, id: u64) -> Option<AccountState> {
        self.states[self.ids.binary_search(&id).ok()?]
    }

    pub fn add_to_balance(&mut self, id: u64, amount: i128) {
        if let Some(state) = self.ids.binary_search(&id).ok().and_then(|index| self.states[index].as_mut()) {
            state.account.balance += amount;
        }
    }
}

/// No node has the part of the log that can hold `id`.
#[derive(Debug, thiserror::Error)]
#[error("cannot establish whether id {id} of an earlier import was paid: {reason}")]
struct UnknownOutcome {
    id: TransferId,
    reason: &'static str,
}

/// Returns whether a lookup or a scan failed with `error` because no node has that part of the log.
pub fn is_pruned(error: &anyhow::Error) -> bool {
    error.is::<UnknownOutcome>()
        || matches!(error.downcast_ref(), Some(ReadError::Pruned { is_permanent: true, .. }))
}

/// Returns whether a read failed with `error` because nodes did not answer, so that it may succeed later.
pub fn is_outage(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(
            ReadError::Timeout(_)
                | ReadError::Node { .. }
                | ReadError::Unconfirmed
                | ReadError::NotFresh(_)
                | ReadError::Pruned { is_permanent: false, .. }
        )
    )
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
            bail!(UnknownOutcome { id: *id, reason: reason.get_name() })
        }
        LookupResult::Unconfirmed => bail!(
            "cannot establish whether id {id} of an earlier import was paid: \
             too few verifiers that hold that part of the log answered; run the same command again"
        ),
    };
    reader.lookup_ids(ids).await?.into_iter().zip(ids).map(convert_result).collect()
}
