//! A published boundary, which retired keys cannot replace.

use std::fmt;
use std::str::FromStr;

use crate::{Committee, DecodeError, Hash, Header};

/// The block that opened `epoch`: a boundary, or the genesis header. Its text is `EPOCH:HEIGHT:HASH`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Checkpoint {
    pub epoch: u64,
    pub height: u64,
    pub block_hash: Hash,
}

impl Checkpoint {
    pub fn from_committee(committee: &Committee) -> Self {
        Self::from_base_header(committee.get_base_header())
    }

    pub(super) fn from_base_header(header: &Header) -> Self {
        Self { epoch: header.get_child_epoch(), height: header.height, block_hash: header.compute_hash() }
    }
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}:{}", self.epoch, self.height, self.block_hash)
    }
}

impl FromStr for Checkpoint {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let parse = || {
            let [epoch, height, block_hash] = text.trim().split(':').collect::<Vec<_>>()[..] else {
                return None;
            };
            let (epoch, height) = (epoch.parse().ok()?, height.parse().ok()?);
            Some(Self { epoch, height, block_hash: block_hash.parse().ok()? })
        };
        parse().ok_or_else(|| DecodeError::new(format!("checkpoint {text:?} is not EPOCH:HEIGHT:HASH")))
    }
}

crate::codec::impl_serde_as_text!(Checkpoint);
