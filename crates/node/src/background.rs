//! Threads for work that no vote waits for.

mod directory_watch;

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use attestlog_api::scheduling::lower_thread_priority;
use attestlog_replica::{SnapshotStep, Snapshotter};
use attestlog_storage::{Maintenance, SnapshotStore};

use crate::shared::Shared;

const RETRY_DELAY: Duration = Duration::from_secs(5);
/// Scrubs 40 million accounts in about ten minutes.
const IDLE_DELAY: Duration = Duration::from_millis(500);
/// A snapshot that is on schedule pauses for this multiple of each step's duration. It so takes at most a fifth of a core
/// and of the disk's time, and slows down with whichever is busy.
const PAUSE_FACTOR: u32 = 4;
/// Gives 10 million entries for 40 million accounts.
const SNAPSHOT_INTERVAL_SCALE: u64 = 2_500_000;
const MIN_SNAPSHOT_INTERVAL_ENTRIES: u64 = 4_000_000;

pub fn start_maintenance(shared: &Arc<Shared>, maintenance: Maintenance) -> std::io::Result<()> {
    directory_watch::watch_data_directory(shared)?;
    shared.spawn_thread("maintenance", move |_| {
        // Sealing then waits for the end of a sequencer's term.
        lower_thread_priority();
        loop {
            // Storage has logged the error, and reports it as a problem.
            sleep(maintenance.run_step().unwrap_or(Maintenance::FAILURE_PAUSE));
        }
    })
}

/// The sum of a restart's replay and the writes of snapshots is least at the root of the state's size.
fn compute_base_interval(account_count: u64) -> u64 {
    (account_count * SNAPSHOT_INTERVAL_SCALE).isqrt().max(MIN_SNAPSHOT_INTERVAL_ENTRIES)
}

pub fn start_snapshots(
    shared: &Arc<Shared>,
    store: SnapshotStore,
    interval_entries: Option<u64>,
) -> std::io::Result<()> {
    // The random share keeps the nodes from all writing at once.
    let base_interval = compute_base_interval(shared.replica.genesis.account_count);
    let interval_entries =
        interval_entries.unwrap_or_else(|| rand::random_range(base_interval..base_interval * 3 / 2));
    let mut snapshotter = Snapshotter::new(shared.replica.clone(), store, interval_entries);
    shared.spawn_thread("snapshots", move |shared| {
        let mut start = Instant::now();
        loop {
            shared.replica.release_served_states(shared.get_monotonic_us());
            let step_start = Instant::now();
            let step = snapshotter.run_step();
            // Each attempt begins anew, and its first chunks may succeed.
            if !matches!(step, Ok(SnapshotStep::InProgress)) {
                let cause = step.as_ref().err().map(ToString::to_string);
                shared.replica.chain.get_reader().set_maintenance_problem("writing a snapshot", cause);
            }
            let delay = match step {
                Ok(SnapshotStep::InProgress) => {
                    if !snapshotter.is_behind_schedule() {
                        sleep(IDLE_DELAY.min(step_start.elapsed() * PAUSE_FACTOR));
                    }
                    continue;
                }
                Ok(SnapshotStep::Idle) => IDLE_DELAY,
                Ok(SnapshotStep::Committed { height, written_bytes }) => {
                    tracing::info!(height, written_bytes, duration = ?start.elapsed(), "wrote a snapshot");
                    shared.metrics.snapshots.inc();
                    IDLE_DELAY
                }
                Err(_) => RETRY_DELAY,
            };
            sleep(delay);
            start = Instant::now();
        }
    })
}
