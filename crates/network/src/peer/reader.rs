//! Reads the frames of one peer connection, within the peer's budget.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::{Duration, Instant};

use attestlog_types::{NodeIndex, PublicKey};
use bytes::Bytes;
use tokio::io::ReadHalf;

use super::budgets::{Usage, compute_max_received_bytes};
use super::lane::Lane;
use super::mesh::Mesh;
use super::{FrameClass, broadcast};
use crate::error::ReadError;
use crate::frame::{Frame, FrameDecoder, FrameKind};
use crate::handshake::SecureStream;
use crate::measure_processor_time;

/// How long frames are handled before the other tasks of this thread get their turn.
const MAX_BUSY_DURATION: Duration = Duration::from_micros(200);
/// Generous estimates of the system calls and the decryption for a frame, which are not measured apart.
const TRANSPORT_NS_PER_FRAME: u64 = 100_000;
const TRANSPORT_NS_PER_BYTE: u64 = 8;

/// Charges `peer` for every poll, so also for decryption and for frames that never end.
pub(super) async fn run_reader(
    read_half: ReadHalf<SecureStream>,
    mesh: &Mesh,
    peer: NodeIndex,
    remote_key: Option<PublicKey>,
    lane: Lane,
) -> ReadError {
    let mut reading = pin!(read_frames(read_half, mesh, peer, remote_key, lane));
    loop {
        mesh.wait_for_budget(peer, lane).await;
        let poll_within_budget = poll_fn(|context| {
            if !mesh.get_debt(peer, lane).is_zero() {
                return Poll::Ready(None);
            }
            let (poll, time) = measure_processor_time(|| reading.as_mut().poll(context));
            mesh.charge_usage(peer, lane, Usage::from_time(time));
            poll.map(Some)
        });
        if let Some(error) = poll_within_budget.await {
            return error;
        }
    }
}

async fn read_frames(
    mut read_half: ReadHalf<SecureStream>,
    mesh: &Mesh,
    peer: NodeIndex,
    remote_key: Option<PublicKey>,
    lane: Lane,
) -> ReadError {
    let mut decoder = FrameDecoder::new(0);
    let (counters, mut busy_duration) = (mesh.get_counters(lane), Duration::ZERO);
    let link = mesh.get_link(peer, lane);
    let record_progress = || link.iter().for_each(|link| link.has_frame_progress.store(true, Relaxed));
    loop {
        decoder.set_limit(compute_max_received_bytes(&mesh.membership.borrow().roster.nodes, peer, lane));
        let frame = match decoder.read_frame_in_parts(&mut read_half, record_progress).await {
            Ok(frame) => frame,
            Err(error) => return error,
        };
        let (start, wire_bytes) = (Instant::now(), frame.get_wire_bytes());
        counters.received_frames.add(1);
        counters.received_bytes.add(wire_bytes);
        let Frame { kind, payload } = frame;
        let is_reply = match (kind, lane) {
            (FrameKind::Application, _)
                if mesh.is_retired_key(remote_key) && !mesh.handler.accepts_retired_key(&payload) =>
            {
                false
            }
            (FrameKind::Application, _) => deliver_payload(mesh, peer, lane, payload),
            (FrameKind::Dissemination, Lane::Bulk) => {
                broadcast::handle_message(mesh, peer, payload);
                false
            }
            (FrameKind::Dissemination, _) => return ReadError::InvalidKind(kind as u8),
        };
        if !is_reply {
            mesh.charge_usage(peer, lane, Usage { received_bytes: wire_bytes, ..Usage::default() });
        }
        // Large frames count by size too, because their decryption precedes `start`.
        busy_duration += start.elapsed() + Duration::from_nanos(wire_bytes as u64);
        if busy_duration > MAX_BUSY_DURATION {
            busy_duration = Duration::ZERO;
            tokio::task::yield_now().await;
        }
    }
}

/// Returns whether `payload` answered a request of this node, which costs `from` nothing.
pub(super) fn deliver_payload(mesh: &Mesh, from: NodeIndex, lane: Lane, payload: Bytes) -> bool {
    match mesh.handler.classify_frame(from, lane, &payload) {
        FrameClass::Message => mesh.handler.handle_frame(from, lane, payload),
        FrameClass::Reply if mesh.budgets.take_expected_reply(from, mesh.get_monotonic_us()) => {
            let transport_ns = TRANSPORT_NS_PER_FRAME + TRANSPORT_NS_PER_BYTE * payload.len() as u64;
            let ((), time) = measure_processor_time(|| mesh.handler.handle_frame(from, lane, payload));
            mesh.budgets.refund_time(from, lane, time + Duration::from_nanos(transport_ns));
            return true;
        }
        FrameClass::Reply | FrameClass::Forbidden => mesh.get_counters(lane).invalid_frames.add(1),
    }
    false
}
