//! Adds up the nodes' holdings, and finds the heights that too few of them store.
//!
//! A copy replaces another only if it lasts as long. A *keeper* is a node that keeps blocks longer than any majority of
//! the stake does.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;

use attestlog_types::holdings::{Holdings, LogStart, PERMANENT_LIFETIME_MS, has_overlap, subtract_ranges};
use attestlog_types::{Committee, NodeIndex, Role};

/// Heights that the verifiers prune need this many logs, or one archive, which a wipe does not touch.
const MIN_PRUNED_COPY_COUNT: u64 = 2;

/// The node whose copies the others have to replace.
#[derive(Clone, Copy)]
pub(crate) struct Subject {
    /// `None` unless it is the assessing node.
    pub own_node: Option<NodeIndex>,
    pub lifetime_ms: u64,
}

/// What the stated holdings add up to for each height of a range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Coverage {
    holding_stake: u64,
    expired_stake: u64,
    accepting_stake: u64,
    /// The logs and archives of any role that hold the heights.
    pub copy_count: u64,
    /// The nodes that have archived the heights, or hold them and will.
    archive_count: u64,
    /// Those of them whose copy a wipe does not touch.
    archived_count: u64,
    /// The keepers that expect the heights to last, and all keepers that hold them.
    keeper_count: u64,
    lasting_count: u64,
    /// The following count only nodes that keep blocks as long as the subject. A replacement stores the heights, or
    /// shows that they have expired for the subject too.
    replacement_stake: u64,
    expired_replacement_stake: u64,
    replacement_count: u64,
    observer_count: u64,
    holding_observer_count: u64,
}

type SelectCounter = fn(&mut Coverage) -> &mut u64;

fn is_majority(committee: &Committee, stake: u64) -> bool {
    stake > committee.get_total_stake() / 2
}

impl Coverage {
    pub fn is_accepted(&self, committee: &Committee) -> bool {
        is_majority(committee, self.accepting_stake)
    }

    /// Whether most of the stake holds the heights, or has accepted their loss.
    pub fn is_settled(&self, committee: &Committee) -> bool {
        is_majority(committee, self.holding_stake) || self.is_accepted(committee)
    }

    /// Expired stake is never added to holding stake: a minority without retention could then be wiped to
    /// its last copy.
    pub fn is_pruned(&self, committee: &Committee) -> bool {
        is_majority(committee, self.expired_stake)
    }

    pub fn has_stored_copy(&self) -> bool {
        self.copy_count > 0
    }

    /// Whether the heights were discarded on purpose by every node that has stated its holdings.
    pub fn is_discarded(&self, committee: &Committee) -> bool {
        !self.has_stored_copy() && self.expired_replacement_stake > committee.get_total_stake() / 3
    }

    /// Whether the heights outlast the next wipe without the subject's copy. No minority of the stake can make it
    /// true, so another node's archive does not count.
    pub fn is_replaced(&self, committee: &Committee) -> bool {
        self.is_accepted(committee)
            || is_majority(committee, self.replacement_stake)
            || self.holding_observer_count >= MIN_PRUNED_COPY_COUNT
    }

    /// Whether the subject may leave the cluster with its copy of the heights.
    pub fn is_handed_over(&self, committee: &Committee) -> bool {
        self.is_replaced(committee)
            || self.archive_count > 0
            || self.replacement_count >= self.observer_count.clamp(1, MIN_PRUNED_COPY_COUNT)
    }

    /// Whether an observer is meant to keep the heights as long as the subject.
    pub fn has_observer(&self) -> bool {
        self.observer_count > 0
    }

    fn can_majority_keep(&self, committee: &Committee) -> bool {
        is_majority(committee, committee.get_total_stake() - self.expired_stake)
    }

    /// `needs_keepers` tells whether the heights must be safe without the copies that a majority will prune.
    fn find_shortage(&self, committee: &Committee, is_lacked: bool, needs_keepers: bool) -> Option<Shortage> {
        let is_kept = self.archived_count > 0
            || (self.archive_count > 0 && self.is_settled(committee))
            || self.lasting_count >= MIN_PRUNED_COPY_COUNT;
        let shortage = if self.is_accepted(committee) {
            return None;
        } else if self.can_majority_keep(committee) && !self.is_settled(committee) {
            Shortage::Minority { holding_stake: self.holding_stake, total_stake: committee.get_total_stake() }
        } else if is_lacked && !self.is_replaced(committee) {
            Shortage::OwnCopy
        } else if needs_keepers && self.keeper_count > 0 && !is_kept {
            Shortage::SingleCopy
        } else {
            return None;
        };
        Some(if self.has_stored_copy() { shortage } else { Shortage::NoCopy })
    }
}

/// Returns how long each member keeps a block. A silent one may keep it for ever.
fn list_lifetimes(
    committee: &Committee,
    holdings: &BTreeMap<NodeIndex, Holdings>,
) -> BTreeMap<NodeIndex, u64> {
    let nodes = committee.get_nodes().chain(holdings.keys().copied());
    nodes
        .map(|node| (node, holdings.get(&node).map_or(PERMANENT_LIFETIME_MS, Holdings::get_lifetime_ms)))
        .collect()
}

/// Returns the longest time for which more than half of the stake keeps a block.
fn compute_majority_lifetime_ms(committee: &Committee, lifetimes: &BTreeMap<NodeIndex, u64>) -> u64 {
    let mut stakes = Vec::from_iter(lifetimes.iter().map(|(node, it)| (*it, committee.get_stake(*node))));
    stakes.sort_unstable();
    let mut keeping_stake = 0;
    let completes_majority = |(_, stake): &(u64, u64)| {
        keeping_stake += stake;
        is_majority(committee, keeping_stake)
    };
    stakes.into_iter().rfind(completes_majority).map_or(0, |(lifetime_ms, _)| lifetime_ms)
}

/// Returns whether the expired blocks of `stated` are older than `lifetime_ms`, which must not exceed its own.
/// `expired_height` alone does not show that, because it includes what an earlier, shorter `retention` pruned.
fn has_outlived(stated: &Holdings, lifetime_ms: u64) -> bool {
    let get_age_ms = |start: LogStart| stated.final_timestamp_us.saturating_sub(start.timestamp_us) / 1000;
    lifetime_ms == 0
        || has_overlap(&stated.held_ranges, &(0..=stated.expired_height))
        || stated.log_start.is_some_and(|start| get_age_ms(start) >= lifetime_ms)
}

impl Subject {
    pub fn from_own_node(own_node: Option<NodeIndex>, holdings: &BTreeMap<NodeIndex, Holdings>) -> Self {
        let lifetime_ms = own_node.and_then(|node| holdings.get(&node)).map(Holdings::get_lifetime_ms);
        Self { own_node, lifetime_ms: lifetime_ms.unwrap_or(0) }
    }
}

/// Statements are not simultaneous. So a node whose final block is from `current_timestamp_us` or later counts
/// as holding the blocks that followed it, up to `last_height`.
pub(crate) fn extend_current_holdings(
    holdings: &mut BTreeMap<NodeIndex, Holdings>,
    last_height: u64,
    current_timestamp_us: u64,
) {
    for stated in holdings.values_mut() {
        if stated.final_timestamp_us >= current_timestamp_us
            && let Some(range) = stated.held_ranges.last_mut().filter(|it| *it.end() == stated.durable_height)
        {
            *range = *range.start()..=last_height.max(*range.end());
        }
    }
}

/// Splits the heights from 1 to `last_height` into ranges of equal coverage.
///
/// Only observers and the assessing node count in `keeper_count`, so that a lying verifier cannot report a shortage.
/// `holdings` must be well formed.
pub(crate) fn compute_coverage(
    committee: &Committee,
    holdings: &BTreeMap<NodeIndex, Holdings>,
    subject: Subject,
    last_height: u64,
) -> Vec<(RangeInclusive<u64>, Coverage)> {
    let mut changes: BTreeMap<u64, Vec<(SelectCounter, i128)>> = BTreeMap::from([(1, Vec::new())]);
    let mut add_ranges = |ranges: &[RangeInclusive<u64>], select: SelectCounter, amount: u64| {
        for range in ranges.iter().filter(|range| !range.is_empty()) {
            changes.entry(*range.start().max(&1)).or_default().push((select, amount.into()));
            changes.entry(range.end() + 1).or_default().push((select, -i128::from(amount)));
        }
    };
    let (lifetimes, nothing) = (list_lifetimes(committee, holdings), Holdings::default());
    let majority_lifetime_ms = compute_majority_lifetime_ms(committee, &lifetimes);
    // Such a majority may have configured its archives only afterwards.
    let pruning_nodes = holdings.iter().filter(|(_, stated)| stated.expired_height > 0);
    let pruning_stake: u64 = pruning_nodes.map(|(node, _)| committee.get_stake(*node)).sum();
    let has_majority_pruned = !is_majority(committee, committee.get_total_stake() - pruning_stake);
    for (node, lifetime_ms) in lifetimes {
        let (stated, stake) = (holdings.get(&node).unwrap_or(&nothing), committee.get_stake(node));
        let is_observer = committee.find_role(node) == Some(Role::Observer);
        let (expired, unexpired) = ([1..=stated.expired_height], [stated.expired_height + 1..=last_height]);
        let stored = subtract_ranges([&stated.held_ranges[..], &stated.archived_ranges].concat(), []);
        add_ranges(&stated.held_ranges, |sum| &mut sum.holding_stake, stake);
        add_ranges(&stored, |sum| &mut sum.copy_count, 1);
        add_ranges(&stated.archived_ranges, |sum| &mut sum.archived_count, 1);
        add_ranges(&stated.accepted_losses, |sum| &mut sum.accepting_stake, stake);
        add_ranges(&expired, |sum| &mut sum.expired_stake, stake);
        let is_permanent = lifetime_ms == PERMANENT_LIFETIME_MS;
        if is_permanent && (stated.has_retention || !stated.archived_ranges.is_empty()) {
            add_ranges(&stored, |sum| &mut sum.archive_count, 1);
        }
        if lifetime_ms > majority_lifetime_ms || (is_permanent && has_majority_pruned) {
            add_ranges(&stated.held_ranges, |sum| &mut sum.lasting_count, 1);
            if is_observer || subject.own_node == Some(node) {
                // An expired block that awaits archiving is in the data directory alone.
                let awaited = if is_permanent { &stated.held_ranges[..] } else { &[] };
                let kept = subtract_ranges([&unexpired, awaited].concat(), []);
                add_ranges(&kept, |sum| &mut sum.keeper_count, 1);
            }
        }
        if lifetime_ms >= subject.lifetime_ms {
            // An archive lacks what its node pruned before the archive was configured.
            let discarded = if is_permanent { &[][..] } else { &expired };
            let outdated = if has_outlived(stated, subject.lifetime_ms) { discarded } else { &[] };
            let replaced = subtract_ranges([&stored, outdated].concat(), []);
            add_ranges(&replaced, |sum| &mut sum.replacement_stake, stake);
            add_ranges(discarded, |sum| &mut sum.expired_replacement_stake, stake);
            add_ranges(&replaced, |sum| &mut sum.replacement_count, 1);
            if is_observer {
                add_ranges(&unexpired, |sum| &mut sum.observer_count, 1);
                add_ranges(&stated.held_ranges, |sum| &mut sum.holding_observer_count, 1);
            }
        }
    }
    let (mut coverage, mut ranges) = (Coverage::default(), Vec::new());
    let mut changes = changes.into_iter().take_while(|(height, _)| *height <= last_height).peekable();
    while let Some((first_height, amounts)) = changes.next() {
        for (select, amount) in amounts {
            let counter = select(&mut coverage);
            *counter = u64::try_from(i128::from(*counter) + amount).expect("a node's ranges are disjoint");
        }
        ranges.push((first_height..=changes.peek().map_or(last_height, |(height, _)| height - 1), coverage));
    }
    ranges
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortage {
    /// The verifiers prune the heights, now or later, and at most one keeper's log holds them.
    SingleCopy,
    /// The assessing node lacks the heights, and too few other copies last as long as its own would.
    OwnCopy,
    Minority {
        holding_stake: u64,
        total_stake: u64,
    },
    NoCopy,
}

/// Heights that a further wipe could lose, or that are lost already.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RangeAtRisk {
    pub heights: RangeInclusive<u64>,
    pub shortage: Shortage,
}

impl fmt::Display for RangeAtRisk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (first, last) = (self.heights.start(), self.heights.end());
        match self.shortage {
            Shortage::SingleCopy => write!(
                formatter,
                "the verifiers prune heights {first} to {last}, after which only one reachable node holds them, or none; \
                 they need a second observer or an archive"
            ),
            Shortage::OwnCopy => write!(
                formatter,
                "this node lacks heights {first} to {last}, and too few others keep them as long; empty no disk \
                 until the backfill ends"
            ),
            Shortage::Minority { holding_stake, total_stake } => write!(
                formatter,
                "heights {first} to {last} are held by reachable verifiers with stake {holding_stake} of \
                 {total_stake}, and need more than half; empty no disk until the backfill ends"
            ),
            Shortage::NoCopy => write!(
                formatter,
                "no reachable node holds heights {first} to {last}; start or restore a node that does, or run \
                 `attestlog accept-loss --heights {first}-{last}`"
            ),
        }
    }
}

/// Names the first few of `ranges`, those without a copy first. Returns `None` if there is none.
pub fn describe_ranges_at_risk(ranges: &[RangeAtRisk]) -> Option<String> {
    const MAX_NAMED_RANGES: usize = 3;
    let mut ranges: Vec<_> = ranges.iter().collect();
    ranges.sort_by_key(|range| range.shortage != Shortage::NoCopy);
    let mut messages: Vec<_> = ranges.iter().take(MAX_NAMED_RANGES).map(ToString::to_string).collect();
    if ranges.len() > MAX_NAMED_RANGES {
        messages.push(format!("{} more ranges are at risk", ranges.len() - MAX_NAMED_RANGES));
    }
    (!messages.is_empty()).then(|| messages.join("; "))
}

/// Returns the heights up to `last_height` that too few of `holdings` store, ascending, except those whose loss
/// `own_node` has accepted. `holdings` must be well formed.
///
/// `current_timestamp_us` is that of `extend_current_holdings`.
pub fn list_ranges_at_risk(
    committee: &Committee,
    mut holdings: BTreeMap<NodeIndex, Holdings>,
    own_node: Option<NodeIndex>,
    last_height: u64,
    current_timestamp_us: u64,
) -> Vec<RangeAtRisk> {
    let own = own_node.and_then(|node| holdings.get(&node));
    let accepted_losses = own.map(|own| own.accepted_losses.clone()).unwrap_or_default();
    let lacked_ranges = own.map(Holdings::list_lacked_ranges).unwrap_or_default();
    extend_current_holdings(&mut holdings, last_height, current_timestamp_us);
    let coverage =
        compute_coverage(committee, &holdings, Subject::from_own_node(own_node, &holdings), last_height);
    // Expired heights show a lack of keepers. Until there are any, the others have to.
    let has_expired = coverage.iter().any(|(_, coverage)| !coverage.can_majority_keep(committee));
    let mut ranges: Vec<RangeAtRisk> = Vec::new();
    for (heights, coverage) in coverage {
        let needs_keepers = !has_expired || !coverage.can_majority_keep(committee);
        let is_lacked = has_overlap(&lacked_ranges, &heights);
        let Some(shortage) = coverage.find_shortage(committee, is_lacked, needs_keepers) else { continue };
        for heights in subtract_ranges([heights], accepted_losses.clone()) {
            match ranges.last_mut() {
                Some(last) if last.shortage == shortage && last.heights.end() + 1 == *heights.start() => {
                    last.heights = *last.heights.start()..=*heights.end();
                }
                _ => ranges.push(RangeAtRisk { heights, shortage }),
            }
        }
    }
    ranges
}
