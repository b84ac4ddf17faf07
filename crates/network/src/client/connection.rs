//! An established client-port connection, which is the same on both ends.

use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use attestlog_types::IncarnationId;
use attestlog_types::token::Credential;
use attestlog_types::wire::Scopes;
use bytes::Bytes;
use tokio::io::{AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use super::slots::Activity;
use crate::error::{ReadError, SendError};
use crate::frame::{Frame, FrameDecoder, FrameKind, write_frames};
use crate::handshake::SecureStream;
use crate::queue::FrameQueue;

/// Smaller frames are bounded by the number of connections.
const MIN_CHARGED_FRAME_BYTES: usize = 16 << 10;
/// A stalled frame must not keep its bytes from the token's other connections.
const CHARGED_FRAME_TIMEOUT: Duration = Duration::from_secs(60);

pub struct ClientConnection {
    pub sender: FrameSender,
    pub reader: FrameReader,
    /// What the token permits. The node closes the connection if this changes.
    pub scopes: Scopes,
    /// The node's, which stays the same while it runs. Only the client's end has it.
    pub incarnation: IncarnationId,
    pub remote_address: SocketAddr,
    /// `None` on the client's end.
    pub credential: Option<Credential>,
}

pub(super) struct ConnectionLimits {
    pub max_sent_frame_bytes: usize,
    pub max_received_frame_bytes: usize,
    pub max_queued_bytes: usize,
    /// `None` on the client's end.
    pub token: Option<TokenLimits>,
}

/// What the node's end of a connection checks for its token.
#[derive(Clone)]
pub(super) struct TokenLimits {
    /// Called for each request and before each write, so that nothing is served after a revocation.
    pub is_authorized: Arc<dyn Fn() -> bool + Send + Sync>,
    pub activity: Arc<Activity>,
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
    tokio::spawn(run_writer(write_half, sender.clone(), limits.token.clone(), revoked));
    let decoder = FrameDecoder::new(limits.max_received_frame_bytes);
    let reader =
        FrameReader { read_half, decoder, sender: sender.clone(), token: limits.token, frame_permit: None };
    ClientConnection {
        sender,
        reader,
        scopes,
        incarnation: IncarnationId::INITIAL,
        remote_address,
        credential: None,
    }
}

async fn run_writer(
    write_half: WriteHalf<SecureStream>,
    sender: FrameSender,
    token: Option<TokenLimits>,
    revoked: impl Future<Output = ()>,
) {
    tokio::select! {
        result = write_until_drained(write_half, &sender.queue, token) => {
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

async fn write_until_drained(
    mut write_half: WriteHalf<SecureStream>,
    queue: &FrameQueue,
    token: Option<TokenLimits>,
) -> io::Result<()> {
    loop {
        let batch = poll_fn(|context| queue.poll_batch(context)).await;
        if batch.is_empty() || token.as_ref().is_some_and(|token| !(token.is_authorized)()) {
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
    token: Option<TokenLimits>,
    /// For the frame in `decoder`, with its deadline.
    frame_permit: Option<(OwnedSemaphorePermit, Instant)>,
}

impl FrameReader {
    /// Returns the next frame. Every error ends the connection. Cancel safe.
    pub async fn read_frame(&mut self) -> Result<Bytes, ReadError> {
        let read = async {
            let Some(token) = &self.token else { return self.decoder.read_frame(&mut self.read_half).await };
            let (_, length) = self.decoder.read_header(&mut self.read_half).await?;
            if length >= MIN_CHARGED_FRAME_BYTES && self.frame_permit.is_none() {
                let permit = token.activity.frame_bytes.clone().acquire_many_owned(length as u32).await;
                self.frame_permit =
                    permit.ok().map(|permit| (permit, Instant::now() + CHARGED_FRAME_TIMEOUT));
            }
            let read = self.decoder.read_frame(&mut self.read_half);
            let frame = match &self.frame_permit {
                Some((_, deadline)) => timeout_at(*deadline, read).await.map_err(io::Error::from)??,
                None => read.await?,
            };
            self.frame_permit = None;
            *token.activity.request_time.lock() = Instant::now();
            (token.is_authorized)().then_some(frame).ok_or(ReadError::Closed)
        };
        let error = match self.sender.closed.run_until_cancelled(read).await {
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

#[cfg(test)]
mod tests {
    use attestlog_types::Hash;
    use attestlog_types::IncarnationId;
    use attestlog_types::testing::derive_test_key;
    use attestlog_types::token::derive_token_key;
    use attestlog_types::wire::MAX_REQUEST_BYTES;
    use tokio::time::timeout;

    use super::super::slots::MAX_TOKEN_FRAME_BYTES;
    use super::*;
    use crate::handshake::Dialer;
    use crate::socket::FailureDetection;
    use crate::tls::create_connector;
    use crate::{ClientLimits, ClientListener};

    /// Sends only the header of a largest frame, and reads it. Returns both ends.
    async fn start_frame(listener: &mut ClientListener, token: &str) -> (SecureStream, FrameReader) {
        let connector = create_connector(&derive_token_key(token)).unwrap();
        let dialer = Dialer {
            connector: &connector,
            cluster_id: Hash::ZERO,
            expected_keys: &[],
            detection: FailureDetection::SLOW,
        };
        let address = listener.get_local_address().to_string();
        let (mut stream, _): (_, (Scopes, IncarnationId)) =
            dialer.dial(&address, None::<&str>).await.unwrap();
        stream.write_all(&[&(MAX_REQUEST_BYTES as u32).to_le_bytes()[..], &[0]].concat()).await.unwrap();
        stream.flush().await.unwrap();
        let mut reader = listener.accept().await.unwrap().reader;
        reader.decoder.read_header(&mut reader.read_half).await.unwrap();
        timeout(Duration::from_millis(1), reader.read_frame()).await.unwrap_err();
        (stream, reader)
    }

    #[tokio::test]
    async fn unfinished_frames_of_one_token_share_a_quota() {
        let (key, authorize) = (derive_test_key("node"), Arc::new(|_: &Credential| Some(Scopes::ALL)));
        let mut listener = ClientListener::bind(
            "127.0.0.1:0",
            &key,
            Hash::ZERO,
            IncarnationId::INITIAL,
            authorize,
            ClientLimits::default(),
        )
        .unwrap();
        let mut connections = Vec::new();
        for _ in 0..=MAX_TOKEN_FRAME_BYTES / MAX_REQUEST_BYTES {
            connections.push(start_frame(&mut listener, "first").await);
        }
        let (_stream, mut last) = connections.pop().unwrap();
        assert!(
            connections.iter().all(|(_, reader)| reader.frame_permit.is_some())
                && last.frame_permit.is_none()
        );
        assert!(start_frame(&mut listener, "second").await.1.frame_permit.is_some());
        connections.pop();
        timeout(Duration::from_millis(1), last.read_frame()).await.unwrap_err();
        assert!(last.frame_permit.is_some());
    }
}
