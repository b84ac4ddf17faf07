//! The genesis: who the nodes are, how much stake they hold, and the initial state.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use crate::{
    DecompressedKey, Domain, FORMAT_VERSION, Hash, Header, MAX_SIGNERS, PublicKey, Signature, Signer,
    SignerIndex, SigningKey, TransferId, VerifyError,
};

/// An index into the genesis nodes: verifiers first, then sequencers, then observers.
pub type NodeIndex = u16;

pub const MAX_NODES: usize = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, Serialize, Deserialize)]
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
}

impl GenesisDocument {
    pub const DEFAULT_ID_WINDOW_BEFORE_MS: u32 = 5_000;
    pub const DEFAULT_ID_WINDOW_AFTER_MS: u32 = 60_000;
    pub const DEFAULT_MAX_CLOCK_SKEW_MS: u32 = 1_000;
}

#[derive(Debug, thiserror::Error)]
#[error("invalid genesis: {0}")]
pub struct GenesisError(String);

/// A validated genesis. Dereferences to its document.
#[derive(Debug)]
pub struct Genesis {
    document: GenesisDocument,
    header: Header,
    /// By node index.
    node_keys: Vec<DecompressedKey>,
    total_stake: u64,
    verifier_count: NodeIndex,
    sequencer_count: NodeIndex,
}

impl std::ops::Deref for Genesis {
    type Target = GenesisDocument;

    fn deref(&self) -> &GenesisDocument {
        &self.document
    }
}

impl Genesis {
    pub fn new(document: GenesisDocument) -> Result<Self, GenesisError> {
        let total_stake = check_document(&document).map_err(GenesisError)?;
        let count_role = |role| document.nodes.iter().filter(|node| node.role == role).count() as NodeIndex;
        let header = Header {
            version: FORMAT_VERSION,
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
        };
        let (verifier_count, sequencer_count) = (count_role(Role::Verifier), count_role(Role::Sequencer));
        let node_keys = document.nodes.iter().map(|node| node.public_key.decompress()).collect();
        Ok(Self { document, header, node_keys, total_stake, verifier_count, sequencer_count })
    }

    pub fn from_json(text: &str) -> Result<Self, GenesisError> {
        Self::new(serde_json::from_str(text).map_err(|error| GenesisError(error.to_string()))?)
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(&self.document).expect("the document has only string keys") + "\n"
    }

    pub fn get_cluster_id(&self) -> Hash {
        self.header.cluster_id
    }

    /// Returns the header of height 0, which is final without a certificate.
    pub fn get_header(&self) -> &Header {
        &self.header
    }

    /// Panics unless `index` names a node. Check an index from a peer first.
    pub fn get_node(&self, index: NodeIndex) -> &GenesisNode {
        &self.nodes[usize::from(index)]
    }

    /// Panics unless `index` names a node.
    pub fn get_node_key(&self, index: NodeIndex) -> &DecompressedKey {
        &self.node_keys[usize::from(index)]
    }

    pub fn find_node(&self, name: &str) -> Option<NodeIndex> {
        self.nodes.iter().position(|node| node.name == name).map(|index| index as NodeIndex)
    }

    pub fn find_signer(&self, key: &PublicKey) -> Option<SignerIndex> {
        self.signers.iter().position(|signer| signer.public_key == *key).map(|index| index as SignerIndex)
    }

    pub fn get_nodes(&self) -> Range<NodeIndex> {
        0..self.nodes.len() as NodeIndex
    }

    pub fn get_verifiers(&self) -> Range<NodeIndex> {
        0..self.verifier_count
    }

    pub fn get_sequencers(&self) -> Range<NodeIndex> {
        self.verifier_count..self.verifier_count + self.sequencer_count
    }

    pub fn get_observers(&self) -> Range<NodeIndex> {
        self.get_sequencers().end..self.get_nodes().end
    }

    pub fn is_verifier(&self, index: NodeIndex) -> bool {
        self.get_verifiers().contains(&index)
    }

    pub fn is_sequencer(&self, index: NodeIndex) -> bool {
        self.get_sequencers().contains(&index)
    }

    pub fn get_view_sequencer(&self, view: u64) -> NodeIndex {
        self.verifier_count + (view % u64::from(self.sequencer_count)) as NodeIndex
    }

    /// Returns zero for an index that names no verifier.
    pub fn get_stake(&self, index: NodeIndex) -> u64 {
        self.nodes.get(usize::from(index)).map_or(0, |node| node.stake)
    }

    pub fn get_total_stake(&self) -> u64 {
        self.total_stake
    }

    pub fn is_quorum(&self, stake: u64) -> bool {
        3 * u128::from(stake) > 2 * u128::from(self.total_stake)
    }

    /// Returns whether verifiers with `stake` include an honest one.
    pub fn is_blocking(&self, stake: u64) -> bool {
        3 * u128::from(stake) >= u128::from(self.total_stake)
    }

    /// Checks that `signers` are verifiers, in strictly ascending order, and a quorum.
    pub fn check_quorum(&self, signers: impl IntoIterator<Item = NodeIndex>) -> Result<(), VerifyError> {
        let (mut stake, mut previous) = (0, None);
        for signer in signers {
            if !self.is_verifier(signer) {
                return Err(VerifyError::NotVerifier(signer));
            }
            if previous.replace(signer) >= Some(signer) {
                return Err(VerifyError::UnorderedSigners);
            }
            stake += self.get_stake(signer);
        }
        if self.is_quorum(stake) {
            Ok(())
        } else {
            Err(VerifyError::NoQuorum { stake, total_stake: self.total_stake })
        }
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

    /// Returns what Ed25519 signs: the keyed hash of the cluster id, the epoch and the hash of `payload`.
    pub fn compute_signing_digest(&self, domain: &Domain, payload: &[u8]) -> Hash {
        let mut hasher = domain.create_hasher();
        hasher.update(&self.header.cluster_id.0).update(&self.header.epoch.to_le_bytes());
        // Hashing the payload by itself keeps it aligned to BLAKE3 chunks, which vector code needs.
        hasher.update(blake3::hash(payload).as_bytes());
        Hash(hasher.finalize().into())
    }

    /// Returns the signing digest of the borsh encoding of `value`.
    pub fn compute_value_digest(&self, domain: &Domain, value: &impl BorshSerialize) -> Hash {
        self.compute_signing_digest(domain, &borsh::to_vec(value).expect("a vector accepts every write"))
    }

    pub fn sign_value(&self, key: &SigningKey, domain: &Domain, value: &impl BorshSerialize) -> Signature {
        key.sign_digest(&self.compute_value_digest(domain, value))
    }

    /// Checks that the node `signer` signed `value`. An unknown `signer` is an invalid signature.
    pub fn verify_value(
        &self,
        signer: NodeIndex,
        domain: &Domain,
        value: &impl BorshSerialize,
        signature: &Signature,
    ) -> Result<(), VerifyError> {
        let node = self.nodes.get(usize::from(signer)).ok_or(VerifyError::InvalidSignature)?;
        node.public_key.verify_digest(&self.compute_value_digest(domain, value), signature)
    }
}

/// Returns the total stake.
fn check_document(document: &GenesisDocument) -> Result<u64, String> {
    let GenesisDocument { version, nodes, signers, .. } = document;
    if *version != FORMAT_VERSION {
        return Err(format!("version is {version}, expected {FORMAT_VERSION}"));
    }
    if nodes.len() > MAX_NODES || signers.len() > MAX_SIGNERS {
        return Err(format!("there are more than {MAX_NODES} nodes or {MAX_SIGNERS} signers"));
    }
    if !nodes.is_sorted_by_key(|node| node.role) {
        return Err("nodes must list verifiers, then sequencers, then observers".into());
    }
    if ![Role::Verifier, Role::Sequencer].iter().all(|role| nodes.iter().any(|node| node.role == *role)) {
        return Err("a cluster needs at least one verifier and one sequencer".into());
    }
    if document.block_interval_ms.is_some_and(|interval_ms| !(1..=200).contains(&interval_ms)) {
        return Err("block_interval_ms must be from 1 to 200".into());
    }
    // A block's timestamp may lead by the skew while a client's clock lags by as much.
    let GenesisDocument { id_window_after_ms, max_clock_skew_ms, .. } = *document;
    if id_window_after_ms / 2 < max_clock_skew_ms {
        return Err(format!(
            "id_window_after_ms ({id_window_after_ms}) must be at least twice max_clock_skew_ms \
             ({max_clock_skew_ms}), or new ids can expire at once"
        ));
    }
    let mut names = BTreeSet::new();
    for GenesisNode { name, role, stake, .. } in nodes {
        // Names become directory names.
        let is_safe_name =
            !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
        if !is_safe_name || !names.insert(name) {
            return Err(format!(
                "node name {name:?} must be unique and hold only letters, digits and hyphens"
            ));
        }
        if (*stake > 0) != (*role == Role::Verifier) {
            return Err(format!(
                "{name} has stake {stake}; every verifier and no other node must hold stake"
            ));
        }
    }
    let mut keys = BTreeSet::new();
    for key in nodes.iter().map(|node| node.public_key).chain(signers.iter().map(|signer| signer.public_key))
    {
        if !key.is_valid() || !keys.insert(key) {
            return Err(format!("public key {key} is repeated, has small order or is not a curve point"));
        }
    }
    let total_stake = nodes.iter().try_fold(0u64, |total, node| total.checked_add(node.stake));
    total_stake.ok_or_else(|| "the total stake exceeds 2^64 - 1".into())
}
