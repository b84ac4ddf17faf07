//! Gives each site its own relays, so that a payload crosses between sites once. See `journal/site-relays.md`.
//!
//! A site's few relays tolerate fewer faults and less traffic than all verifiers together, and a verifier can name a false
//! site. So the origin returns to the committee's groups for a while when sites cause repairs or near the relays' budget.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use attestlog_types::{Budget, Committee, NodeIndex};

use super::RelayGroups;
use super::origin::{MIN_CANDIDATE_COUNT, RelaySet};
use super::relay_budget::RelayBudget;

/// By verifier, the sequencer of its site.
pub type Sites = BTreeMap<NodeIndex, NodeIndex>;

/// The members of a site travel in each shard's message.
const MAX_NODE_COUNT: usize = 256;
/// A machine that stalls asks for a few payloads. One whose relays have failed asks for all.
const MAX_REPAIRS_PER_SECOND: u64 = 16;
/// Faulty relays delay about 100 ms of payloads before each suspension, which is then far below 1% of all.
const REPAIR_SUSPENSION: Duration = Duration::from_secs(60);
/// The relays' budgets are full again after this, and a burst has passed.
const BUDGET_SUSPENSION: Duration = Duration::from_secs(1);

pub(super) struct SitePolicy {
    /// What a relay would have left if it got a shard of every payload.
    relay_budget: RelayBudget,
    repair_budget: Budget,
    start: Instant,
    resume_time: Instant,
}

impl SitePolicy {
    pub fn new(committee: &Committee, now: Instant) -> Self {
        Self {
            relay_budget: RelayBudget::new(committee, now),
            repair_budget: Budget::new(MAX_REPAIRS_PER_SECOND, 1_000_000),
            start: now,
            resume_time: now,
        }
    }

    /// Returns whether to relay a payload with shards of `shard_bytes` by site.
    pub fn admit_payload(&mut self, shard_bytes: usize, now: Instant) -> bool {
        // The margin covers the message's header, and shards that queue on their way to a relay.
        if now >= self.resume_time && !self.relay_budget.try_charge(shard_bytes * 5 / 4, now) {
            self.resume_time = now + BUDGET_SUSPENSION;
        }
        now >= self.resume_time
    }

    pub fn record_repair(&mut self, now: Instant) {
        let now_us = now.saturating_duration_since(self.start).as_micros() as u64;
        if !self.repair_budget.try_charge(1, now_us) {
            self.resume_time = now + REPAIR_SUSPENSION;
        }
    }
}

/// Returns the relays of each site, if several sites have enough. The origin's site also serves the other nodes, which
/// then are still one long hop away.
pub(super) fn group_by_site(
    committee: &Committee,
    origin: NodeIndex,
    candidates: &[NodeIndex],
    sites: &Sites,
) -> Option<Vec<RelaySet>> {
    let mut relays_by_site: BTreeMap<NodeIndex, Vec<NodeIndex>> = BTreeMap::new();
    for (site, candidate) in candidates.iter().filter_map(|it| Some((*sites.get(it)?, *it))) {
        relays_by_site.entry(site).or_default().push(candidate);
    }
    relays_by_site.retain(|_, relays| relays.len() >= MIN_CANDIDATE_COUNT);
    if relays_by_site.len() < 2
        || RelayGroups::new(committee).get_group_count() > 1
        || committee.get_nodes().len() > MAX_NODE_COUNT
    {
        return None;
    }
    let is_served = |site: &NodeIndex| relays_by_site.contains_key(site);
    let default_site = Some(origin).filter(is_served).or(relays_by_site.keys().next().copied())?;
    let get_site = |node: &NodeIndex| {
        let site = if committee.is_sequencer(*node) { Some(node) } else { sites.get(node) };
        site.copied().filter(is_served).unwrap_or(default_site)
    };
    let list_members = |site| committee.get_nodes().filter(|node| get_site(node) == site).collect();
    let create_set = |(site, relays): (&NodeIndex, &Vec<NodeIndex>)| RelaySet {
        candidates: relays.clone(),
        members: Some(list_members(*site)),
    };
    Some(relays_by_site.iter().map(create_set).collect())
}
