//! The origin's side: choosing relays, encoding, and serving repairs.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use attestlog_types::{Committee, NodeIndex, SigningKey};
use bytes::Bytes;

use super::erasure::encode_shards;
use super::message::{MAX_RELAY_COUNT, Manifest, Message, PayloadId, SessionId, hash_shard};
use super::sites::{SitePolicy, Sites, group_by_site};
use super::{Action, DisseminationConfig, RelayGroups, Transmission};

/// With fewer relays, stripes would have no recovery shard to spare or save no egress.
pub(super) const MIN_CANDIDATE_COUNT: usize = 4;
/// A small payload uses fewer relays, because each shard costs every node a message, and the origin one for
/// each group.
const PAYLOAD_BYTES_PER_RELAY: usize = 4096;
const MIN_RELAY_COUNT: usize = 6;
/// Bounds on the recent payloads that are kept for repairs.
const MAX_RETAINED_COUNT: usize = 256;
const MAX_RETAINED_BYTES: usize = 64 << 20;

struct RetainedPayload {
    id: PayloadId,
    payload: Bytes,
    /// The nodes whose repairs show that the relays of a site have failed. The others may be starting or catching up.
    site_nodes: Vec<NodeIndex>,
    /// Encoded on the first request, and shared by the later ones.
    repair_message: Option<Bytes>,
    /// Each node is served once, so repairs never cost more than direct broadcast.
    served_nodes: BTreeSet<NodeIndex>,
}

pub(super) struct Origin {
    committee: Arc<Committee>,
    node: NodeIndex,
    key: SigningKey,
    next_id: PayloadId,
    retained: VecDeque<RetainedPayload>,
    retained_bytes: usize,
    max_site_egress_bytes: usize,
    /// Created with the first payload of a committee.
    site_policy: Option<SitePolicy>,
}

/// The verifiers that can relay one copy of each shard.
pub(super) struct RelaySet {
    pub candidates: Vec<NodeIndex>,
    /// See `Message::Shard`.
    pub members: Option<Vec<NodeIndex>>,
}

/// Returns the counts of data and recovery shards.
fn count_shards(payload_bytes: usize, candidate_count: usize, sets: &[RelaySet]) -> Option<(usize, usize)> {
    // Every set gets the same shards, so the smallest one limits their number.
    let max_count = sets.iter().map(|set| set.candidates.len()).min()?;
    let relay_count = (payload_bytes / PAYLOAD_BYTES_PER_RELAY / sets.len())
        .clamp(MIN_RELAY_COUNT, MAX_RELAY_COUNT)
        .min(max_count);
    // Up to a third of the candidates are faulty, and a sample of them may hold a larger share.
    let recovery_count = (candidate_count / 3).min(relay_count / 2);
    Some((relay_count - recovery_count, recovery_count))
}

impl Origin {
    pub fn new(
        committee: Arc<Committee>,
        node: NodeIndex,
        key: SigningKey,
        session: SessionId,
        config: &DisseminationConfig,
    ) -> Self {
        let next_id = PayloadId { session, sequence: 0 };
        Self {
            committee,
            node,
            key,
            next_id,
            retained: VecDeque::new(),
            retained_bytes: 0,
            // A hop between sites costs several times as much as one within a site.
            max_site_egress_bytes: config.max_direct_egress_bytes.saturating_mul(2),
            site_policy: None,
        }
    }

    pub fn set_members(&mut self, committee: Arc<Committee>, key: SigningKey) {
        (self.committee, self.key, self.site_policy) = (committee, key, None);
    }

    pub fn send_stripes(
        &mut self,
        payload: &Bytes,
        candidates: &[NodeIndex],
        sites: &Sites,
        now: Instant,
    ) -> Option<Transmission> {
        let count_shards = |sets: &[RelaySet]| count_shards(payload.len(), candidates.len(), sets);
        let policy = self.site_policy.get_or_insert_with(|| SitePolicy::new(&self.committee, now));
        let site_sets = group_by_site(&self.committee, self.node, candidates, sites).filter(|sets| {
            count_shards(sets).is_some_and(|(data_count, recovery_count)| {
                let shard_bytes = payload.len() / data_count;
                shard_bytes * (data_count + recovery_count) * sets.len() <= self.max_site_egress_bytes
                    && policy.admit_payload(shard_bytes, now)
            })
        });
        let site_relays = site_sets.iter().flatten().flat_map(|set| &set.candidates);
        let site_nodes = site_relays.flat_map(|relay| [*relay, sites[relay]]).collect();
        let (sets, direct_recipients) =
            site_sets.map_or_else(|| self.group_candidates(candidates), |sets| (sets, Vec::new()));
        let (data_count, recovery_count) = count_shards(&sets)?;
        let shards = encode_shards(payload, data_count, recovery_count).ok()?;
        let manifest = Manifest {
            origin: self.node,
            id: self.retain_payload(payload, site_nodes),
            payload_bytes: payload.len(),
            data_shard_count: data_count as u8,
            shard_hashes: shards.iter().map(|shard| hash_shard(shard)).collect(),
        };
        let signed = manifest.sign(&self.committee, &self.key);
        let mut actions = Vec::new();
        for (index, shard) in shards.iter().enumerate() {
            let mut encoded = None;
            for RelaySet { candidates, members } in &sets {
                let encode_message = || {
                    Message::Shard { signed: signed.clone(), index: index as u8, members: members.clone() }
                        .encode(shard)
                };
                let message = if members.is_some() {
                    encode_message()
                } else {
                    encoded.get_or_insert_with(encode_message).clone()
                };
                // Relays are evenly spaced in case the group spans sites, and shift by one for each payload.
                let position = signed.manifest.id.sequence as usize + index * candidates.len() / shards.len();
                actions.push(Action::Send { to: candidates[position % candidates.len()], message });
            }
        }
        let recovery_actions = actions.split_off(data_count * sets.len());
        Some(Transmission { actions, recovery_actions, direct_recipients })
    }

    pub fn serve_repair(&mut self, to: NodeIndex, id: PayloadId, now: Instant) -> Option<Action> {
        let retained = self.retained.iter_mut().find(|retained| retained.id == id)?;
        if !retained.served_nodes.insert(to) {
            return None;
        }
        if let Some(policy) = self.site_policy.as_mut().filter(|_| retained.site_nodes.contains(&to)) {
            policy.record_repair(now);
        }
        let message =
            retained.repair_message.get_or_insert_with(|| Message::Repair(id).encode(&retained.payload));
        Some(Action::Send { to, message: message.clone() })
    }

    /// Returns the candidates of each group that has enough of them, and the members of the other groups.
    fn group_candidates(&self, candidates: &[NodeIndex]) -> (Vec<RelaySet>, Vec<NodeIndex>) {
        let groups = RelayGroups::new(&self.committee);
        let mut relay_groups = vec![Vec::new(); groups.get_group_count()];
        candidates.iter().for_each(|&candidate| relay_groups[groups.get_group(candidate)].push(candidate));
        let lacks_relays = |node: &NodeIndex| {
            *node != self.node && relay_groups[groups.get_group(*node)].len() < MIN_CANDIDATE_COUNT
        };
        let direct_recipients = self.committee.get_nodes().filter(lacks_relays).collect();
        relay_groups.retain(|group| group.len() >= MIN_CANDIDATE_COUNT);
        (
            relay_groups.into_iter().map(|candidates| RelaySet { candidates, members: None }).collect(),
            direct_recipients,
        )
    }

    /// Assigns the next id to `payload`, and retains it for repairs.
    fn retain_payload(&mut self, payload: &Bytes, site_nodes: Vec<NodeIndex>) -> PayloadId {
        let id = self.next_id;
        self.next_id.sequence += 1;
        self.retained_bytes += payload.len();
        while (self.retained.len() >= MAX_RETAINED_COUNT || self.retained_bytes > MAX_RETAINED_BYTES)
            && let Some(oldest) = self.retained.pop_front()
        {
            self.retained_bytes -= oldest.payload.len();
        }
        self.retained.push_back(RetainedPayload {
            id,
            payload: payload.clone(),
            site_nodes,
            repair_message: None,
            served_nodes: BTreeSet::new(),
        });
        id
    }
}
