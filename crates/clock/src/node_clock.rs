//! How a node keeps the cluster's time.

use std::collections::BTreeMap;
use std::sync::Arc;

use attestlog_types::health::{HealthProblem, ProblemKind, describe_clock_offset};
use attestlog_types::{Committee, Genesis, NodeIndex};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::anchoring::Survey;
use crate::machine::compute_offset_us;
use crate::{MachineTime, OffsetRange, Samples, Tie, get_tolerance_us};

/// How often the host calls `run_step`.
pub const STEP_INTERVAL_US: u64 = 100_000;
/// The upper bound of `get_max_step_us` for any id window.
const MAX_STEP_US: u64 = 30_000_000;
/// The time slews to wall clocks that are at most this much further away than `get_max_step_us`.
const SLEW_MARGIN_US: i64 = 10_000_000;
/// The time runs at most 1% fast or slow. That is 20 times the frequency error that NTP corrects.
const SLEW_DIVISOR: u64 = 100;
const MIN_POLL_INTERVAL_US: u64 = 500_000;
/// Limits a node to about 30 requests a second in a cluster of any size.
const POLL_INTERVAL_PER_VERIFIER_US: u64 = 32_000;
/// The interval doubles from this after a start, whose first requests precede the connections, and after a step of
/// the wall clock, which the other verifiers may be about to follow.
const FIRST_POLL_INTERVAL_US: u64 = 20_000;
const SAMPLE_LIFETIME_POLLS: u64 = 4;
/// If wall clocks disagree at a cold start, the time to wait for more verifiers, which may have anchors.
const COLD_START_DELAY_US: u64 = 2_000_000;
/// A reading's error is at most its round trip. A slower one sets no anchor, unless `max_clock_skew` is twice as long.
const MAX_ANCHOR_ROUND_TRIP_US: i64 = 300_000;

/// Returns the largest forward step of the wall clocks that the cluster follows without an operator. If the step
/// is wrong, ids of the true time keep half of their window while the time slews back, and at least two
/// `max_clock_skew`, of which a leader can take one.
pub fn get_max_step_us(id_window_after_ms: u32, committee: &Committee) -> u64 {
    let (window_us, skew_us) =
        (u64::from(id_window_after_ms) * 1000, u64::from(committee.max_clock_skew_ms) * 1000);
    MAX_STEP_US.min(window_us / 2).min(window_us.saturating_sub(2 * skew_us))
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum ClockMessage {
    /// `sent_us` is on the sender's boot clock, and the reply repeats it.
    Request { sent_us: u64 },
    /// `time_us` is `None` if the sender has no anchor. `exceeds_budget` says that `wall_us` is further ahead of its
    /// anchor than it may step. `spent_step_budget_us` includes any step that `time_us` announces.
    Reply {
        sent_us: u64,
        time_us: Option<u64>,
        wall_us: u64,
        exceeds_budget: bool,
        spent_step_budget_us: u64,
    },
}

#[derive(Clone, Copy, Debug)]
struct Reading {
    sent_us: u64,
    time: Option<OffsetRange>,
    wall: OffsetRange,
    exceeds_budget: bool,
    spent_step_budget_us: u64,
}

/// What a host persists for the next start of the node.
#[derive(Clone, Copy, Debug, Default)]
pub struct DurableClockState {
    /// The host clears it when the machine reboots.
    pub anchor_us: Option<i64>,
    /// Outlasts a reboot too, or each start would permit another step of `get_max_step_us`.
    pub spent_step_budget_us: i64,
}

pub struct NodeClock {
    committee: Arc<Committee>,
    node: NodeIndex,
    offset_us: i64,
    /// Until it is set, `offset_us` is an estimate that follows the verifiers' clocks.
    is_anchored: bool,
    /// Without an anchor: a quorum's clocks gave `offset_us`, and it is not before the last block.
    has_valid_estimate: bool,
    /// The later time that an operator has accepted for this node.
    accepted_offset_us: Option<i64>,
    /// The later time that a quorum's wall clocks have stepped to, if it is within `step_budget_us`.
    stepped_offset_us: Option<i64>,
    /// Refills at the slew rate up to `max_step_us`, so that successive steps cannot add up to a larger one.
    step_budget_us: i64,
    /// `step_budget_us` without what this process has adopted from other verifiers, and so its upper bound.
    local_step_budget_us: i64,
    max_step_us: i64,
    id_window_after_ms: u32,
    /// The latest of each verifier.
    readings: BTreeMap<NodeIndex, Reading>,
    /// The final head's timestamp minus `max_clock_skew`. An honest verifier's time has reached it.
    min_time_us: u64,
    /// When this node first saw that a quorum had no anchor.
    cold_start_us: Option<u64>,
    /// When the poll interval was last reset to `FIRST_POLL_INTERVAL_US`.
    poll_reset_us: u64,
    last_step: MachineTime,
    next_poll_us: u64,
}

impl NodeClock {
    /// `state` is the last result of `get_durable_state` on this node.
    pub fn new(
        genesis: &Genesis,
        committee: Arc<Committee>,
        node: NodeIndex,
        state: DurableClockState,
        now: MachineTime,
    ) -> Self {
        let max_step_us = get_max_step_us(genesis.id_window_after_ms, &committee) as i64;
        let step_budget_us = max_step_us - state.spent_step_budget_us.clamp(0, max_step_us);
        Self {
            committee,
            node,
            offset_us: state.anchor_us.unwrap_or(now.get_wall_offset_us()),
            is_anchored: state.anchor_us.is_some(),
            has_valid_estimate: false,
            accepted_offset_us: None,
            stepped_offset_us: None,
            step_budget_us,
            local_step_budget_us: step_budget_us,
            max_step_us,
            id_window_after_ms: genesis.id_window_after_ms,
            readings: BTreeMap::new(),
            min_time_us: 0,
            cold_start_us: None,
            poll_reset_us: now.boot_us,
            last_step: now,
            next_poll_us: now.boot_us,
        }
    }

    /// `committee` must hold this node.
    pub fn set_committee(&mut self, committee: Arc<Committee>) {
        self.readings.retain(|verifier, _| committee.is_verifier(*verifier));
        self.max_step_us = get_max_step_us(self.id_window_after_ms, &committee) as i64;
        self.add_step_budget(0);
        self.committee = committee;
    }

    /// Returns the cluster's time minus the boot clock.
    pub fn get_offset_us(&self) -> i64 {
        self.offset_us
    }

    pub fn get_anchor_us(&self) -> Option<i64> {
        self.is_anchored.then_some(self.offset_us)
    }

    /// Returns `get_offset_us` if clients may take it for the cluster's time.
    pub fn find_cluster_offset_us(&self) -> Option<i64> {
        (self.is_anchored || self.has_valid_estimate).then_some(self.offset_us)
    }

    pub fn get_durable_state(&self) -> DurableClockState {
        let spent_step_budget_us = self.max_step_us - self.step_budget_us;
        DurableClockState { anchor_us: self.get_anchor_us(), spent_step_budget_us }
    }

    /// This node's replies then vouch for that time. The cluster steps forward once half of the stake does.
    pub fn set_accepted_offset(&mut self, offset_us: Option<i64>) {
        self.accepted_offset_us = offset_us;
    }

    /// Returns the reply for `from`.
    pub fn handle_message(
        &mut self,
        from: NodeIndex,
        message: ClockMessage,
        now: MachineTime,
    ) -> Option<ClockMessage> {
        match message {
            ClockMessage::Request { sent_us } => Some(self.create_reply(sent_us, now)),
            ClockMessage::Reply { sent_us, time_us, wall_us, exceeds_budget, spent_step_budget_us } => {
                let is_latest = self.readings.get(&from).is_none_or(|reading| reading.sent_us <= sent_us);
                if self.committee.is_verifier(from) && sent_us <= now.boot_us && is_latest {
                    let create_range = |time_us| OffsetRange::from_reply(time_us, sent_us, now.boot_us);
                    let (time, wall) = (time_us.map(create_range), create_range(wall_us));
                    self.readings
                        .insert(from, Reading { sent_us, time, wall, exceeds_budget, spent_step_budget_us });
                }
                None
            }
        }
    }

    /// Adjusts the time, and returns a request for every other verifier when one is due.
    pub fn run_step(&mut self, now: MachineTime, final_timestamp_us: u64) -> Option<ClockMessage> {
        self.min_time_us =
            final_timestamp_us.saturating_sub(u64::from(self.committee.max_clock_skew_ms) * 1000);
        let (poll_interval_us, own_reply) =
            (self.get_poll_interval_us(), self.create_reply(now.boot_us, now));
        self.handle_message(self.node, own_reply, now);
        self.readings
            .retain(|_, reading| now.boot_us <= reading.sent_us + SAMPLE_LIFETIME_POLLS * poll_interval_us);
        if self.is_anchored && self.is_anchor_disproved(now) {
            // The verifiers' readings are requested again, because they may be outdated too.
            (self.is_anchored, self.stepped_offset_us) = (false, None);
            (self.poll_reset_us, self.next_poll_us) = (now.boot_us, now.boot_us);
        }
        if self.is_anchored {
            self.adjust_offset(now);
        } else {
            self.seek_anchor(now);
            if self.is_anchored {
                self.adopt_step_budget();
            }
        }
        let wall_step_us = now.get_wall_offset_us() - self.last_step.get_wall_offset_us();
        if wall_step_us > self.get_max_clock_skew_us() {
            (self.poll_reset_us, self.next_poll_us) = (now.boot_us, now.boot_us);
        }
        self.last_step = now;
        (now.boot_us >= self.next_poll_us).then(|| {
            let elapsed_us = now.boot_us.saturating_sub(self.poll_reset_us);
            // Such a sequencer cuts no block, so it must hear soon that the verifiers have returned.
            let is_waiting =
                self.committee.is_sequencer(self.node) && self.find_cluster_offset_us().is_none();
            let max_interval_us = if is_waiting { STEP_INTERVAL_US } else { poll_interval_us };
            self.next_poll_us = now.boot_us + elapsed_us.clamp(FIRST_POLL_INTERVAL_US, max_interval_us);
            ClockMessage::Request { sent_us: now.boot_us }
        })
    }

    /// Returns by verifier the round trip of its latest reading.
    pub fn list_round_trips_us(&self) -> BTreeMap<NodeIndex, u64> {
        self.readings
            .iter()
            .map(|(verifier, it)| (*verifier, it.wall.get_width_us().unsigned_abs()))
            .collect()
    }

    pub fn find_problem(&self, now: MachineTime) -> Option<HealthProblem> {
        let (committee, name) = (&self.committee, &self.committee.get_node(self.node).name);
        let wall_offset_us = now.get_wall_offset_us();
        let time_us = now.boot_us.saturating_add_signed(self.offset_us);
        if !self.is_anchored && time_us < self.min_time_us {
            let final_timestamp_us = self.min_time_us + 1000 * u64::from(committee.max_clock_skew_ms);
            let difference = describe_clock_offset(i128::from(now.wall_us) - i128::from(final_timestamp_us));
            let message =
                format!("the clock of {name} is {difference} the last block, and no block can be earlier");
            return Some(HealthProblem::new(ProblemKind::ClockSkew, message));
        }
        let mut problem = find_wall_clock_problem(committee, name, wall_offset_us - self.offset_us)?;
        let lead_us = self.estimate_wall_offset_us(now) - self.offset_us;
        if lead_us > self.get_max_clock_skew_us() && self.is_anchored && self.stepped_offset_us.is_none() {
            problem.message +=
                ", as are most verifiers' clocks: if they are right, run `attestlog accept-clock`";
        }
        Some(problem)
    }

    /// A node reports a later time before it uses it, so that all nodes step together with the median.
    fn create_reply(&self, sent_us: u64, now: MachineTime) -> ClockMessage {
        let later_offset_us = self.accepted_offset_us.max(self.stepped_offset_us);
        let offset_us = self.get_anchor_us().map(|it| it.max(later_offset_us.unwrap_or(it)));
        let time_us = offset_us.map(|offset_us| now.boot_us.saturating_add_signed(offset_us));
        let exceeds_budget = self.is_anchored && now.get_wall_offset_us() > self.get_max_offset_us();
        let wall_us = now.wall_us;
        let announced_step_us =
            self.stepped_offset_us.map_or(0, |offset_us| offset_us - self.offset_us).max(0);
        let spent_step_budget_us = (self.max_step_us - self.step_budget_us + announced_step_us) as u64;
        ClockMessage::Reply { sent_us, time_us, wall_us, exceeds_budget, spent_step_budget_us }
    }

    /// Whether the anchor and the median that it would step to are both before the last block, as after a cold start of
    /// a node that lagged. Raised to that block's time, it would be late by the age of the block, and could spread.
    fn is_anchor_disproved(&self, now: MachineTime) -> bool {
        let median_us = self.find_median_time().map(|median| median.clamp_offset(self.offset_us));
        let latest_us = self.offset_us.max(median_us.unwrap_or(self.offset_us));
        latest_us.saturating_add(self.get_max_clock_skew_us()) < self.get_min_offset_us(now)
    }

    fn get_min_offset_us(&self, now: MachineTime) -> i64 {
        compute_offset_us(self.min_time_us, now.boot_us)
    }

    /// A paused machine falls behind, so the later half is the right one.
    fn find_median_time(&self) -> Option<OffsetRange> {
        self.collect_samples(|reading| reading.time).find_median(&self.committee, Tie::Later)
    }

    /// Steps only to the other nodes' time, and slews only to the wall clocks. Slewing to the nodes' time as
    /// well would be a feedback loop, in which liars could accumulate a bias.
    fn adjust_offset(&mut self, now: MachineTime) {
        if let Some(median) = self.find_median_time()
            && median.get_distance_us(self.offset_us) > get_tolerance_us(&self.committee)
        {
            let step_us = median.clamp_offset(self.offset_us) - self.offset_us;
            self.offset_us += step_us;
            // The wall clocks may have changed again since others spent their budgets. No budget covers a larger step.
            if step_us <= self.max_step_us + self.get_max_clock_skew_us() {
                self.add_step_budget(-step_us.max(0));
            }
        }
        self.offset_us = self.find_earlier_voting_offset_us(now).unwrap_or(self.offset_us);
        // After a pause of the process, the readings that would outvote its own wall clock have expired.
        let elapsed_us = now.boot_us.saturating_sub(self.last_step.boot_us).min(10 * STEP_INTERVAL_US);
        let max_change_us = (elapsed_us / SLEW_DIVISOR) as i64;
        let difference_us = self.estimate_wall_offset_us(now) - self.offset_us;
        if difference_us.abs() <= self.max_step_us + SLEW_MARGIN_US {
            self.offset_us += difference_us.clamp(-max_change_us, max_change_us);
        }
        self.offset_us = self.offset_us.max(self.get_min_offset_us(now));
        self.add_step_budget(max_change_us);
        self.correct_adopted_step_budget();
        self.stepped_offset_us = self.find_stepped_offset_us();
    }

    fn add_step_budget(&mut self, change_us: i64) {
        for budget_us in [&mut self.step_budget_us, &mut self.local_step_budget_us] {
            *budget_us = (*budget_us + change_us).clamp(0, self.max_step_us);
        }
    }

    /// Between two anchors the median moves nobody. Verifiers without an anchor then vote with the earlier one, and would
    /// wait for each block of a sequencer that keeps the later one. Returns their time unless it is before this machine's
    /// wall clock, because slow clocks must make the log wait and not date its blocks early.
    fn find_earlier_voting_offset_us(&self, now: MachineTime) -> Option<i64> {
        if self.committee.is_verifier(self.node) {
            return None;
        }
        let survey = self.create_survey(&self.committee, i64::MAX, self.offset_us);
        let skew_us = self.get_max_clock_skew_us();
        let min_offset_us = self.get_min_offset_us(now).max(now.get_wall_offset_us() - skew_us);
        survey.estimate_offset_us().filter(|offset_us| {
            self.committee.is_blocking(survey.anchors.sum_stake())
                && (min_offset_us..self.offset_us - skew_us).contains(offset_us)
        })
    }

    fn get_max_offset_us(&self) -> i64 {
        self.offset_us + self.step_budget_us + get_tolerance_us(&self.committee)
    }

    /// Returns the latest time that a quorum's wall clocks have reached, if it is too far after `offset_us` to wait
    /// for slewing. Clocks beyond the budget do not count, so that liars cannot turn a large step into a small one.
    /// Nor do those beyond their own verifier's budget, because this node may have missed an earlier step.
    /// A verifier that has rebooted with a clock before `offset_us` supports neither time, and counts for that quorum
    /// if a blocking set has reached the later one. Otherwise two anchors could keep the median split for good.
    fn find_stepped_offset_us(&self) -> Option<i64> {
        let walls = self.collect_samples(|it| {
            Some(it.wall).filter(|wall| !it.exceeds_budget && wall.get_min_us() <= self.get_max_offset_us())
        });
        let min_offset_us = self.offset_us - get_tolerance_us(&self.committee);
        let slow_stake = (self.collect_samples(|it| it.time.is_none().then_some(it.wall)))
            .sum_matching_stake(|wall| wall.clamp_offset(self.offset_us) < min_offset_us);
        let is_sufficient =
            |stake| self.committee.is_blocking(stake) && self.committee.is_quorum(stake + slow_stake);
        let reached_us = walls.find_latest_reached(is_sufficient)?.get_min_us();
        (reached_us > self.offset_us + self.get_max_clock_skew_us()).then_some(reached_us)
    }

    fn create_survey<'a>(
        &self,
        committee: &'a Committee,
        max_round_trip_us: i64,
        wall_offset_us: i64,
    ) -> Survey<'a> {
        let is_precise = |range: &OffsetRange| range.get_width_us() <= max_round_trip_us;
        Survey {
            committee,
            anchors: self.collect_samples(|reading| reading.time.filter(is_precise)),
            clocks: self.collect_samples(|it| it.time.or(Some(it.wall)).filter(is_precise)),
            wall_offset_us,
        }
    }

    fn seek_anchor(&mut self, now: MachineTime) {
        let committee = self.committee.clone();
        let create_survey =
            |max_round_trip_us| self.create_survey(&committee, max_round_trip_us, now.get_wall_offset_us());
        let survey = create_survey(MAX_ANCHOR_ROUND_TRIP_US.max(self.get_max_clock_skew_us() / 2));
        let min_offset_us = self.get_min_offset_us(now);
        if let Some(anchor_us) = survey.find_agreed_anchor_us().filter(|it| *it >= min_offset_us) {
            (self.offset_us, self.is_anchored) = (anchor_us, true);
            return;
        }
        let full_survey = create_survey(i64::MAX);
        let estimate_us = full_survey.find_agreed_anchor_us().or_else(|| full_survey.estimate_offset_us());
        self.offset_us = estimate_us.unwrap_or(survey.wall_offset_us);
        if survey.is_cold_start() {
            self.cold_start_us.get_or_insert(now.boot_us);
        }
        let can_start_cold = self.cold_start_us.is_some_and(|it| now.boot_us >= it + COLD_START_DELAY_US);
        self.has_valid_estimate = estimate_us.is_some_and(|offset_us| offset_us >= min_offset_us);
        self.is_anchored = self.has_valid_estimate
            && (survey.has_agreeing_quorum(self.offset_us)
                || (can_start_cold && survey.is_median(self.offset_us)));
    }

    /// A new anchor can include steps that this node has missed. It takes the lowest spent budget with which the anchor
    /// would still have been adopted, which is at least that of one honest anchor. A liar can raise it only if the
    /// honest anchors that have answered are no blocking set. A cold start follows no anchor, and costs nothing.
    fn adopt_step_budget(&mut self) {
        let committee = &self.committee;
        let unanchored_stake = self.collect_samples(|it| it.time.is_none().then_some(it.wall)).sum_stake();
        let is_sufficient =
            |stake| committee.is_blocking(stake) || committee.is_quorum(stake + unanchored_stake);
        if let Some(budget_us) = self.find_stated_step_budget_us(is_sufficient) {
            self.step_budget_us = self.step_budget_us.min(budget_us);
        }
    }

    /// Takes back what a liar has added to the adopted value, once the anchors of a blocking set state a lower one.
    fn correct_adopted_step_budget(&mut self) {
        if self.step_budget_us < self.local_step_budget_us
            && let Some(budget_us) =
                self.find_stated_step_budget_us(|stake| self.committee.is_blocking(stake))
        {
            self.step_budget_us = budget_us.clamp(self.step_budget_us, self.local_step_budget_us);
        }
    }

    /// Returns the largest budget that anchors have left which agree with this node's, and whose stake satisfies
    /// `is_sufficient`.
    fn find_stated_step_budget_us(&self, is_sufficient: impl Fn(u64) -> bool) -> Option<i64> {
        let tolerance_us = get_tolerance_us(&self.committee);
        let agrees = |range: &OffsetRange| range.get_distance_us(self.offset_us) <= tolerance_us;
        let is_supported = |max_spent_us: &u64| {
            let anchors = self.collect_samples(|it| {
                it.time.filter(agrees).filter(|_| it.spent_step_budget_us <= *max_spent_us)
            });
            is_sufficient(anchors.sum_stake())
        };
        let candidates_us = self.readings.values().map(|reading| reading.spent_step_budget_us).chain([0]);
        let spent_us = candidates_us.filter(is_supported).min()?;
        Some(self.max_step_us - spent_us.min(self.max_step_us as u64) as i64)
    }

    /// Returns the offset of this machine's wall clock, moved to the median of the verifiers' wall clocks.
    fn estimate_wall_offset_us(&self, now: MachineTime) -> i64 {
        let median =
            self.collect_samples(|reading| Some(reading.wall)).find_median(&self.committee, Tie::Earlier);
        median.map_or(now.get_wall_offset_us(), |median| median.clamp_offset(now.get_wall_offset_us()))
    }

    fn collect_samples(&self, get_range: impl Fn(&Reading) -> Option<OffsetRange>) -> Samples {
        (self.readings.iter())
            .filter_map(|(verifier, reading)| {
                Some((get_range(reading)?, self.committee.get_stake(*verifier)))
            })
            .collect()
    }

    fn get_max_clock_skew_us(&self) -> i64 {
        i64::from(self.committee.max_clock_skew_ms) * 1000
    }

    fn get_poll_interval_us(&self) -> u64 {
        MIN_POLL_INTERVAL_US.max(POLL_INTERVAL_PER_VERIFIER_US * self.committee.get_verifiers().len() as u64)
    }
}

/// `offset_us` is the wall clock of the process `name` minus the cluster's time.
pub fn find_wall_clock_problem(committee: &Committee, name: &str, offset_us: i64) -> Option<HealthProblem> {
    (offset_us.unsigned_abs() > 1_000 * u64::from(committee.max_clock_skew_ms)).then(|| {
        let difference = describe_clock_offset(offset_us.into());
        HealthProblem::new(
            ProblemKind::ClockSkew,
            format!("the clock of {name} is {difference} the cluster's time"),
        )
    })
}
