//! Moves frames over one established peer connection.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};

use attestlog_types::{NodeIndex, PublicKey};
use tokio::io::WriteHalf;

use super::lane::{Lane, LaneCounters};
use super::mesh::Mesh;
use super::reader::run_reader;
use crate::error::ReadError;
use crate::frame::{Frame, write_frames};
use crate::handshake::SecureStream;
use crate::queue::FrameQueue;
use crate::tls::get_remote_key;

/// A future that reads and writes until the connection fails, and returns the cause.
pub(super) struct Connection<'a> {
    transfer: Pin<Box<dyn Future<Output = ReadError> + Send + 'a>>,
    is_sending: Arc<AtomicBool>,
    pub remote_key: Option<PublicKey>,
}

impl<'a> Connection<'a> {
    pub fn new(
        stream: SecureStream,
        mesh: &'a Mesh,
        queue: &'a FrameQueue,
        peer: NodeIndex,
        lane: Lane,
    ) -> Self {
        let remote_key = get_remote_key(stream.get_ref().1);
        let (read_half, write_half) = tokio::io::split(stream);
        let is_sending = Arc::new(AtomicBool::new(true));
        let writer = run_writer(write_half, queue, mesh.get_counters(lane), is_sending.clone());
        let transfer = Box::pin(async move {
            tokio::select! {
                error = run_reader(read_half, mesh, peer, remote_key, lane) => error,
                error = writer => error,
            }
        });
        Self { transfer, is_sending, remote_key }
    }

    /// Leaves the queue to a newer connection. The batch that is being written is still completed.
    pub fn stop_sending(&self) {
        self.is_sending.store(false, Relaxed);
    }
}

impl Future for Connection<'_> {
    type Output = ReadError;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<ReadError> {
        self.transfer.as_mut().poll(context)
    }
}

async fn run_writer(
    mut write_half: WriteHalf<SecureStream>,
    queue: &FrameQueue,
    counters: &LaneCounters,
    is_sending: Arc<AtomicBool>,
) -> ReadError {
    loop {
        let poll_batch = |context: &mut Context| {
            if is_sending.load(Relaxed) { queue.poll_batch(context) } else { Poll::Pending }
        };
        let batch = poll_fn(poll_batch).await;
        if let Err(error) = write_frames(&mut write_half, &batch).await {
            return error.into();
        }
        counters.sent_frames.add(batch.len());
        counters.sent_bytes.add(batch.iter().map(Frame::get_wire_bytes).sum());
    }
}
