//! The limits that an epoch sets for blocks and for the ledger.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::GenesisDocument;
use crate::protocol_version::LARGE_KEY_QUEUE_VERSION;

const DAY_SECONDS: u32 = 86_400;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochLimits {
    pub max_clock_skew_ms: u32,
    /// A fixed block cadence. Without one, a block is cut as soon as work waits and the pipeline has room.
    pub block_interval_ms: Option<u32>,
    pub max_accounts: u64,
    /// Open holds.
    pub max_holds: u64,
    /// Remembered idempotency keys.
    pub max_keys: u64,
    pub max_batch_records: u64,
    /// How much of each capacity one signer may use.
    pub signer_share_percent: u8,
    /// How long the ledger remembers an idempotency key.
    pub key_period_seconds: u32,
}

impl EpochLimits {
    /// Clients bound their replacement ids by this period, so lowering it would let their retries pay twice.
    pub const MIN_KEY_PERIOD_SECONDS: u32 = DAY_SECONDS;

    /// Returns the limits of epoch 0. Changing these constants would change how existing logs replay.
    pub fn from_genesis(genesis: &GenesisDocument) -> Self {
        let has_large_key_queue = genesis.protocol_version >= Some(LARGE_KEY_QUEUE_VERSION);
        Self {
            max_clock_skew_ms: genesis.max_clock_skew_ms,
            block_interval_ms: genesis.block_interval_ms,
            max_accounts: genesis.account_count.saturating_add(40_000_000).min(1 << 30),
            max_holds: 8_000_000,
            // One signer's share of the first holds a day of 25,000 transfers/s, in payments of three.
            max_keys: if has_large_key_queue { 1_000_000_000 } else { 160_000_000 },
            max_batch_records: 1_000_000,
            signer_share_percent: 75,
            key_period_seconds: DAY_SECONDS,
        }
    }

    pub(super) fn validate(&self, genesis: &GenesisDocument, protocol_version: u16) -> Result<(), String> {
        let key_limit = if protocol_version >= LARGE_KEY_QUEUE_VERSION { 1 << 32 } else { 1 << 31 };
        let bounded_values = [
            ("block_interval_ms", u64::from(self.block_interval_ms.unwrap_or(1)), 1..=200),
            ("max_accounts", self.max_accounts, 1..=1 << 30),
            ("max_holds", self.max_holds, 1..=1 << 27),
            ("max_keys", self.max_keys, 1..=key_limit),
            ("max_batch_records", self.max_batch_records, 1..=1 << 26),
            ("signer_share_percent", self.signer_share_percent.into(), 1..=100),
            (
                "key_period_seconds",
                self.key_period_seconds.into(),
                Self::MIN_KEY_PERIOD_SECONDS.into()..=(90 * DAY_SECONDS).into(),
            ),
        ];
        if let Some((name, value, range)) = bounded_values.iter().find(|it| !it.2.contains(&it.1)) {
            return Err(format!("{name} must be from {} to {}, not {value}", range.start(), range.end()));
        }
        // A block's timestamp may lead by the skew while a client's clock lags by as much.
        let (id_window_after_ms, max_clock_skew_ms) = (genesis.id_window_after_ms, self.max_clock_skew_ms);
        if id_window_after_ms / 2 < max_clock_skew_ms {
            return Err(format!(
                "id_window_after_ms ({id_window_after_ms}) must be at least twice max_clock_skew_ms \
                 ({max_clock_skew_ms}), or new ids can expire at once"
            ));
        }
        Ok(())
    }
}
