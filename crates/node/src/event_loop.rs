//! The consensus thread: passes events and timer expiries to the driver.

use std::time::{Duration, Instant};

use attestlog_consensus::{Input, Message};
use attestlog_driver::{Driver, DriverEvent};
use attestlog_network::{Lane, Usage, measure_processor_time};
use attestlog_types::NodeIndex;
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
        // The writers run while this task waits.
        host.has_queued_broadcast &= !events.is_empty();
        let _ = tokio::time::timeout(delay, events.recv_many(&mut batch, MAX_BATCH_EVENTS)).await;
        let busy_deadline = yield_time.take().unwrap_or_else(|| Instant::now() + MAX_BUSY_DURATION);
        for event in batch.drain(..) {
            // The writers run on this thread, so a vote or a proposal would otherwise wait for the rest of the batch.
            if std::mem::take(&mut host.has_queued_broadcast) {
                tokio::task::yield_now().await;
            }
            let event = match event {
                Event::Input(input) => DriverEvent::Input(input),
                Event::PeerInput(peer) => {
                    if let Some(input) = shared.take_peer_input(peer) {
                        shared.metrics.time_stage(Stage::Consensus, || {
                            handle_peer_input(&mut driver, &mut host, peer, input)
                        })?;
                    }
                    continue;
                }
                Event::StreamsGrew => DriverEvent::StreamsGrew,
                Event::EpochProofs(proofs) => DriverEvent::EpochProofs(proofs),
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

/// Charges `peer` for the core's time and answers, unless this node asked for `input` or it advances the log. The
/// vote that completes a quorum would otherwise pay for the verification of all the others.
fn handle_peer_input(
    driver: &mut Driver,
    host: &mut NodeHost,
    peer: NodeIndex,
    input: Input,
) -> anyhow::Result<()> {
    match input {
        Input::Message {
            message: Message::Block(_) | Message::Chain(_) | Message::FinalBlocks { .. },
            ..
        } => {
            return driver.handle_event(host, DriverEvent::Input(input));
        }
        Input::Message { .. } if host.network.is_overdrawn(peer, Lane::Control) => return Ok(()),
        _ => {}
    }
    let (progress, unicast_bytes) = (driver.get_progress(), host.unicast_bytes);
    let (result, processor_time) =
        measure_processor_time(|| driver.handle_event(host, DriverEvent::Input(input)));
    if driver.get_progress() == progress {
        let usage =
            Usage { processor_time, received_bytes: 0, answer_bytes: host.unicast_bytes - unicast_bytes };
        host.network.charge_usage(peer, Lane::Control, usage);
    }
    result
}
