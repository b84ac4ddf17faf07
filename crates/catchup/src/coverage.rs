//! The rule for the history: each block that a node lacks is held by more than half of the stake, or is in the node's
//! own archives, or its loss was accepted.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;

use attestlog_storage::ArchivedHeights;
use attestlog_types::holdings::{Holdings, subtract_ranges};
use attestlog_types::{Committee, NodeIndex};

/// The node or tool that applies the rule.
#[derive(Default)]
pub struct Assessor {
    /// Its own statement, which is also among the others. A tool has none, and lacks what no node holds.
    pub node: Option<NodeIndex>,
    pub archived: ArchivedHeights,
    /// Its operator has chosen to discard expired blocks.
    pub is_discarding: bool,
    /// Some peers have not had the time to answer.
    pub is_first_round: bool,
}

impl Assessor {
    /// Returns a tool that takes the archives of all nodes for its own.
    pub fn from_tool(holdings: &BTreeMap<NodeIndex, Holdings>) -> Self {
        let stored = subtract_ranges(holdings.values().flat_map(|stated| stated.archived_ranges.clone()), []);
        let is_complete = holdings.values().all(|stated| !stated.has_unlisted_archive);
        let has_archives = !stored.is_empty() || !is_complete;
        Self {
            archived: ArchivedHeights { has_archives, stored, is_complete, ..Default::default() },
            ..Self::default()
        }
    }
}

/// What the statements add up to for each height of a range. The counts of the assessor are 0 or 1.
#[derive(Clone, Copy, Default)]
struct Coverage {
    holding_stake: u64,
    accepting_stake: u64,
    /// The verifiers that accept the loss, or whose logs begin higher on purpose.
    pruning_stake: u64,
    holding_or_pruning_stake: u64,
    /// The verifiers that hold the heights, and have not read them back from their archives.
    objecting_stake: u64,
    /// The logs of any role.
    copy_count: u64,
    own_held_count: u64,
    own_unreadable_count: u64,
    own_accepted_count: u64,
    own_listed_count: u64,
    own_read_back_count: u64,
}

type SelectCounter = fn(&mut Coverage) -> &mut u64;

/// Heights for which the rule has one result.
pub(crate) struct AssessedRange {
    pub heights: RangeInclusive<u64>,
    pub shortage: Option<Shortage>,
    pub is_lacked: bool,
    /// A reachable node's log holds the heights.
    pub has_copy: bool,
    /// By the operators of more than half of the stake.
    pub is_accepted: bool,
    pub is_archived: bool,
    /// A third of the stake holds the heights and has not read them back, and neither has the assessor. A listing does
    /// not show that an object is intact, so the assessor needs a copy. No statement can make a listing count for more.
    pub is_disputed: bool,
}

/// Whether a quorum has answered, and the other peers had the time to object.
pub(crate) fn has_enough_statements(
    committee: &Committee,
    holdings: &BTreeMap<NodeIndex, Holdings>,
    assessor: &Assessor,
) -> bool {
    let stake = holdings.keys().map(|node| committee.get_stake(*node)).sum();
    assessor.node.is_none() || (!assessor.is_first_round && committee.is_quorum(stake))
}

/// Splits the heights from 1 to `last_height` into ranges of equal coverage.
fn compute_coverage(
    committee: &Committee,
    holdings: &BTreeMap<NodeIndex, Holdings>,
    assessor: &Assessor,
    last_height: u64,
) -> Vec<(RangeInclusive<u64>, Coverage)> {
    let mut changes: BTreeMap<u64, Vec<(SelectCounter, i128)>> = BTreeMap::from([(1, Vec::new())]);
    let mut add_ranges = |ranges: &[RangeInclusive<u64>], select: SelectCounter, amount: u64| {
        for range in ranges {
            changes.entry(*range.start().max(&1)).or_default().push((select, amount.into()));
            changes.entry(range.end() + 1).or_default().push((select, -i128::from(amount)));
        }
    };
    for (&node, stated) in holdings {
        let stake = committee.get_stake(node);
        let older = stated.find_start_height().map(|height| 1..=height - 1);
        let pruned = subtract_ranges(stated.accepted_losses.iter().cloned().chain(older), []);
        add_ranges(&stated.held_ranges, |sum| &mut sum.holding_stake, stake);
        add_ranges(&stated.held_ranges, |sum| &mut sum.copy_count, 1);
        add_ranges(&stated.accepted_losses, |sum| &mut sum.accepting_stake, stake);
        add_ranges(&pruned, |sum| &mut sum.pruning_stake, stake);
        add_ranges(
            &subtract_ranges([&pruned[..], &stated.held_ranges].concat(), []),
            |sum| &mut sum.holding_or_pruning_stake,
            stake,
        );
        add_ranges(&stated.unarchived_ranges, |sum| &mut sum.objecting_stake, stake);
        if assessor.node == Some(node) {
            add_ranges(&stated.held_ranges, |sum| &mut sum.own_held_count, 1);
            add_ranges(&stated.unreadable_ranges, |sum| &mut sum.own_unreadable_count, 1);
            add_ranges(&stated.accepted_losses, |sum| &mut sum.own_accepted_count, 1);
        }
    }
    add_ranges(&assessor.archived.stored, |sum| &mut sum.own_listed_count, 1);
    add_ranges(&assessor.archived.prunable, |sum| &mut sum.own_read_back_count, 1);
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

/// Applies the rule to the heights from 1 to `last_height`. `holdings` must be well formed.
pub(crate) fn assess_ranges(
    committee: &Committee,
    holdings: &BTreeMap<NodeIndex, Holdings>,
    assessor: &Assessor,
    last_height: u64,
) -> Vec<AssessedRange> {
    let (total_stake, archived) = (committee.get_total_stake(), &assessor.archived);
    let is_majority = |stake: u64| stake > total_stake / 2;
    let has_enough_statements = has_enough_statements(committee, holdings, assessor);
    let assess_range = |(heights, sum): (RangeInclusive<u64>, Coverage)| {
        let (has_copy, is_accepted) = (sum.copy_count > 0, is_majority(sum.accepting_stake));
        let is_lacked = if assessor.node.is_some() { sum.own_held_count == 0 } else { !has_copy };
        let (is_listed, is_read_back) = (sum.own_listed_count > 0, sum.own_read_back_count > 0);
        let is_disputed =
            archived.has_archives && !is_read_back && committee.is_blocking(sum.objecting_stake);
        let is_archived = match archived.is_complete {
            true => is_listed && (is_read_back || (has_enough_statements && !is_disputed)),
            false => is_read_back,
        };
        // During an outage every holder objects, also to the blocks that the others have just pruned.
        let is_settled = !is_disputed || is_majority(sum.holding_or_pruning_stake);
        let may_be_archived = archived.has_archives
            && if archived.is_complete { is_listed && !is_disputed } else { is_settled };
        let too_few_copies = match has_copy {
            true => Shortage::Minority { holding_stake: sum.holding_stake, total_stake },
            false => Shortage::NoCopy,
        };
        let shortage = if is_archived || sum.own_accepted_count > 0 {
            None
        } else if !is_lacked {
            // The heights that no majority is meant to hold are the concern of the nodes that lack them.
            let is_expected = is_majority(total_stake - sum.pruning_stake);
            (is_expected && !is_majority(sum.holding_stake)).then_some(too_few_copies)
        } else if is_accepted {
            // The operator of a node that discards nothing has not given up a block that still exists.
            let may_exist = has_copy || sum.own_unreadable_count > 0 || assessor.is_first_round;
            (may_exist && !assessor.is_discarding).then_some(if has_copy {
                Shortage::OwnCopy
            } else {
                Shortage::NoCopy
            })
        } else if is_majority(sum.holding_stake) {
            None
        } else if may_be_archived {
            Some(Shortage::UnconfirmedArchive)
        } else {
            Some(too_few_copies)
        };
        AssessedRange { heights, shortage, is_lacked, has_copy, is_accepted, is_archived, is_disputed }
    };
    compute_coverage(committee, holdings, assessor, last_height).into_iter().map(assess_range).collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortage {
    /// The assessor lacks the heights. Most verifiers discard them, and some node still holds them.
    OwnCopy,
    /// The assessor's archives may hold the heights, but one is unreachable, or too few verifiers have answered.
    UnconfirmedArchive,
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
            Shortage::OwnCopy => write!(
                formatter,
                "this node lacks heights {first} to {last}, which most verifiers discard; empty no disk until the \
                 backfill ends"
            ),
            Shortage::UnconfirmedArchive => write!(
                formatter,
                "heights {first} to {last} may be archived, but an archive or a third of the stake does not answer; \
                 empty no disk until it does"
            ),
            Shortage::Minority { holding_stake, total_stake } => write!(
                formatter,
                "heights {first} to {last} are held by reachable verifiers with stake {holding_stake} of \
                 {total_stake}, and need more than half; empty no disk until the backfill ends"
            ),
            Shortage::NoCopy => write!(
                formatter,
                "no reachable node holds heights {first} to {last}; start or restore a node that does, add an archive \
                 that does to `archives`, or run `attestlog accept-loss --heights {first}-{last}`"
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

/// Returns the heights up to `last_height` that break the rule, ascending. `holdings` must be well formed.
///
/// Statements are not simultaneous. So a node whose final block is from `current_timestamp_us` or later counts as holding
/// the blocks that followed it.
pub fn list_ranges_at_risk(
    committee: &Committee,
    mut holdings: BTreeMap<NodeIndex, Holdings>,
    assessor: &Assessor,
    last_height: u64,
    current_timestamp_us: u64,
) -> Vec<RangeAtRisk> {
    for stated in holdings.values_mut().filter(|stated| stated.final_timestamp_us >= current_timestamp_us) {
        if let Some(range) = stated.held_ranges.last_mut().filter(|it| *it.end() == stated.durable_height) {
            *range = *range.start()..=last_height.max(*range.end());
        }
    }
    let mut ranges: Vec<RangeAtRisk> = Vec::new();
    for AssessedRange { heights, shortage, .. } in assess_ranges(committee, &holdings, assessor, last_height)
    {
        match (shortage, ranges.last_mut()) {
            (None, _) => {}
            (Some(shortage), Some(last))
                if last.shortage == shortage && last.heights.end() + 1 == *heights.start() =>
            {
                last.heights = *last.heights.start()..=*heights.end();
            }
            (Some(shortage), _) => ranges.push(RangeAtRisk { heights, shortage }),
        }
    }
    ranges
}
