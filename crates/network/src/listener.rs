//! The accept loop of both ports. It bounds what unauthenticated connections can cost.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};

use crate::error::ConnectError;

/// A younger handshake may not have been read yet. Newcomers wait in the listen backlog meanwhile.
const MIN_ABORT_AGE: Duration = Duration::from_millis(250);
/// The pause after `accept` fails, which usually means that the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const MIN_WARNING_INTERVAL: Duration = Duration::from_secs(1);

/// Runs `handshake` in its own task for each incoming socket, until the future is dropped.
///
/// Past `max_pending_handshakes` the oldest is aborted. Refusing the newest instead would let idle
/// connections lock every legitimate dialer out.
pub(crate) async fn run_listener<Handshake>(
    listener: TcpListener,
    port_name: &'static str,
    max_pending_handshakes: usize,
    handshake: impl Fn(TcpStream, SocketAddr) -> Handshake,
) where
    Handshake: Future<Output = Result<(), ConnectError>> + Send + 'static,
{
    let mut tasks = JoinSet::new();
    let mut pending: VecDeque<(Instant, AbortHandle)> = VecDeque::new();
    let mut log = RejectionLog { port_name, last_warning: None, suppressed_count: 0 };
    loop {
        tokio::select! {
            accepted = listener.accept() => match accepted {
                Ok((socket, address)) => {
                    // An aborted task holds its socket until it has been joined.
                    while tasks.len() >= max_pending_handshakes {
                        pending.retain(|(_, task)| !task.is_finished());
                        let is_full = pending.len() >= max_pending_handshakes;
                        let is_old = |(start_time, _): &mut (Instant, _)| start_time.elapsed() >= MIN_ABORT_AGE;
                        if is_full && let Some((_, oldest)) = pending.pop_front_if(is_old) {
                            oldest.abort();
                        }
                        let finished = tokio::time::timeout(MIN_ABORT_AGE / 10, tasks.join_next()).await;
                        if let Ok(Some(Ok((address, Err(error))))) = finished {
                            log.record_rejection(address, &error);
                        }
                    }
                    pending.retain(|(_, task)| !task.is_finished());
                    let handshake = handshake(socket, address);
                    pending.push_back((Instant::now(), tasks.spawn(async move { (address, handshake.await) })));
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
