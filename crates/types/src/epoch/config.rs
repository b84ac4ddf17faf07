//! The members, limits and protocol version of one epoch.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{EpochError, EpochLimits};
use crate::genesis::MAX_NODES;
use crate::{Domain, GenesisDocument, Hash, NodeIndex, PublicKey, Role};

/// The protocol version of epoch 0 if the genesis names none. Existing logs depend on it, so it never changes.
pub const INITIAL_PROTOCOL_VERSION: u16 = 2;

pub const NODE_NAME_RULE: &str =
    "must be 1 to 64 letters, digits or hyphens, other than gateway and operator";

const CONFIG_DOMAIN: Domain = Domain::new("attestlog/2/epoch-config");

/// Each address is `host:port`, where `host` is a DNS name or an IP address.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberAddresses {
    pub peer: String,
    pub client: String,
    pub http: String,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// Permanent, and never reused. A genesis node's id is its index in the genesis.
    pub id: NodeIndex,
    pub name: String,
    pub role: Role,
    /// Positive for a verifier, zero otherwise.
    pub stake: u64,
    pub public_key: PublicKey,
    /// Empty if the node has no site.
    pub site: String,
    /// `None` in epoch 0. An entry in `addresses.toml` takes precedence.
    pub addresses: Option<MemberAddresses>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochConfig {
    pub epoch: u64,
    pub protocol_version: u16,
    /// Above the id of every node of this and every earlier epoch.
    pub next_node_id: NodeIndex,
    /// In ascending order of id.
    pub nodes: Vec<Member>,
    pub limits: EpochLimits,
}

impl EpochConfig {
    /// Returns the configuration of epoch 0.
    pub fn from_genesis(genesis: &GenesisDocument) -> Self {
        let nodes = (0..=u16::MAX).zip(&genesis.nodes).map(|(index, node)| Member {
            id: index,
            name: node.name.clone(),
            role: node.role,
            stake: node.stake,
            public_key: node.public_key,
            site: String::new(),
            addresses: None,
        });
        Self {
            epoch: 0,
            protocol_version: genesis.protocol_version.unwrap_or(INITIAL_PROTOCOL_VERSION),
            next_node_id: genesis.nodes.len() as NodeIndex,
            nodes: nodes.collect(),
            limits: EpochLimits::from_genesis(genesis),
        }
    }

    pub fn compute_hash(&self) -> Hash {
        CONFIG_DOMAIN.hash_value(self)
    }

    pub fn find_member(&self, id: NodeIndex) -> Option<&Member> {
        self.nodes.iter().find(|node| node.id == id)
    }

    pub fn find_member_by_name(&self, name: &str) -> Option<&Member> {
        self.nodes.iter().find(|node| node.name == name)
    }

    /// Returns the members whose keys `previous` does not hold.
    pub fn iter_new_keys(&self, previous: &Self) -> impl Iterator<Item = &Member> {
        let previous_keys: BTreeSet<_> = previous.nodes.iter().map(|node| node.public_key).collect();
        self.nodes.iter().filter(move |node| !previous_keys.contains(&node.public_key))
    }

    pub fn sum_stake(&self) -> u128 {
        self.nodes.iter().map(|node| u128::from(node.stake)).sum()
    }

    /// Returns this configuration with the next epoch number, for the caller to edit.
    pub fn create_successor(&self) -> Self {
        Self { epoch: self.epoch + 1, ..self.clone() }
    }

    /// Adds a node with the next id, and without a site or addresses.
    pub fn add_member(&mut self, name: &str, role: Role, stake: u64, public_key: PublicKey) -> &mut Member {
        let id = self.next_node_id;
        self.next_node_id = id.saturating_add(1);
        let member =
            Member { id, name: name.into(), role, stake, public_key, site: String::new(), addresses: None };
        self.nodes.push(member);
        self.nodes.last_mut().expect("a member was pushed")
    }

    /// Checks everything that does not depend on the previous epoch.
    pub fn validate(&self, genesis: &GenesisDocument) -> Result<(), String> {
        let nodes = &self.nodes;
        if nodes.len() > MAX_NODES {
            return Err(format!("there are {} nodes, more than {MAX_NODES}", nodes.len()));
        }
        let are_ids_ascending = nodes.is_sorted_by(|previous, next| previous.id < next.id);
        if !are_ids_ascending || nodes.last().is_some_and(|node| node.id >= self.next_node_id) {
            return Err(format!("node ids must ascend and be below next_node_id {}", self.next_node_id));
        }
        for (role, name) in [(Role::Verifier, "verifier"), (Role::Sequencer, "sequencer")] {
            if !nodes.iter().any(|node| node.role == role) {
                return Err(format!(
                    "there is no {name}; a cluster needs at least one verifier and one sequencer"
                ));
            }
        }
        self.limits.validate(genesis, self.protocol_version)?;
        let (mut names, mut key_owners) = (BTreeSet::new(), BTreeMap::new());
        for node @ Member { name, public_key, .. } in nodes {
            node.validate()?;
            if !names.insert(name) {
                return Err(format!("node name {name:?} must be unique"));
            }
            if let Some(owner) = key_owners.insert(public_key, name) {
                return Err(format!(
                    "duplicate key: public key {public_key} of {owner} is repeated by {name}"
                ));
            }
        }
        if self.sum_stake() > u64::MAX.into() {
            return Err("the total stake exceeds 2^64 - 1".into());
        }
        Ok(())
    }

    /// Fails if `find_addresses` gives two nodes the same address.
    pub fn check_distinct_addresses<'a>(
        &'a self,
        find_addresses: impl Fn(&'a Member) -> Option<&'a MemberAddresses>,
    ) -> Result<(), EpochError> {
        let mut owners = BTreeMap::new();
        for node in &self.nodes {
            for address in find_addresses(node).into_iter().flat_map(MemberAddresses::list_addresses) {
                if let Some(owner) = owners.insert(address, &node.name) {
                    return Err(EpochError::InvalidConfig(format!(
                        "{owner} and {} both use {address}",
                        node.name
                    )));
                }
            }
        }
        Ok(())
    }

    /// Checks what must not change between `previous` and this configuration.
    pub(super) fn check_continuity(&self, previous: &Self) -> Result<(), String> {
        let (version, previous_version) = (self.protocol_version, previous.protocol_version);
        if !matches!(version.checked_sub(previous_version), Some(0 | 1)) {
            return Err(format!("protocol_version is {version}, expected {previous_version} or the next"));
        }
        if self.next_node_id < previous.next_node_id {
            return Err(format!("next_node_id must be at least {}", previous.next_node_id));
        }
        let by_id: BTreeMap<_, _> = previous.nodes.iter().map(|node| (node.id, node)).collect();
        let by_name: BTreeMap<_, _> = previous.nodes.iter().map(|node| (&node.name, node.id)).collect();
        let by_key: BTreeMap<_, _> = previous.nodes.iter().map(|node| (node.public_key, node)).collect();
        for Member { id, name, role, public_key, .. } in &self.nodes {
            let is_continuous = match by_id.get(id) {
                Some(node) => node.name == *name && node.role == *role,
                None => *id >= previous.next_node_id && !by_name.contains_key(name),
            };
            if !is_continuous {
                return Err(format!(
                    "{name} with id {id} reuses an id or a name, or changes a node's name or role"
                ));
            }
            if let Some(owner) = by_key.get(public_key).filter(|owner| owner.id != *id) {
                return Err(format!("duplicate key: {name} has the public key of {}", owner.name));
            }
        }
        Ok(())
    }
}

impl MemberAddresses {
    pub fn list_addresses(&self) -> [&String; 3] {
        [&self.peer, &self.client, &self.http]
    }
}

impl Member {
    fn validate(&self) -> Result<(), String> {
        let Self { name, role, stake, public_key, site, .. } = self;
        // Names become directory names.
        let is_safe = |text: &str| text.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
        if name.is_empty() || !is_safe(name) {
            return Err(format!("node name {name:?} must hold only letters, digits and hyphens"));
        }
        if !is_safe(site) {
            return Err(format!("site {site:?} of {name} must hold only letters, digits and hyphens"));
        }
        if (*stake > 0) != (*role == Role::Verifier) {
            return Err(format!(
                "{name} has stake {stake}; every verifier and no other node must hold stake"
            ));
        }
        if !public_key.is_valid() {
            return Err(format!("public key {public_key} of {name} has small order or is not a curve point"));
        }
        let mut addresses = self.addresses.iter().flat_map(MemberAddresses::list_addresses);
        match addresses.find(|address| !is_address(address)) {
            Some(address) => Err(format!("address {address:?} of {name} is not host:port")),
            None => Ok(()),
        }
    }
}

/// The rule for a new node, whose name becomes that of a directory and of a token.
pub fn is_valid_node_name(name: &str) -> bool {
    (1..=64).contains(&name.len())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
        && !["gateway", "operator"].contains(&name)
}

fn is_address(address: &str) -> bool {
    let is_host_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-._:[]".contains(&byte);
    address.rsplit_once(':').is_some_and(|(host, port)| {
        (1..=255).contains(&host.len())
            && host.bytes().all(is_host_byte)
            && port.parse::<std::num::NonZeroU16>().is_ok()
    })
}
