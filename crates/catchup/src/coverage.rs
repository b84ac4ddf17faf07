//! Adds up the nodes' holdings, and finds the heights that too few of them store.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;

use attestlog_types::holdings::{Holdings, subtract_ranges};
use attestlog_types::{Committee, NodeIndex, Role};

/// Heights that the verifiers prune need this many logs, or one archive, which a wipe does not touch.
const MIN_PRUNED_COPY_COUNT: u64 = 2;

/// What the stated holdings add up to for each height of a range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Coverage {
    holding_stake: u64,
    expired_stake: u64,
    accepting_stake: u64,
    /// Nodes of any role.
    pub holder_count: u64,
    archive_count: u64,
    /// The nodes that are meant to store the heights even after the verifiers have pruned them.
    keeper_count: u64,
    /// The holders that `list_kept_ranges` expects to keep the heights.
    lasting_count: u64,
}

type SelectCounter = fn(&mut Coverage) -> &mut u64;

fn is_majority(committee: &Committee, stake: u64) -> bool {
    stake > committee.get_total_stake() / 2
}

impl Coverage {
    /// Whether most of the stake holds the heights, or has accepted their loss.
    pub fn is_settled(&self, committee: &Committee) -> bool {
        is_majority(committee, self.holding_stake) || is_majority(committee, self.accepting_stake)
    }

    /// Expired stake is never added to holding stake: a minority without retention could then be wiped to
    /// its last copy.
    pub fn is_pruned(&self, committee: &Committee) -> bool {
        is_majority(committee, self.expired_stake)
    }

    pub fn has_enough_pruned_copies(&self) -> bool {
        self.archive_count > 0 || self.holder_count >= MIN_PRUNED_COPY_COUNT
    }

    /// Whether the heights need no copy outside the committee. With `is_permanent`, one that is about to be pruned
    /// does not replace such a copy.
    pub fn is_self_sufficient(&self, committee: &Committee, is_permanent: bool) -> bool {
        let is_held = self.holder_count > 0 && !(is_permanent && self.is_pruned(committee));
        self.archive_count > 0
            || is_majority(committee, self.accepting_stake)
            || self.lasting_count >= self.keeper_count.clamp(1, MIN_PRUNED_COPY_COUNT)
            || (self.keeper_count == 0 && is_held)
    }

    fn find_shortage(&self, committee: &Committee) -> Option<Shortage> {
        let total_stake = committee.get_total_stake();
        let can_majority_keep = is_majority(committee, total_stake - self.expired_stake);
        let is_safe = self.is_settled(committee)
            || (!can_majority_keep && (self.keeper_count == 0 || self.has_enough_pruned_copies()));
        match self.holder_count + self.archive_count {
            _ if is_safe => None,
            0 => Some(Shortage::NoCopy),
            _ if can_majority_keep => {
                Some(Shortage::Minority { holding_stake: self.holding_stake, total_stake })
            }
            _ => Some(Shortage::SingleCopy),
        }
    }
}

/// Whether the node never discards a block: it has no retention, or archives what it prunes.
pub(crate) fn is_permanent_keeper(stated: &Holdings) -> bool {
    !stated.has_retention || !stated.archived_ranges.is_empty()
}

/// Returns the held heights that a node with `role` is meant to store after the verifiers have pruned them.
pub(crate) fn list_kept_ranges(role: Option<Role>, stated: &Holdings) -> Vec<RangeInclusive<u64>> {
    match role {
        _ if is_permanent_keeper(stated) => stated.held_ranges.clone(),
        Some(Role::Observer) => subtract_ranges(stated.held_ranges.clone(), [1..=stated.expired_height]),
        _ => Vec::new(),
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
/// The keepers are the observers, which count until they state otherwise, and `own_node` if it has no
/// retention. Other nodes do not count, so that a lying verifier cannot report a shortage. `holdings` must be
/// well formed.
pub(crate) fn compute_coverage(
    committee: &Committee,
    holdings: &BTreeMap<NodeIndex, Holdings>,
    own_node: Option<NodeIndex>,
    last_height: u64,
) -> Vec<(RangeInclusive<u64>, Coverage)> {
    let mut changes: BTreeMap<u64, Vec<(SelectCounter, i128)>> = BTreeMap::from([(1, Vec::new())]);
    let mut add_ranges = |ranges: &[RangeInclusive<u64>], select: SelectCounter, amount: u64| {
        for range in ranges.iter().filter(|range| !range.is_empty()) {
            changes.entry(*range.start().max(&1)).or_default().push((select, amount.into()));
            changes.entry(range.end() + 1).or_default().push((select, -i128::from(amount)));
        }
    };
    for (&node, stated) in holdings {
        let stake = committee.get_stake(node);
        add_ranges(&stated.held_ranges, |sum| &mut sum.holding_stake, stake);
        add_ranges(&stated.held_ranges, |sum| &mut sum.holder_count, 1);
        add_ranges(&list_kept_ranges(committee.find_role(node), stated), |sum| &mut sum.lasting_count, 1);
        add_ranges(&stated.archived_ranges, |sum| &mut sum.archive_count, 1);
        add_ranges(&stated.accepted_losses, |sum| &mut sum.accepting_stake, stake);
        add_ranges(&[1..=stated.expired_height], |sum| &mut sum.expired_stake, stake);
    }
    for node in committee.get_nodes() {
        let stated = holdings.get(&node);
        if committee.get_node(node).role == Role::Observer
            || (own_node == Some(node) && stated.is_some_and(|stated| !stated.has_retention))
        {
            let first_height = stated.map_or(0, |stated| stated.expired_height) + 1;
            add_ranges(&[first_height..=last_height], |sum| &mut sum.keeper_count, 1);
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
    /// The verifiers prune the heights, and one log holds them.
    SingleCopy,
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
                "the verifiers prune heights {first} to {last}, and only one reachable node holds them; they need \
                 a second observer or an archive"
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
    extend_current_holdings(&mut holdings, last_height, current_timestamp_us);
    let mut ranges: Vec<RangeAtRisk> = Vec::new();
    for (heights, coverage) in compute_coverage(committee, &holdings, own_node, last_height) {
        let Some(shortage) = coverage.find_shortage(committee) else { continue };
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
