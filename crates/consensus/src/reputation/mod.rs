//! What one verifier thinks of each sequencer. Nothing here needs agreement. See `journal/reputation.md`.

mod latency;
mod links;
mod penalties;
mod utilization;

pub(crate) use latency::LatencyMonitor;
pub(crate) use links::LinkMonitor;
pub(crate) use penalties::Penalties;
pub(crate) use utilization::Utilization;

/// Returns the upper median.
fn find_median(values: impl IntoIterator<Item = u64>) -> Option<u64> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}
