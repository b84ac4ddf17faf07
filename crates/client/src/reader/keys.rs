//! Reads the first attempt of an idempotency key. Unlike the key lookup of a retry, it logs nothing and renews no key.

use attestlog_types::statement::{Claim, Fact, Subject};
use attestlog_types::{KeyHash, MAX_ENVELOPE_OPERATIONS};

use super::{Reader, Transport};
use crate::{Outcome, ReadError, Receipt};

/// Most groups are short. Each further read is this many times as long.
const FIRST_READ_COUNT: usize = 8;

/// An idempotency key at a final height.
#[derive(Clone, Debug)]
pub struct KeyRead {
    pub height: u64,
    /// One for each member of the group that has bound the key, each `Committed` or `Rejected`. Empty if the key is free:
    /// no attempt has reached the log yet, or the key period has ended.
    pub outcomes: Vec<Outcome>,
}

impl<T: Transport> Reader<T> {
    /// Fails with [`ReadError::Pruned`] if the key is bound, and no node holds the block of its group.
    pub async fn look_up_key(&self, key: KeyHash) -> Result<KeyRead, ReadError> {
        let Claim { height, fact: Fact::Key { position, .. }, .. } =
            self.read_fact(Subject::Key(key)).await?
        else {
            unreachable!("read_fact checks the subject")
        };
        let receipts = match position {
            Some(position) => self.read_keyed_group(position).await?,
            None => Vec::new(),
        };
        let create_outcome =
            |receipt: &Receipt| Outcome::from_receipt(&receipt.get_entry().operation, receipt.clone());
        Ok(KeyRead { height, outcomes: receipts.iter().map(create_outcome).collect() })
    }

    async fn read_keyed_group(&self, position: u64) -> Result<Vec<Receipt>, ReadError> {
        let mut count = FIRST_READ_COUNT;
        loop {
            let mut receipts =
                self.read_entries(position, count).await?.ok_or_else(|| ReadError::Pruned {
                    message: format!("the key is bound at position {position}, which retention has removed"),
                    is_permanent: true,
                })?;
            let last_index = receipts.iter().position(|receipt| !receipt.get_entry().operation.linked);
            if last_index.is_some() || count >= MAX_ENVELOPE_OPERATIONS {
                receipts.truncate(last_index.map_or(count, |index| index + 1));
                return Ok(receipts);
            }
            count *= FIRST_READ_COUNT;
        }
    }
}
