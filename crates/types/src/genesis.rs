//! The genesis: the cluster's permanent identity, its first committee and its initial state.

use std::collections::BTreeSet;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::epoch::{EpochConfig, EpochLimits, INITIAL_PROTOCOL_VERSION};
use crate::{
    Committee, Domain, FORMAT_1, Hash, Header, MAX_SIGNERS, PublicKey, Signer, SignerIndex, TransferId,
};

/// A node's permanent id. The genesis nodes have their indexes, and an id is never reused.
pub type NodeIndex = u16;

pub const MAX_NODES: usize = 2048;

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Verifier,
    Sequencer,
    Observer,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisNode {
    pub name: String,
    pub role: Role,
    /// Positive for a verifier, zero otherwise.
    pub stake: u64,
    pub public_key: PublicKey,
}

/// The contents of `genesis.json`. The cluster id is the hash of their borsh encoding.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisDocument {
    pub version: u16,
    pub timestamp_us: u64,
    /// How long before its own time an id may enter a block.
    pub id_window_before_ms: u32,
    /// How long after its own time an id may enter a block.
    pub id_window_after_ms: u32,
    pub max_clock_skew_ms: u32,
    /// A fixed block cadence. Without one, a block is cut as soon as work waits and the pipeline has room.
    pub block_interval_ms: Option<u32>,
    pub account_count: u64,
    /// Whether the accounts are `state::generate_accounts(account_count)` rather than a file.
    pub generated_accounts: bool,
    pub state_root: Hash,
    pub nodes: Vec<GenesisNode>,
    pub signers: Vec<Signer>,
    /// That of epoch 0. Without one, it is `INITIAL_PROTOCOL_VERSION`.
    #[borsh(serialize_with = "serialize_if_present")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub protocol_version: Option<u16>,
}

/// Writes nothing for `None`, so that a genesis from before the field keeps its cluster id.
fn serialize_if_present(value: &Option<u16>, writer: &mut impl io::Write) -> io::Result<()> {
    value.map_or(Ok(()), |value| BorshSerialize::serialize(&value, writer))
}

impl GenesisDocument {
    pub const DEFAULT_ID_WINDOW_BEFORE_MS: u32 = 5_000;
    pub const DEFAULT_ID_WINDOW_AFTER_MS: u32 = 60_000;
    pub const DEFAULT_MAX_CLOCK_SKEW_MS: u32 = 1_000;
}

#[derive(Debug, thiserror::Error)]
#[error("invalid genesis: {0}")]
pub struct GenesisError(String);

/// A validated genesis. The public fields are those of its document.
#[derive(Debug)]
pub struct Genesis {
    pub timestamp_us: u64,
    pub id_window_before_ms: u32,
    pub id_window_after_ms: u32,
    pub account_count: u64,
    pub generated_accounts: bool,
    pub state_root: Hash,
    pub nodes: Vec<GenesisNode>,
    pub signers: Vec<Signer>,
    document: GenesisDocument,
    committee: Arc<Committee>,
}

impl Genesis {
    pub fn new(document: GenesisDocument) -> Result<Self, GenesisError> {
        let config = EpochConfig::from_genesis(&document);
        check_document(&document).and_then(|()| config.validate(&document)).map_err(GenesisError)?;
        let header = Header {
            version: FORMAT_1,
            cluster_id: Domain::GENESIS.hash_value(&document),
            epoch: 0,
            height: 0,
            parent_hash: Hash::ZERO,
            timestamp_us: document.timestamp_us,
            first_position: 0,
            entry_count: 0,
            body_hash: Domain::BODY.hash_bytes(&[]),
            entries_root: Hash::ZERO,
            delta_hash: Hash::ZERO,
            state_root: document.state_root,
            next_epoch_hash: None,
            skip_hash: None,
            tables_hash: None,
        };
        Ok(Self {
            timestamp_us: document.timestamp_us,
            id_window_before_ms: document.id_window_before_ms,
            id_window_after_ms: document.id_window_after_ms,
            account_count: document.account_count,
            generated_accounts: document.generated_accounts,
            state_root: document.state_root,
            nodes: document.nodes.clone(),
            signers: document.signers.clone(),
            committee: Arc::new(Committee::new(Arc::new(config), header)),
            document,
        })
    }

    pub fn from_json(text: &str) -> Result<Self, GenesisError> {
        Self::new(serde_json::from_str(text).map_err(|error| GenesisError(error.to_string()))?)
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(&self.document).expect("the document has only string keys") + "\n"
    }

    pub fn get_document(&self) -> &GenesisDocument {
        &self.document
    }

    /// Returns the committee of epoch 0.
    pub fn get_first_committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    pub fn get_cluster_id(&self) -> Hash {
        self.committee.get_cluster_id()
    }

    /// Returns the header of height 0, which is final without a certificate.
    pub fn get_header(&self) -> &Header {
        self.committee.get_base_header()
    }

    pub fn find_signer(&self, key: &PublicKey) -> Option<SignerIndex> {
        self.signers.iter().position(|signer| signer.public_key == *key).map(|index| index as SignerIndex)
    }

    /// Returns the id times, in milliseconds, that a block with `timestamp_us` admits.
    #[inline]
    pub fn get_admitted_id_times(&self, timestamp_us: u64) -> RangeInclusive<u64> {
        let block_time_ms = timestamp_us / 1000;
        block_time_ms.saturating_sub(self.id_window_after_ms.into())
            ..=block_time_ms + u64::from(self.id_window_before_ms)
    }

    /// Returns the block timestamps, in microseconds, that admit `id`.
    pub fn get_id_window_us(&self, id: &TransferId) -> RangeInclusive<u64> {
        let id_time_ms = id.get_time_ms();
        id_time_ms.saturating_sub(self.id_window_before_ms.into()) * 1000
            ..=(id_time_ms + u64::from(self.id_window_after_ms)) * 1000 + 999
    }

    /// Returns how far the time of an id may be from that of the id that it replaces under an idempotency key. The
    /// blocks that admit any such ids are then less than the shortest key period apart. It is negative if the id
    /// windows, which a genesis of an earlier release may have, leave no room for that.
    pub fn get_max_replacement_offset_ms(&self) -> i64 {
        let windows_ms = i64::from(self.id_window_before_ms) + i64::from(self.id_window_after_ms);
        (1000 * i64::from(EpochLimits::MIN_KEY_PERIOD_SECONDS) - windows_ms - 1).div_euclid(2)
    }

    /// Returns the digest of a signature that holds in every epoch, such as an envelope's. It is that of epoch 0.
    pub fn compute_signing_digest(&self, domain: &Domain, payload: &[u8]) -> Hash {
        self.committee.compute_signing_digest(domain, payload)
    }
}

/// Checks what `EpochConfig::validate` does not.
fn check_document(document: &GenesisDocument) -> Result<(), String> {
    let GenesisDocument { version, nodes, signers, .. } = document;
    if *version != FORMAT_1 {
        return Err(format!("version is {version}, expected {FORMAT_1}"));
    }
    if let Some(version) = document.protocol_version.filter(|version| *version < INITIAL_PROTOCOL_VERSION) {
        return Err(format!("protocol_version is {version}, expected at least {INITIAL_PROTOCOL_VERSION}"));
    }
    if nodes.len() > MAX_NODES || signers.len() > MAX_SIGNERS {
        return Err(format!("there are more than {MAX_NODES} nodes or {MAX_SIGNERS} signers"));
    }
    if !nodes.is_sorted_by_key(|node| node.role) {
        return Err("nodes must list verifiers, then sequencers, then observers".into());
    }
    let mut keys = BTreeSet::new();
    for key in nodes.iter().map(|node| node.public_key).chain(signers.iter().map(|signer| signer.public_key))
    {
        if !key.is_valid() || !keys.insert(key) {
            return Err(format!("public key {key} is repeated, has small order or is not a curve point"));
        }
    }
    Ok(())
}
