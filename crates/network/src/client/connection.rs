//! An established client-port connection, which is the same on both ends.

use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use attestlog_types::token::Credential;
use attestlog_types::wire::Scopes;
use bytes::Bytes;
use tokio::io::{AsyncWriteExt, ReadHalf, WriteHalf};
use tokio_util::sync::CancellationToken;

use crate::error::{ReadError, SendError};
use crate::frame::{Frame, FrameDecoder, FrameKind, write_frames};
use crate::handshake::SecureStream;
use crate::queue::FrameQueue;

pub struct ClientConnection {
    pub sender: FrameSender,
    pub reader: FrameReader,
    /// What the token permits. The node closes the connection if this changes.
    pub scopes: Scopes,
    pub remote_address: SocketAddr,
    /// `None` on the client's end.
    pub credential: Option<Credential>,
}

pub(super) struct ConnectionLimits {
    pub max_sent_frame_bytes: usize,
    pub max_received_frame_bytes: usize,
    pub max_queued_bytes: usize,
}

/// Spawns the writing task. It closes the connection when `revoked` completes, and drops `revoked`
/// when the connection ends.
pub(super) fn open_connection(
    stream: SecureStream,
    remote_address: SocketAddr,
    scopes: Scopes,
    limits: ConnectionLimits,
    revoked: impl Future<Output = ()> + Send + 'static,
) -> ClientConnection {
    let (read_half, write_half) = tokio::io::split(stream);
    let queue = Arc::new(FrameQueue::new(limits.max_sent_frame_bytes, limits.max_queued_bytes));
    let sender = FrameSender { queue, closed: CancellationToken::new() };
    tokio::spawn(run_writer(write_half, sender.clone(), revoked));
    let decoder = FrameDecoder::new(limits.max_received_frame_bytes);
    let reader = FrameReader { read_half, decoder, sender: sender.clone(), is_authorized: None };
    ClientConnection { sender, reader, scopes, remote_address, credential: None }
}

async fn run_writer(
    write_half: WriteHalf<SecureStream>,
    sender: FrameSender,
    revoked: impl Future<Output = ()>,
) {
    tokio::select! {
        result = write_until_drained(write_half, &sender.queue) => {
            if let Err(error) = result {
                tracing::debug!("cannot write to a client-port connection: {error}");
            }
        }
        () = sender.closed.cancelled() => {}
        () = revoked => {}
    }
    sender.close();
    sender.queue.discard_frames();
}

async fn write_until_drained(mut write_half: WriteHalf<SecureStream>, queue: &FrameQueue) -> io::Result<()> {
    loop {
        let batch = poll_fn(|context| queue.poll_batch(context)).await;
        if batch.is_empty() {
            return write_half.shutdown().await;
        }
        write_frames(&mut write_half, &batch).await?;
    }
}

/// The sending half. It is cheap to clone and usable from any thread. Frames that are queued
/// together leave in one write.
#[derive(Clone)]
pub struct FrameSender {
    queue: Arc<FrameQueue>,
    closed: CancellationToken,
}

impl FrameSender {
    /// Queues `frame` without blocking. After `QueueFull` the connection stays open.
    pub fn send(&self, frame: Bytes) -> Result<(), SendError> {
        self.queue.push_frame(Frame::from_payload(frame))
    }

    /// Like `send`, and wakes the writer only after the last frame. An error may leave the first ones queued.
    pub fn send_all(&self, frames: impl IntoIterator<Item = Bytes>) -> Result<(), SendError> {
        self.queue.push_frames(frames.into_iter().map(Frame::from_payload))
    }

    /// Queues `frame`, waiting while the queue is full. Cancel safe.
    pub async fn send_when_ready(&self, frame: Bytes) -> Result<(), SendError> {
        self.queue.push_frame_when_ready(Frame::from_payload(frame)).await
    }

    /// Discards the queued frames and makes the reader return `ReadError::Closed`.
    pub fn close(&self) {
        self.queue.close();
        self.closed.cancel();
    }

    pub fn is_closed(&self) -> bool {
        self.queue.is_closed()
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queue.get_queued_bytes()
    }
}

/// The receiving half. Dropping it closes the connection once the queued frames are written.
pub struct FrameReader {
    read_half: ReadHalf<SecureStream>,
    decoder: FrameDecoder,
    sender: FrameSender,
    /// On the node's end: checked for each frame, so that none is served after a revocation.
    pub(super) is_authorized: Option<Box<dyn Fn() -> bool + Send + Sync>>,
}

impl FrameReader {
    /// Returns the next frame. Every error ends the connection. Cancel safe.
    pub async fn read_frame(&mut self) -> Result<Bytes, ReadError> {
        let read = self.decoder.read_frame(&mut self.read_half);
        let error = match self.sender.closed.run_until_cancelled(read).await {
            Some(Ok(_)) if self.is_authorized.as_ref().is_some_and(|is_authorized| !is_authorized()) => {
                ReadError::Closed
            }
            Some(Ok(Frame { kind: FrameKind::Application, payload })) => return Ok(payload),
            Some(Ok(frame)) => ReadError::InvalidKind(frame.kind as u8),
            Some(Err(error)) => error,
            None => ReadError::Closed,
        };
        self.sender.close();
        Err(error)
    }
}

impl Drop for FrameReader {
    fn drop(&mut self) {
        self.sender.queue.close();
    }
}
