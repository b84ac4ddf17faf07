//! TCP sockets: binding, and the options that bound failure detection.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;

use crate::error::StartError;

/// Every peer may dial at once after a restart. The kernel caps this at `somaxconn`.
const LISTEN_BACKLOG: u32 = 4096;

/// How soon the kernel reports an unreachable remote end.
#[derive(Clone, Copy)]
pub(crate) struct FailureDetection {
    /// Idle time before the first keepalive probe. Probes involve only the two kernels.
    pub keepalive_idle: Duration,
    /// `TCP_USER_TIMEOUT`: the longest time for which sent data may stay unacknowledged.
    pub user_timeout: Duration,
}

impl FailureDetection {
    /// TCP retransmits 0.2, 0.6, 1.4 and 3 s after a loss. Closing at 3 s and dialing again keeps the
    /// longest wait after a partition heals at 1.6 s.
    pub const FAST: Self =
        Self { keepalive_idle: Duration::from_secs(1), user_timeout: Duration::from_secs(3) };
    /// For the many connections that are usually idle.
    pub const IDLE: Self = Self { keepalive_idle: Duration::from_secs(15), ..Self::FAST };
    /// For remote ends that may stop reading for a while: a closed window counts as unacknowledged data.
    pub const SLOW: Self =
        Self { keepalive_idle: Duration::from_secs(15), user_timeout: Duration::from_secs(30) };
}

pub(crate) fn configure_socket(stream: &TcpStream, detection: FailureDetection) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(detection.user_timeout))?;
    // BBR paces each burst at the rate of the quiet period before it, which delays the blocks of a new term.
    // The system's default stays if cubic is not permitted. See `journal/reference-cluster.md`.
    #[cfg(target_os = "linux")]
    let _ = socket.set_tcp_congestion(b"cubic");
    socket.set_tcp_keepalive(
        &TcpKeepalive::new().with_time(detection.keepalive_idle).with_interval(Duration::from_secs(1)),
    )
}

/// Binds `address` (`host:port`) on the current runtime.
pub(crate) fn bind_listener(address: &str) -> Result<(TcpListener, SocketAddr), StartError> {
    let bind = || {
        let resolved = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let listener = open_listener(resolved)?;
        listener.local_addr().map(|local_address| (listener, local_address))
    };
    bind().map_err(|error| StartError::Bind { address: address.to_owned(), error })
}

/// Listens on the current runtime. `[::]` accepts IPv4 too, whatever the system's default.
pub fn open_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    if address.is_ipv6() {
        SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Dialing sockets set `SO_REUSEADDR` too. Otherwise one whose ephemeral port equals the port of a
/// stopped node on the same machine would keep that node from binding it again.
pub(crate) fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

/// Registers `stream` with the reactor of `runtime`, so that its readiness wakes that thread directly.
pub(crate) fn move_to_runtime(stream: &mut TcpStream, runtime: &Handle) -> io::Result<()> {
    let duplicate = SockRef::from(&*stream).try_clone()?;
    let _context = runtime.enter();
    *stream = TcpStream::from_std(duplicate.into())?;
    Ok(())
}
