//! Runs the `StateProbe` on the starting thread.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use attestlog_driver::StateProbe;
use attestlog_network::PeerNetwork;

use crate::catch_up::QueuedCatchUpEvent;
use crate::host::send_frame;
use crate::shared::Shared;

pub fn should_load_state(
    shared: &Shared,
    network: &PeerNetwork,
    events: &mpsc::Receiver<QueuedCatchUpEvent>,
    mut probe: StateProbe,
    timeout_us: u64,
) -> bool {
    let (peers, frame) = probe.create_request();
    send_frame(network, peers, &frame);
    let deadline = Instant::now() + Duration::from_micros(timeout_us);
    let receive_event = || events.recv_timeout(deadline.checked_duration_since(Instant::now())?).ok();
    std::iter::from_fn(receive_event)
        .find_map(|queued| probe.handle_event(&shared.replica, &queued.event))
        .unwrap_or(true)
}
