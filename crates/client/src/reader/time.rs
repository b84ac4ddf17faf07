//! Follows the cluster's time: the stake-weighted median of a quorum of verifiers.

use std::sync::{Arc, Weak};
use std::time::Duration;

use attestlog_clock::{MachineTime, OffsetRange, Samples, Tie, get_tolerance_us};
use attestlog_types::Committee;
use attestlog_types::wire::{Answer, Query};
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep, timeout};

use super::{Reader, Shared};

/// Also the largest error of an estimate, since a reply may have been made at any time during its round.
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);
/// The cluster's time slews by at most 50 ms in this interval.
const ROUND_INTERVAL: Duration = Duration::from_secs(5);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

impl Reader {
    /// Makes [`get_time_us`](Self::get_time_us) follow the cluster while this reader or a clone exists. The first
    /// call waits up to 1 s for the verifiers.
    pub async fn synchronize_clock(&self) {
        let start_following = async || {
            let measurement = self.shared.measure_time().await;
            tokio::spawn(follow_time(Arc::downgrade(&self.shared), measurement));
        };
        self.shared.clock_start.get_or_init(start_following).await;
    }

    /// Returns the cluster's time in microseconds since the Unix epoch, or the wall clock until a quorum has
    /// answered [`synchronize_clock`](Self::synchronize_clock).
    pub fn get_time_us(&self) -> u64 {
        self.shared.clock.get_time_us()
    }
}

struct Measurement {
    time: Instant,
    wall_offset_us: i64,
}

async fn follow_time(shared: Weak<Shared>, mut last_measurement: Option<Measurement>) {
    loop {
        sleep(CHECK_INTERVAL).await;
        let Some(shared) = shared.upgrade() else { return };
        if last_measurement.as_ref().is_none_or(|measurement| shared.is_outdated(measurement)) {
            last_measurement = shared.measure_time().await;
        }
    }
}

impl Shared {
    /// A step of the wall clock or a block from the future can mean that this machine was paused.
    fn is_outdated(&self, measurement: &Measurement) -> bool {
        let committee = self.cluster.get_committee();
        let wall_step_us = MachineTime::read().get_wall_offset_us() - measurement.wall_offset_us;
        let max_timestamp_us = self.clock.get_time_us() + 2_000 * u64::from(committee.max_clock_skew_ms);
        measurement.time.elapsed() >= ROUND_INTERVAL
            || wall_step_us.abs() > get_tolerance_us(&committee)
            || self.cluster.get_latest_finality().is_some_and(|it| it.header.timestamp_us > max_timestamp_us)
    }

    /// Keeps the previous estimate, and returns `None`, if no quorum answers.
    async fn measure_time(&self) -> Option<Measurement> {
        let committee = self.cluster.get_committee();
        let samples = timeout(ROUND_TIMEOUT, self.collect_time_samples(&committee)).await.ok()??;
        let median = samples.find_median(&committee, Tie::Later)?;
        let wall_offset_us = MachineTime::read().get_wall_offset_us();
        self.clock.set_offset(median.clamp_offset(wall_offset_us));
        Some(Measurement { time: Instant::now(), wall_offset_us })
    }

    async fn collect_time_samples(&self, committee: &Committee) -> Option<Samples> {
        let sent_us = MachineTime::read_boot_us();
        let query_verifier = |verifier| async move {
            (verifier, self.connections.send_query(verifier, 0, Query::Status).await)
        };
        let mut queries: FuturesUnordered<_> = committee.get_verifiers().map(query_verifier).collect();
        let mut samples = Samples::default();
        while !committee.is_quorum(samples.sum_stake()) {
            let (verifier, reply) = queries.next().await?;
            if let Ok(Answer::Status(status)) = reply.map(|reply| reply.answer) {
                let range = OffsetRange::from_reply(status.clock_us, sent_us, MachineTime::read_boot_us());
                samples.add_sample(range, committee.get_stake(verifier));
            }
        }
        Some(samples)
    }
}
