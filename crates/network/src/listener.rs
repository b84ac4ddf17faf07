//! The accept loop of both ports. It bounds what unauthenticated connections can cost.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};

use crate::error::ConnectError;

/// Past this count the oldest handshake is aborted. Refusing the newest instead would let idle
/// connections lock every legitimate dialer out.
const MAX_PENDING_HANDSHAKES: usize = 1024;
/// The pause after `accept` fails, which usually means that the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const MIN_WARNING_INTERVAL: Duration = Duration::from_secs(1);

/// Runs `handshake` in its own task for each incoming socket, until the future is dropped.
pub(crate) async fn run_listener<Handshake>(
    listener: TcpListener,
    port_name: &'static str,
    handshake: impl Fn(TcpStream, SocketAddr) -> Handshake,
) where
    Handshake: Future<Output = Result<(), ConnectError>> + Send + 'static,
{
    let mut tasks = JoinSet::new();
    let mut pending: VecDeque<AbortHandle> = VecDeque::new();
    let mut log = RejectionLog { port_name, last_warning: None, suppressed_count: 0 };
    loop {
        tokio::select! {
            accepted = listener.accept() => match accepted {
                Ok((socket, address)) => {
                    pending.retain(|task| !task.is_finished());
                    if pending.len() >= MAX_PENDING_HANDSHAKES && let Some(oldest) = pending.pop_front() {
                        oldest.abort();
                    }
                    let handshake = handshake(socket, address);
                    pending.push_back(tasks.spawn(async move { (address, handshake.await) }));
                }
                Err(error) => {
                    tracing::warn!("cannot accept a connection on the {port_name} port: {error}");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
            Some(finished) = tasks.join_next() => {
                if let Ok((address, Err(error))) = finished {
                    log.record_rejection(address, &error);
                }
            }
        }
    }
}

/// Limits the rate of warnings, so that invalid connections cannot fill the disk.
struct RejectionLog {
    port_name: &'static str,
    last_warning: Option<Instant>,
    suppressed_count: u64,
}

impl RejectionLog {
    fn record_rejection(&mut self, address: SocketAddr, error: &ConnectError) {
        if self.last_warning.is_some_and(|time| time.elapsed() < MIN_WARNING_INTERVAL) {
            self.suppressed_count += 1;
            return;
        }
        self.last_warning = Some(Instant::now());
        let suppressed_count = std::mem::take(&mut self.suppressed_count);
        let port_name = self.port_name;
        tracing::warn!(
            suppressed_count,
            "rejected a connection from {address} on the {port_name} port: {error}"
        );
    }
}
