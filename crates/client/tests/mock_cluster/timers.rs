//! Keeps a busy machine from deciding a test through the client's timeouts. The mock nodes share the test's thread.

use std::time::Duration;

use crate::cluster::LONG_TIMEOUT;

const TICK: Duration = Duration::from_millis(10);

/// Keeps every timer from expiring until the result is dropped, so that a busy machine delays no verdict. The paused
/// clock does not advance while a blocking task runs.
pub fn stop_timers() -> impl Sized {
    tokio::time::pause();
    let (sender, receiver) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || receiver.recv_timeout(LONG_TIMEOUT));
    sender
}

/// Like [`stop_timers`], for a test that needs timeouts. They expire, but a stall of any length counts as one `TICK`.
pub fn discount_stalls() -> impl Sized {
    let timers = stop_timers();
    tokio::spawn(async {
        while tokio::task::spawn_blocking(|| std::thread::sleep(TICK)).await.is_ok() {
            tokio::time::advance(TICK).await;
        }
    });
    timers
}
