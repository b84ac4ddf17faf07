//! A relay that alters or withholds the shards that it should forward.

use bytes::Bytes;
use serde::Deserialize;

use super::get_settings;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RelayFault {
    /// Flips the last bit of the shard.
    Corrupt,
    Withhold,
}

pub fn alter_relayed_shard(message: Bytes) -> Option<Bytes> {
    let Some(fault) = get_settings().relay else { return Some(message) };
    tracing::warn!(?fault, "lied as a relay");
    let mut bytes = message.to_vec();
    *bytes.last_mut()? ^= 1;
    (fault == RelayFault::Corrupt).then(|| bytes.into())
}
