//! Chooses how a payload is disseminated, and drives the sans-I/O `dissemination` logic over the mesh.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use attestlog_types::NodeIndex;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::PeerConfig;
use super::lane::Lane;
use super::mesh::Mesh;
use crate::dissemination::{
    Action, DisseminationConfig, DisseminationMethod, Disseminator, MAX_PAYLOAD_BYTES, SessionId,
    Transmission,
};
use crate::frame::{Frame, FrameKind};
use crate::queue::FrameQueue;

/// The largest payload on the Control lane, where it delays the votes behind it.
const MAX_CONTROL_PAYLOAD_BYTES: usize = 64 << 10;
/// The most that the Control thread encrypts and writes for one payload.
const MAX_CONTROL_EGRESS_BYTES: usize = 2 << 20;

pub(super) struct Broadcaster {
    config: DisseminationConfig,
    pub is_relayed: bool,
    /// Payloads that wait to be encoded, which would stall the caller's thread for milliseconds.
    payloads: FrameQueue,
    /// Locked only on the background runtime.
    disseminator: Mutex<Disseminator>,
    repair_scheduled: Notify,
}

impl Broadcaster {
    pub fn new(config: &PeerConfig, session: SessionId) -> Self {
        let is_relayed = match config.dissemination.method {
            // On one machine every copy costs the same cores, so relaying only adds work.
            DisseminationMethod::Automatic => {
                !config.peer_addresses.iter().all(|address| is_loopback(address))
            }
            DisseminationMethod::Direct => false,
            DisseminationMethod::Stripes => true,
        };
        let disseminator =
            Disseminator::new(config.genesis.clone(), config.node, config.key.clone(), session);
        Self {
            config: config.dissemination,
            is_relayed,
            payloads: FrameQueue::new(MAX_PAYLOAD_BYTES, Lane::Bulk.get_max_queued_bytes()),
            disseminator: Mutex::new(disseminator),
            repair_scheduled: Notify::new(),
        }
    }

    pub fn set_session(&self, peer: NodeIndex, session: SessionId) {
        self.disseminator.lock().set_session(peer, session);
    }
}

fn is_loopback(address: &str) -> bool {
    address.starts_with("localhost:")
        || address.parse().is_ok_and(|parsed: SocketAddr| parsed.ip().is_loopback())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    Direct(Lane),
    Relayed,
}

pub(super) fn select_route(mesh: &Mesh, payload_bytes: usize) -> Route {
    let broadcaster = &mesh.broadcaster;
    let egress_bytes = payload_bytes.saturating_mul(mesh.genesis.nodes.len() - 1);
    let can_relay = broadcaster.is_relayed && mesh.genesis.is_sequencer(mesh.node);
    let is_large = egress_bytes > broadcaster.config.max_direct_egress_bytes;
    if can_relay && is_large && payload_bytes <= MAX_PAYLOAD_BYTES {
        Route::Relayed
    } else if payload_bytes <= MAX_CONTROL_PAYLOAD_BYTES && egress_bytes <= MAX_CONTROL_EGRESS_BYTES {
        Route::Direct(Lane::Control)
    } else {
        Route::Direct(Lane::Bulk)
    }
}

pub(super) fn disseminate_payload(mesh: &Mesh, payload: Bytes) {
    if let Route::Direct(lane) = select_route(mesh, payload.len()) {
        send_directly(mesh, lane, &payload);
    } else if let Err(error) = mesh.broadcaster.payloads.push_frame(Frame::from_payload(payload)) {
        tracing::warn!("cannot disseminate a payload: {error}");
        mesh.get_counters(Lane::Bulk).dropped_frames.add(1);
    }
}

fn send_directly(mesh: &Mesh, lane: Lane, payload: &Bytes) {
    for peer in mesh.list_peers() {
        mesh.send_frame(peer, lane, Frame::from_payload(payload.clone()));
    }
}

pub(super) async fn run_encoder(mesh: Arc<Mesh>) {
    loop {
        for frame in poll_fn(|context| mesh.broadcaster.payloads.poll_batch(context)).await {
            send_through_relays(&mesh, &frame.payload);
            // The writers that were just woken may be queued on this thread.
            tokio::task::yield_now().await;
        }
    }
}

fn send_through_relays(mesh: &Arc<Mesh>, payload: &Bytes) {
    let Broadcaster { config, disseminator, .. } = &mesh.broadcaster;
    let candidates: Vec<NodeIndex> =
        mesh.genesis.get_verifiers().filter(|&verifier| mesh.is_connected(verifier, Lane::Bulk)).collect();
    let transmission = disseminator.lock().send_stripes(payload, &candidates);
    let Some(Transmission { actions, recovery_actions, direct_recipients }) = transmission else {
        return send_directly(mesh, Lane::Bulk, payload);
    };
    apply_actions(mesh, actions);
    for peer in direct_recipients {
        mesh.send_frame(peer, Lane::Bulk, Frame::from_payload(payload.clone()));
    }
    let delay = config.get_recovery_delay(payload.len());
    if delay.is_zero() {
        return apply_actions(mesh, recovery_actions);
    }
    let mesh = mesh.clone();
    tokio::spawn(async move {
        tokio::time::sleep(delay).await;
        apply_actions(&mesh, recovery_actions);
    });
}

pub(super) fn handle_message(mesh: &Mesh, from: NodeIndex, message: Bytes) {
    let mut actions = Vec::new();
    let result =
        mesh.broadcaster.disseminator.lock().handle_message(from, message, Instant::now(), &mut actions);
    if let Err(error) = result {
        tracing::debug!(from, "ignored a dissemination message: {error}");
        mesh.get_counters(Lane::Bulk).invalid_frames.add(1);
    }
    apply_actions(mesh, actions);
}

pub(super) async fn run_repair_timer(mesh: Arc<Mesh>) {
    let broadcaster = &mesh.broadcaster;
    loop {
        let mut actions = Vec::new();
        let deadline = broadcaster.disseminator.lock().request_overdue_repairs(Instant::now(), &mut actions);
        apply_actions(&mesh, actions);
        match deadline {
            Some(deadline) => {
                let _ =
                    tokio::time::timeout_at(deadline.into(), broadcaster.repair_scheduled.notified()).await;
            }
            None => broadcaster.repair_scheduled.notified().await,
        }
    }
}

fn apply_actions(mesh: &Mesh, actions: Vec<Action>) {
    for action in actions {
        match action {
            Action::Send { to, message } => {
                mesh.send_frame(to, Lane::Bulk, Frame { kind: FrameKind::Dissemination, payload: message });
            }
            Action::Deliver { origin, payload } => mesh.handler.handle_frame(origin, Lane::Bulk, payload),
            Action::Decode { origin, shards } => match shards.decode_payload() {
                Ok(payload) => mesh.handler.handle_frame(origin, Lane::Bulk, payload),
                Err(error) => tracing::warn!(origin, "cannot decode a disseminated payload: {error}"),
            },
            Action::ScheduleRepair => mesh.broadcaster.repair_scheduled.notify_one(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::is_loopback;

    #[test]
    fn loopback_addresses_are_recognized() {
        assert!(["127.0.0.1:1", "127.8.0.2:1", "[::1]:1", "localhost:1"].into_iter().all(is_loopback));
        assert!(!["10.0.0.1:1", "peer.example:1", "localhost.example:1"].into_iter().any(is_loopback));
    }
}
