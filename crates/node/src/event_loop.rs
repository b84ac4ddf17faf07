//! The consensus thread: passes events and timer expiries to the driver.

use std::time::{Duration, Instant};

use attestlog_driver::{Driver, DriverEvent};
use tokio::sync::mpsc;

use crate::host::NodeHost;
use crate::metrics::Stage;
use crate::shared::Event;

const MAX_BATCH_EVENTS: usize = 64;
/// How long events are handled without a pause before the connections on this thread are polled.
const MAX_BUSY_DURATION: Duration = Duration::from_millis(1);

/// Returns after a clean shutdown, or with the failure that stopped the node.
pub async fn run_event_loop(
    mut driver: Driver,
    mut host: NodeHost,
    mut events: mpsc::UnboundedReceiver<Event>,
) -> anyhow::Result<()> {
    let shared = host.shared.clone();
    let mut batch = Vec::with_capacity(MAX_BATCH_EVENTS);
    let mut yield_time = None;
    loop {
        if shared.get_monotonic_us() >= driver.get_next_deadline_us() {
            shared.metrics.time_stage(Stage::Consensus, || driver.run_timers(&mut host))?;
        }
        if driver.should_exit(shared.get_monotonic_us()) {
            return host.journal.sync_records(Vec::new()).await;
        }
        let delay =
            Duration::from_micros(driver.get_next_deadline_us().saturating_sub(shared.get_monotonic_us()));
        let _ = tokio::time::timeout(delay, events.recv_many(&mut batch, MAX_BATCH_EVENTS)).await;
        let busy_deadline = yield_time.take().unwrap_or_else(|| Instant::now() + MAX_BUSY_DURATION);
        for event in batch.drain(..) {
            let event = match event {
                Event::Input(input) => DriverEvent::Input(input),
                Event::PeerInput(peer) => match shared.take_peer_input(peer) {
                    Some(input) => DriverEvent::Input(input),
                    None => continue,
                },
                Event::PoolGrew => DriverEvent::PoolGrew,
                Event::Shutdown => DriverEvent::Shutdown,
                Event::Failure(error) => return Err(error),
            };
            shared.metrics.time_stage(Stage::Consensus, || driver.handle_event(&mut host, event))?;
        }
        match events.is_empty() {
            true => {}
            false if Instant::now() < busy_deadline => yield_time = Some(busy_deadline),
            false => tokio::task::yield_now().await,
        }
    }
}
