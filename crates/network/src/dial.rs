//! Connects to whichever address of a name answers, as RFC 8305 does, so that a dead one costs little.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::error::ConnectError;
use crate::socket::create_socket;

/// How long an attempt may take before the next address is tried too.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Resolves `address` (`host:port`), and returns the first connection that succeeds. Each attempt gets `attempt_timeout`.
pub async fn connect_socket(address: &str, attempt_timeout: Duration) -> Result<TcpStream, ConnectError> {
    connect_any(lookup_host(address).await?.collect(), attempt_timeout).await
}

async fn connect_any(
    addresses: Vec<SocketAddr>,
    attempt_timeout: Duration,
) -> Result<TcpStream, ConnectError> {
    let connect = move |address| async move {
        let result = timeout(attempt_timeout, create_socket(address)?.connect(address)).await;
        Ok(result
            .map_err(|_| ConnectError::Timeout { stage: "TCP connection", timeout: attempt_timeout })??)
    };
    let (mut addresses, mut attempts) = (addresses.into_iter(), JoinSet::new());
    let mut last_error = ConnectError::Io(io::ErrorKind::AddrNotAvailable.into());
    loop {
        attempts.extend(addresses.next().map(connect));
        tokio::select! {
            result = attempts.join_next() => match result.transpose().map_err(io::Error::from)? {
                Some(Ok(stream)) => return Ok(stream),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = sleep(ATTEMPT_DELAY), if addresses.len() > 0 => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    const LONG_TIMEOUT: Duration = Duration::from_secs(3600);

    fn bind_socket() -> (TcpSocket, SocketAddr) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = socket.local_addr().unwrap();
        (socket, address)
    }

    #[tokio::test]
    async fn silent_and_refusing_addresses_do_not_hide_a_later_one() {
        // The kernel drops every SYN to a listener whose accept queue is full.
        let (socket, silent_address) = bind_socket();
        let _silent_listener = socket.listen(0).unwrap();
        let _queued_stream = TcpStream::connect(silent_address).await.unwrap();
        let (_socket, refusing_address) = bind_socket();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let live_address = listener.local_addr().unwrap();

        let connecting = connect_any(vec![silent_address, refusing_address, live_address], LONG_TIMEOUT);
        let stream = timeout(Duration::from_secs(30), connecting).await.unwrap().unwrap();
        assert_eq!(stream.peer_addr().unwrap(), live_address);

        let result = connect_any(vec![refusing_address; 2], LONG_TIMEOUT).await;
        assert!(
            matches!(result, Err(ConnectError::Io(error)) if error.kind() == io::ErrorKind::ConnectionRefused)
        );
        let result = connect_any(vec![silent_address], Duration::from_millis(10)).await;
        assert!(matches!(result, Err(ConnectError::Timeout { .. })));
    }
}
