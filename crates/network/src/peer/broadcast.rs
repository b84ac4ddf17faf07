//! Drives the sans-I/O `dissemination` logic over the mesh.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use attestlog_types::{Committee, NodeIndex, SigningKey};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::PeerConfig;
use super::budgets::{MAX_DEBT, Usage};
use super::lane::Lane;
use super::mesh::Mesh;
use super::reader::deliver_payload;
use super::route::{Route, RoutePolicy};
use crate::dissemination::{
    Action, DisseminationConfig, DisseminationMethod, Disseminator, MAX_PAYLOAD_BYTES, SessionId, Sites,
    Transmission,
};
use crate::frame::{Frame, FrameKind};
use crate::measure_processor_time;
use crate::queue::FrameQueue;

pub(super) struct Broadcaster {
    config: DisseminationConfig,
    pub is_relayed: bool,
    route_policy: Mutex<RoutePolicy>,
    /// Payloads that wait to be encoded, which would stall the caller's thread for milliseconds.
    payloads: FrameQueue,
    /// Locked only on the background runtime, and when the members change.
    disseminator: Mutex<Disseminator>,
    pub sites: Mutex<Sites>,
    repair_scheduled: Notify,
}

impl Broadcaster {
    pub fn new(config: &PeerConfig, session: SessionId) -> Self {
        let is_relayed = match config.dissemination.method {
            // On one machine every copy costs the same cores, so relaying only adds work.
            DisseminationMethod::Automatic => !config.is_single_machine(),
            DisseminationMethod::Direct => false,
            DisseminationMethod::Stripes => true,
        };
        let disseminator = Disseminator::new(
            config.roster.nodes.clone(),
            config.node,
            config.key.clone(),
            session,
            &config.dissemination,
        );
        Self {
            config: config.dissemination,
            is_relayed,
            route_policy: RoutePolicy::new(
                &config.roster.nodes,
                config.node,
                &config.dissemination,
                is_relayed,
            )
            .into(),
            payloads: FrameQueue::new(MAX_PAYLOAD_BYTES, Lane::Bulk.get_max_queued_bytes()),
            disseminator: Mutex::new(disseminator),
            sites: Mutex::default(),
            repair_scheduled: Notify::new(),
        }
    }

    pub fn set_members(&self, committee: &Arc<Committee>, node: NodeIndex, key: SigningKey) {
        *self.route_policy.lock() = RoutePolicy::new(committee, node, &self.config, self.is_relayed);
        self.disseminator.lock().set_members(committee.clone(), key);
    }

    pub fn select_route(&self, payload_bytes: usize) -> Route {
        self.route_policy.lock().select_route(payload_bytes)
    }

    pub fn set_session(&self, peer: NodeIndex, session: SessionId) {
        self.disseminator.lock().set_session(peer, session);
    }
}

impl PeerConfig {
    /// Whether every peer address is a loopback address.
    pub fn is_single_machine(&self) -> bool {
        self.peer_addresses.values().all(|address| is_loopback(address))
    }
}

fn is_loopback(address: &str) -> bool {
    address.starts_with("localhost:")
        || address.parse().is_ok_and(|parsed: SocketAddr| parsed.ip().is_loopback())
}

pub(super) fn disseminate_payload(mesh: &Mesh, payload: Bytes) {
    if let Route::Direct(lane) = mesh.broadcaster.select_route(payload.len()) {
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
    let Broadcaster { config, disseminator, sites, .. } = &mesh.broadcaster;
    let candidates: Vec<NodeIndex> = mesh
        .get_roster()
        .nodes
        .get_verifiers()
        .filter(|&verifier| mesh.is_connected(verifier, Lane::Bulk))
        .collect();
    let sites = sites.lock().clone();
    let Transmission { actions, recovery_actions, direct_recipients } =
        disseminator.lock().send_stripes(payload, &candidates, &sites, Instant::now());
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
    #[cfg(feature = "fault-injection")]
    actions.retain_mut(|action| match action {
        Action::Send { message, .. } if mesh.get_roster().nodes.is_verifier(mesh.node) => {
            mesh.handler.alter_relayed_shard(message.clone()).map(|altered| *message = altered).is_some()
        }
        _ => true,
    });
    let decoding = actions.pop_if(|action| matches!(action, Action::Decode { .. }));
    apply_actions(mesh, actions);
    // The origin pays for its payload, and not the relay that sent the last shard. Faulty relays can deliver for
    // an origin whose own connection is not read.
    if let Some(action @ Action::Decode { origin, .. }) = decoding
        && mesh.get_debt(origin, Lane::Bulk) <= MAX_DEBT
    {
        let ((), time) = measure_processor_time(|| apply_actions(mesh, vec![action]));
        mesh.budgets.refund_time(from, Lane::Bulk, time);
        mesh.charge_usage(origin, Lane::Bulk, Usage::from_time(time));
    }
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
            Action::Deliver { origin, payload } => drop(deliver_payload(mesh, origin, Lane::Bulk, payload)),
            Action::Decode { origin, shards } => match shards.decode_payload() {
                Ok(payload) => drop(deliver_payload(mesh, origin, Lane::Bulk, payload)),
                Err(error) => {
                    let peer = mesh.get_roster().format_name(origin);
                    tracing::warn!(peer, "cannot decode a disseminated payload: {error}");
                }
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
