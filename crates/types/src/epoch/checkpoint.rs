//! A published boundary, which retired keys cannot replace.

use std::fmt;
use std::str::FromStr;

use crate::{Committee, DecodeError, Hash, Header, IncarnationId};

/// The block that opened `epoch`: a boundary, or the genesis header. Its text is `EPOCH:HEIGHT:HASH`, and after a
/// recovery `EPOCH:HEIGHT:HASH:INCARNATION`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Checkpoint {
    pub epoch: u64,
    pub height: u64,
    pub block_hash: Hash,
    /// The log must be of this incarnation, or of one that descends from it.
    pub incarnation: IncarnationId,
}

impl Checkpoint {
    pub fn from_committee(committee: &Committee) -> Self {
        Self {
            incarnation: committee.get_incarnation(),
            ..Self::from_base_header(committee.get_base_header())
        }
    }

    pub(super) fn from_base_header(header: &Header) -> Self {
        Self {
            epoch: header.get_child_epoch(),
            height: header.height,
            block_hash: header.compute_hash(),
            incarnation: IncarnationId::INITIAL,
        }
    }
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}:{}", self.epoch, self.height, self.block_hash)?;
        if self.incarnation.is_initial() { Ok(()) } else { write!(formatter, ":{}", self.incarnation) }
    }
}

impl FromStr for Checkpoint {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let parse = || {
            let mut fields = text.trim().splitn(4, ':');
            Some(Self {
                epoch: fields.next()?.parse().ok()?,
                height: fields.next()?.parse().ok()?,
                block_hash: fields.next()?.parse().ok()?,
                incarnation: fields.next().map(str::parse).transpose().ok()?.unwrap_or_default(),
            })
        };
        parse().ok_or_else(|| DecodeError::new(format!("checkpoint {text:?} is not EPOCH:HEIGHT:HASH")))
    }
}

crate::codec::impl_serde_as_text!(Checkpoint);
