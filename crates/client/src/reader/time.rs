//! Follows the cluster's time: the stake-weighted median of a quorum of verifiers.

use std::sync::{Arc, Weak};
use std::time::Duration;

use attestlog_clock::{MachineTime, OffsetRange, Samples, Tie, get_tolerance_us};
use attestlog_types::epoch::SignedClaim;
use attestlog_types::wire::{Answer, Query};
use attestlog_types::{Committee, Operation};
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep, timeout};

use super::{NodeTransport, Reader};

type Shared = super::Shared<NodeTransport>;

/// Also the largest error of an estimate, since a reply may have been made at any time during its round.
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);
/// The cluster's time slews by at most 50 ms in this interval.
const ROUND_INTERVAL: Duration = Duration::from_secs(5);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How long the cluster may take to follow a step of all wall clocks.
const STEP_TIMEOUT: Duration = Duration::from_secs(2);
const STEP_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Reader {
    /// Makes [`get_time_us`](Self::get_time_us) follow the cluster while this reader or a clone exists. The first
    /// call waits up to 1 s for the verifiers.
    pub async fn synchronize_clock(&self) {
        let start_following = async || {
            let measurement_time = self.shared.measure_time().await;
            tokio::spawn(follow_time(Arc::downgrade(&self.shared), measurement_time));
        };
        self.get_transport().time_follower.start.get_or_init(start_following).await;
    }

    /// Like [`get_time_us`](Self::get_time_us), but `None` until a quorum has answered.
    pub fn find_time_us(&self) -> Option<u64> {
        self.shared.clock.is_known().then(|| self.get_time_us())
    }

    /// Like [`find_time_us`](Self::find_time_us), but first asks the verifiers for up to 1 s if the time is unknown.
    pub async fn read_time_us(&self) -> Option<u64> {
        if !self.shared.clock.is_known() {
            self.shared.measure_time().await;
        }
        self.find_time_us()
    }

    /// Waits while `operations` have an id of the future, if this machine's wall clock has just stepped. If all clocks
    /// have stepped, the cluster's time is about to reach that id.
    pub(crate) async fn wait_for_time_step(&self, operations: &[Operation]) {
        let Some(newest_id) = operations.iter().map(|operation| operation.id).max() else { return };
        let genesis = self.get_genesis();
        let margin_us = u64::from(genesis.id_window_before_ms) * 1000 / 2;
        let min_time_us = genesis.get_id_window_us(&newest_id).start() + margin_us;
        while self.get_time_us() < min_time_us && self.shared.has_wall_clock_stepped() {
            sleep(STEP_POLL_INTERVAL).await;
        }
    }
}

#[derive(Default)]
pub(super) struct TimeFollower {
    /// Set once a task keeps the reader's clock current.
    start: tokio::sync::OnceCell<()>,
    wall_clock_step: parking_lot::Mutex<WallClockStep>,
}

/// The latest step of this machine's wall clock.
struct WallClockStep {
    wall_offset_us: i64,
    time: Option<Instant>,
}

impl Default for WallClockStep {
    fn default() -> Self {
        Self { wall_offset_us: MachineTime::read().get_wall_offset_us(), time: None }
    }
}

async fn follow_time(shared: Weak<Shared>, mut measurement_time: Option<Instant>) {
    loop {
        sleep(CHECK_INTERVAL).await;
        let Some(shared) = shared.upgrade() else { return };
        if shared.has_wall_clock_stepped() || measurement_time.is_none_or(|time| shared.is_outdated(time)) {
            measurement_time = shared.measure_time().await;
        }
    }
}

impl Shared {
    /// Whether a step was detected within `STEP_TIMEOUT`. It can also mean that this machine was paused.
    fn has_wall_clock_stepped(&self) -> bool {
        let tolerance_us = get_tolerance_us(&self.verifier.get_committee());
        let (mut step, wall_offset_us) =
            (self.transport.time_follower.wall_clock_step.lock(), MachineTime::read().get_wall_offset_us());
        if (wall_offset_us - step.wall_offset_us).abs() > tolerance_us {
            *step = WallClockStep { wall_offset_us, time: Some(Instant::now()) };
        }
        step.time.is_some_and(|time| time.elapsed() < STEP_TIMEOUT)
    }

    /// A block from the future means that the cluster's time has stepped or that this machine was paused.
    fn is_outdated(&self, measurement_time: Instant) -> bool {
        let committee = self.verifier.get_committee();
        let max_timestamp_us = self.clock.get_time_us() + 2_000 * u64::from(committee.max_clock_skew_ms);
        measurement_time.elapsed() >= ROUND_INTERVAL
            || self.verifier.get_head().is_some_and(|it| it.header.timestamp_us > max_timestamp_us)
    }

    /// Keeps the previous estimate, and returns `None`, if no quorum answers.
    async fn measure_time(&self) -> Option<Instant> {
        let committee = self.verifier.get_epochs().select_committee(SignedClaim::Undated).ok()?.clone();
        let samples = timeout(ROUND_TIMEOUT, self.collect_time_samples(&committee)).await.ok()??;
        let median = samples.find_median(&committee, Tie::Later)?;
        let wall_offset_us = MachineTime::read().get_wall_offset_us();
        self.clock.set_offset(median.clamp_offset(wall_offset_us));
        Some(Instant::now())
    }

    async fn collect_time_samples(&self, committee: &Committee) -> Option<Samples> {
        let sent_us = MachineTime::read_boot_us();
        let query_verifier = |verifier| async move {
            (verifier, self.transport.connections.send_query(verifier, 0, Query::Status).await)
        };
        let mut queries: FuturesUnordered<_> = committee.get_verifiers().map(query_verifier).collect();
        let mut samples = Samples::default();
        while !committee.is_quorum(samples.sum_stake()) {
            let (verifier, reply) = queries.next().await?;
            if let Ok(Answer::Status(status)) = reply.map(|reply| reply.answer)
                && let Some(time_us) = status.find_time_us()
            {
                let range = OffsetRange::from_reply(time_us, sent_us, MachineTime::read_boot_us());
                samples.add_sample(range, committee.get_stake(verifier));
            }
        }
        Some(samples)
    }
}
