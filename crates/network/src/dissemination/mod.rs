//! Relayed delivery of large payloads from a sequencer to every node, without I/O or clocks.
//!
//! The origin signs a manifest that lists the hash of every shard, and sends each shard to a relay,
//! which forwards it unchanged. A node that has seen a manifest but lacks the payload after a
//! timeout asks the origin for it, so a dead or lying relay costs only time.

mod assembly;
mod engine;
mod erasure;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod groups;
mod message;
mod origin;
mod relay_budget;
mod sites;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use attestlog_types::{Committee, NodeIndex, SigningKey};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use assembly::AssemblyWindow;
pub use erasure::CompleteShards;
pub(crate) use groups::RelayGroups;
pub(crate) use message::MAX_PAYLOAD_BYTES;
use message::Message;
pub use message::{MessageError, SessionId};
use origin::Origin;
use relay_budget::RelayBudget;
pub(crate) use relay_budget::compute_relay_bytes_per_second;
pub use sites::Sites;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DisseminationMethod {
    /// `Direct` if every peer address is a loopback address, otherwise `Stripes`.
    #[default]
    Automatic,
    /// The origin sends the payload to every node.
    Direct,
    /// The origin sends one Reed-Solomon shard to each relay, which sends it to every node of its group.
    Stripes,
}

/// Only the origin's settings matter: every node receives and relays shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DisseminationConfig {
    pub method: DisseminationMethod,
    /// A payload is sent directly if its size times the peer count is at most this. At 700 MB/s the
    /// default takes 3 ms, about what a second network hop costs. Copies for each site may take twice this.
    pub max_direct_egress_bytes: usize,
    /// How long recovery shards follow the data shards, for each megabyte of payload. A node whose data
    /// shards arrive first skips decoding, but a slow relay costs this delay. See `journal/dissemination.md`.
    pub recovery_delay_us_per_megabyte: u32,
}

impl Default for DisseminationConfig {
    fn default() -> Self {
        Self {
            method: DisseminationMethod::Automatic,
            max_direct_egress_bytes: 2 << 20,
            recovery_delay_us_per_megabyte: 2500,
        }
    }
}

impl DisseminationConfig {
    pub fn get_recovery_delay(&self, payload_bytes: usize) -> Duration {
        Duration::from_micros(
            u64::from(self.recovery_delay_us_per_megabyte) * payload_bytes as u64 / 1_000_000,
        )
    }
}

#[derive(Debug)]
pub enum Action {
    Send {
        to: NodeIndex,
        message: Bytes,
    },
    Deliver {
        origin: NodeIndex,
        payload: Bytes,
    },
    /// Deliver the result of `CompleteShards::decode_payload`.
    Decode {
        origin: NodeIndex,
        shards: CompleteShards,
    },
    /// A new repair deadline exists: call `request_overdue_repairs` to learn the earliest.
    ScheduleRepair,
}

/// The origin's messages for one payload.
pub struct Transmission {
    pub actions: Vec<Action>,
    /// Sends the recovery shards, which may be delayed.
    pub recovery_actions: Vec<Action>,
    /// The members of groups with too few relays, which need the whole payload.
    pub direct_recipients: Vec<NodeIndex>,
}

/// One node's part as origin, relay and receiver.
pub struct Disseminator {
    committee: Arc<Committee>,
    node: NodeIndex,
    origin: Origin,
    /// One window for each sequencer whose session is known.
    windows: BTreeMap<NodeIndex, AssemblyWindow>,
    /// By origin. Apart from `windows`, because an origin can begin a new session at any time.
    relay_budgets: BTreeMap<NodeIndex, RelayBudget>,
}

impl Disseminator {
    pub fn new(
        committee: Arc<Committee>,
        node: NodeIndex,
        key: SigningKey,
        session: SessionId,
        config: &DisseminationConfig,
    ) -> Self {
        let origin = Origin::new(committee.clone(), node, key, session, config);
        Self { committee, node, origin, windows: BTreeMap::new(), relay_budgets: BTreeMap::new() }
    }

    /// Payloads in transit stay valid, unless their origin leaves or changes its key.
    pub fn set_members(&mut self, committee: Arc<Committee>, key: SigningKey) {
        self.windows.retain(|origin, _| committee.is_sequencer(*origin));
        self.relay_budgets.clear();
        self.origin.set_members(committee.clone(), key);
        self.committee = committee;
    }

    /// Records the session that `peer` stated in an authenticated handshake.
    pub fn set_session(&mut self, peer: NodeIndex, session: SessionId) {
        let is_known = self.windows.get(&peer).is_some_and(|window| window.get_session() == session);
        if self.committee.is_sequencer(peer) && !is_known {
            self.windows.insert(peer, AssemblyWindow::new(peer, session));
        }
    }

    /// Picks relays from `candidates`. If they are too few in every group, every node is a direct recipient.
    pub fn send_stripes(
        &mut self,
        payload: &Bytes,
        candidates: &[NodeIndex],
        sites: &Sites,
        now: Instant,
    ) -> Transmission {
        self.origin.send_stripes(payload, candidates, sites, now).unwrap_or_else(|| Transmission {
            actions: Vec::new(),
            recovery_actions: Vec::new(),
            direct_recipients: self.committee.get_nodes().filter(|node| *node != self.node).collect(),
        })
    }

    pub fn handle_message(
        &mut self,
        from: NodeIndex,
        encoded: Bytes,
        now: Instant,
        actions: &mut Vec<Action>,
    ) -> Result<(), MessageError> {
        let (message, data) = Message::decode(&encoded)?;
        match message {
            Message::Shard { signed, index, members } => {
                let window = get_window(&mut self.windows, signed.manifest.origin)?;
                let Some(assembly) = window.open_assembly(&signed, &self.committee, now, actions)? else {
                    return Ok(());
                };
                let must_relay = from == signed.manifest.origin && !assembly.is_relayed;
                if must_relay || !assembly.is_finished() {
                    signed.manifest.verify_shard(index, &data)?;
                    assembly.is_relayed |= must_relay;
                    let delivery = window.add_shard(signed.manifest.id.sequence, index, data, now);
                    if must_relay {
                        self.relay_shard(signed.manifest.origin, &encoded, members, now, actions);
                    }
                    actions.extend(delivery);
                }
            }
            Message::RepairRequest(id) => actions.extend(self.origin.serve_repair(from, id, now)),
            Message::Repair(id) => {
                if get_window(&mut self.windows, from)?.finish_by_repair(id) {
                    actions.push(Action::Deliver { origin: from, payload: data });
                }
            }
        }
        Ok(())
    }

    /// Asks each origin for the payloads that are overdue at `now`, and returns the next deadline.
    pub fn request_overdue_repairs(&mut self, now: Instant, actions: &mut Vec<Action>) -> Option<Instant> {
        self.windows.values_mut().filter_map(|window| window.request_overdue_repairs(now, actions)).min()
    }

    fn relay_shard(
        &mut self,
        origin: NodeIndex,
        encoded: &Bytes,
        members: Option<Vec<NodeIndex>>,
        now: Instant,
        actions: &mut Vec<Action>,
    ) {
        let budget =
            self.relay_budgets.entry(origin).or_insert_with(|| RelayBudget::new(&self.committee, now));
        if !budget.try_charge(encoded.len(), now) {
            return;
        }
        let groups = RelayGroups::new(&self.committee);
        let is_recipient = |to: &NodeIndex| {
            *to != origin && *to != self.node && members.as_ref().is_none_or(|members| members.contains(to))
        };
        let mut recipients: Vec<_> =
            groups.iter_members(groups.get_group(self.node)).filter(is_recipient).collect();
        // Each relay starts after its own index, so that they do not all send to the same node first.
        recipients.sort_by_key(|&to| to < self.node);
        actions.extend(recipients.into_iter().map(|to| Action::Send { to, message: encoded.clone() }));
    }
}

fn get_window(
    windows: &mut BTreeMap<NodeIndex, AssemblyWindow>,
    origin: NodeIndex,
) -> Result<&mut AssemblyWindow, MessageError> {
    windows.get_mut(&origin).ok_or(MessageError::UnknownSession { origin })
}
