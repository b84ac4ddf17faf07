//! What a verifier concludes about each sequencer, and a sequencer about itself. Nothing here needs agreement.
//! See `journal/reputation.md` and `journal/yielding.md`.

mod latency;
mod links;
mod penalties;
mod scores;
mod stalls;
mod utilization;

pub(crate) use latency::LatencyMonitor;
pub(crate) use links::LinkMonitor;
pub(crate) use penalties::Penalties;
pub use scores::Score;
pub(crate) use scores::Scoreboard;
pub(crate) use stalls::StallProbe;
pub(crate) use utilization::Utilization;

/// The minimum of durations. It rises by `RISE_MS` each second, so that it follows a lasting change.
#[derive(Debug, Default)]
pub(crate) struct RecentMinimum<const RISE_MS: u64> {
    /// The minimum, and when it was last updated.
    last_us: Option<(u64, u64)>,
}

impl<const RISE_MS: u64> RecentMinimum<RISE_MS> {
    /// Returns the new minimum.
    pub fn update(&mut self, sample_us: u64, now_us: u64) -> u64 {
        let raised_us = self
            .last_us
            .map_or(sample_us, |(value_us, time_us)| value_us + (now_us - time_us) * RISE_MS / 1_000);
        self.last_us.insert((raised_us.min(sample_us), now_us)).0
    }

    /// Returns 0 before the first sample.
    pub fn get_value_us(&self) -> u64 {
        self.last_us.map_or(0, |(value_us, _)| value_us)
    }
}

/// Returns the upper median.
fn find_median(values: impl IntoIterator<Item = u64>) -> Option<u64> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}
