//! The nodes of one epoch, with their stakes, their views and their signing context.

use std::sync::Arc;

use borsh::BorshSerialize;

use crate::epoch::{EpochConfig, Member};
use crate::recovery::{Lineage, RecoveryProposal};
use crate::{
    DecompressedKey, Domain, Hash, Header, IncarnationId, NodeIndex, NodeList, Role, Signature, SigningKey,
    VerifyError,
};

/// Each epoch has its own range of views, so a view, and with it a vote, names its epoch.
pub const VIEWS_PER_EPOCH: u64 = 10_000_000_000;

pub fn get_view_epoch(view: u64) -> u64 {
    view / VIEWS_PER_EPOCH
}

#[derive(Clone, Debug)]
pub struct Committee {
    pub epoch: u64,
    pub max_clock_skew_ms: u32,
    pub block_interval_ms: Option<u32>,
    config: Arc<EpochConfig>,
    base_header: Header,
    /// Of the whole chain, so the committee of an ended epoch also knows the later recoveries.
    lineage: Lineage,
    /// By node id.
    members: Vec<Option<Arc<(Member, DecompressedKey)>>>,
    nodes: NodeList,
    verifiers: NodeList,
    sequencers: NodeList,
    observers: NodeList,
    total_stake: u64,
}

impl Committee {
    /// `base_header` is the previous epoch's boundary, or the genesis header. The caller has validated `config`.
    pub fn new(config: Arc<EpochConfig>, base_header: Header) -> Self {
        let mut members = vec![None; config.nodes.last().map_or(0, |node| usize::from(node.id) + 1)];
        for node in &config.nodes {
            members[usize::from(node.id)] = Some(Arc::new((node.clone(), node.public_key.decompress())));
        }
        let list_role =
            |role| config.nodes.iter().filter(|node| node.role == role).map(|node| node.id).collect();
        Self {
            epoch: config.epoch,
            max_clock_skew_ms: config.limits.max_clock_skew_ms,
            block_interval_ms: config.limits.block_interval_ms,
            base_header,
            lineage: Lineage::default(),
            members,
            nodes: config.nodes.iter().map(|node| node.id).collect(),
            verifiers: list_role(Role::Verifier),
            sequencers: list_role(Role::Sequencer),
            observers: list_role(Role::Observer),
            total_stake: config.nodes.iter().map(|node| node.stake).sum(),
            config,
        }
    }

    pub fn get_config(&self) -> &Arc<EpochConfig> {
        &self.config
    }

    /// Returns this committee with `guests` as further observers. `get_config` does not list them.
    pub fn with_observers(&self, guests: impl IntoIterator<Item = Member>) -> Self {
        let mut committee = self.clone();
        for guest in guests {
            let (index, key) = (usize::from(guest.id), guest.public_key.decompress());
            committee.nodes = committee.nodes.chain([guest.id]).collect();
            committee.observers = committee.observers.chain([guest.id]).collect();
            committee.members.resize(committee.members.len().max(index + 1), None);
            committee.members[index] =
                Some(Arc::new((Member { role: Role::Observer, stake: 0, ..guest }, key)));
        }
        committee
    }

    pub fn with_lineage(&self, lineage: Lineage) -> Self {
        Self { lineage, ..self.clone() }
    }

    pub fn get_lineage(&self) -> &Lineage {
        &self.lineage
    }

    pub fn get_incarnation(&self) -> IncarnationId {
        self.lineage.get_incarnation()
    }

    pub fn get_cluster_id(&self) -> Hash {
        self.base_header.cluster_id
    }

    /// Returns the parent of the epoch's first block.
    pub fn get_base_header(&self) -> &Header {
        &self.base_header
    }

    /// Returns the recovery that started this incarnation, if that was in this epoch.
    pub fn find_recovery(&self) -> Option<&RecoveryProposal> {
        self.lineage.find_last_proposal().filter(|proposal| proposal.get_epoch() == self.epoch)
    }

    /// Returns the view in which the base block counts as locked. The epoch's first view is the next one.
    pub fn get_base_view(&self) -> u64 {
        self.epoch * VIEWS_PER_EPOCH
    }

    /// Fails unless `view` belongs to this epoch.
    pub fn check_view(&self, view: u64) -> Result<(), VerifyError> {
        match get_view_epoch(view) {
            epoch if epoch == self.epoch => Ok(()),
            actual => Err(VerifyError::WrongEpoch { expected: self.epoch, actual }),
        }
    }

    /// Returns the length of a table that has an element for each member's id.
    pub fn get_id_limit(&self) -> usize {
        self.members.len()
    }

    pub fn find_member(&self, node: NodeIndex) -> Option<&Member> {
        self.members.get(usize::from(node))?.as_deref().map(|(member, _)| member)
    }

    pub fn iter_members(&self) -> impl Iterator<Item = (NodeIndex, &Member)> {
        self.get_nodes().map(|node| (node, self.get_node(node)))
    }

    /// Panics unless `node` is a member. Check an id from a peer first.
    pub fn get_node(&self, node: NodeIndex) -> &Member {
        &self.get_entry(node).0
    }

    /// Panics unless `node` is a member.
    pub fn get_node_key(&self, node: NodeIndex) -> &DecompressedKey {
        &self.get_entry(node).1
    }

    fn get_entry(&self, node: NodeIndex) -> &(Member, DecompressedKey) {
        let entry = self.members.get(usize::from(node)).and_then(Option::as_deref);
        entry.unwrap_or_else(|| panic!("node {node} is not a member of epoch {}", self.epoch))
    }

    pub fn find_node(&self, name: &str) -> Option<NodeIndex> {
        self.iter_members().find(|(_, member)| member.name == name).map(|(node, _)| node)
    }

    pub fn get_nodes(&self) -> NodeList {
        self.nodes.clone()
    }

    pub fn get_verifiers(&self) -> NodeList {
        self.verifiers.clone()
    }

    pub fn get_sequencers(&self) -> NodeList {
        self.sequencers.clone()
    }

    pub fn get_observers(&self) -> NodeList {
        self.observers.clone()
    }

    pub fn find_role(&self, node: NodeIndex) -> Option<Role> {
        self.find_member(node).map(|member| member.role)
    }

    pub fn is_member(&self, node: NodeIndex) -> bool {
        self.find_member(node).is_some()
    }

    pub fn is_verifier(&self, node: NodeIndex) -> bool {
        self.find_role(node) == Some(Role::Verifier)
    }

    pub fn is_sequencer(&self, node: NodeIndex) -> bool {
        self.find_role(node) == Some(Role::Sequencer)
    }

    pub fn get_view_sequencer(&self, view: u64) -> NodeIndex {
        self.sequencers.as_slice()[(view % self.sequencers.len() as u64) as usize]
    }

    /// Returns zero for an id that names no verifier.
    pub fn get_stake(&self, node: NodeIndex) -> u64 {
        self.find_member(node).map_or(0, |member| member.stake)
    }

    pub fn get_total_stake(&self) -> u64 {
        self.total_stake
    }

    /// Returns whether the verifiers of `other` have the same ids, keys and stakes.
    pub fn has_same_verifiers(&self, other: &Self) -> bool {
        let get_identity = |member: &Member| (member.id, member.public_key, member.stake);
        let identities = self.get_verifiers().map(|node| get_identity(self.get_node(node)));
        identities.eq(other.get_verifiers().map(|node| get_identity(other.get_node(node))))
    }

    /// Returns whether every quorum of `other` holds the keys of a blocking set of this committee, and so an honest one's.
    pub fn overlaps_quorums_of(&self, other: &Self) -> bool {
        let find_stakes = |member: &Member| {
            let own = self.find_member(member.id).filter(|own| own.public_key == member.public_key)?;
            (member.stake > 0).then_some((own.stake, member.stake))
        };
        let shared_stakes: Vec<_> = other.config.nodes.iter().filter_map(find_stakes).collect();
        let unshared_stake = other.total_stake - shared_stakes.iter().map(|(_, stake)| stake).sum::<u64>();
        let needed_stake = u128::from(other.get_quorum_stake().saturating_sub(unshared_stake));
        // The worst quorum takes the keys that have lost the largest part of their stake.
        let convert_stake = |(own, other): &(u64, u64)| needed_stake * u128::from(*own) / u128::from(*other);
        let min_stake = shared_stakes.iter().map(convert_stake).min().unwrap_or(0);
        self.is_blocking(min_stake.try_into().unwrap_or(u64::MAX))
    }

    pub fn is_quorum(&self, stake: u64) -> bool {
        3 * u128::from(stake) > 2 * u128::from(self.total_stake)
    }

    /// Returns the least stake that is a quorum.
    pub fn get_quorum_stake(&self) -> u64 {
        (2 * u128::from(self.get_total_stake()) / 3 + 1) as u64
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

    /// Returns what Ed25519 signs: the keyed hash of the cluster id, the epoch, the hash of `payload` and the
    /// incarnation.
    pub fn compute_signing_digest(&self, domain: &Domain, payload: &[u8]) -> Hash {
        self.compute_digest_in(self.get_incarnation(), domain, payload)
    }

    fn compute_digest_in(&self, incarnation: IncarnationId, domain: &Domain, payload: &[u8]) -> Hash {
        let mut hasher = domain.create_hasher();
        hasher.update(&self.get_cluster_id().0).update(&self.epoch.to_le_bytes());
        // Hashing the payload by itself keeps it aligned to BLAKE3 chunks, which vector code needs.
        hasher.update(blake3::hash(payload).as_bytes());
        if !incarnation.is_initial() {
            hasher.update(&incarnation.0);
        }
        Hash(hasher.finalize().into())
    }

    /// Returns the signing digest of the borsh encoding of `value`.
    pub fn compute_value_digest(&self, domain: &Domain, value: &impl BorshSerialize) -> Hash {
        self.compute_value_digest_in(self.get_incarnation(), domain, value)
    }

    /// Like `compute_value_digest`, for a signature of an earlier `incarnation`.
    pub(crate) fn compute_value_digest_in(
        &self,
        incarnation: IncarnationId,
        domain: &Domain,
        value: &impl BorshSerialize,
    ) -> Hash {
        let payload = borsh::to_vec(value).expect("a vector accepts every write");
        self.compute_digest_in(incarnation, domain, &payload)
    }

    pub fn sign_value(&self, key: &SigningKey, domain: &Domain, value: &impl BorshSerialize) -> Signature {
        key.sign_digest(&self.compute_value_digest(domain, value))
    }

    /// Checks that a quorum, in ascending order of verifier, signed `value` in this epoch.
    pub fn verify_quorum_value(
        &self,
        signatures: &[(NodeIndex, Signature)],
        domain: &Domain,
        value: &impl BorshSerialize,
    ) -> Result<(), VerifyError> {
        self.verify_quorum_digest(signatures, self.compute_value_digest(domain, value))
    }

    pub(crate) fn verify_quorum_digest(
        &self,
        signatures: &[(NodeIndex, Signature)],
        digest: Hash,
    ) -> Result<(), VerifyError> {
        self.check_quorum(signatures.iter().map(|(verifier, _)| *verifier))?;
        let mut batch = crate::SignatureBatch::default();
        for (verifier, signature) in signatures {
            batch.add_decompressed(self.get_node_key(*verifier), digest, *signature);
        }
        batch.verify()
    }

    /// Checks that the member `signer` signed `value` in this epoch. An unknown `signer` is an invalid signature.
    pub fn verify_value(
        &self,
        signer: NodeIndex,
        domain: &Domain,
        value: &impl BorshSerialize,
        signature: &Signature,
    ) -> Result<(), VerifyError> {
        let member = self.find_member(signer).ok_or(VerifyError::InvalidSignature)?;
        member.public_key.verify_digest(&self.compute_value_digest(domain, value), signature)
    }
}
