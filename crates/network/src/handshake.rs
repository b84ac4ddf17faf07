//! Connection setup, shared by the peer and client ports: TLS, the key check, then one `Hello` frame
//! from the dialer and one `Result<Reply, Rejection>` frame from the listener.

use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use attestlog_types::{Hash, PublicKey};
use borsh::{BorshDeserialize, BorshSerialize};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::dial::connect_socket;
use crate::error::{ConnectError, Rejection};
use crate::frame::{Frame, FrameDecoder, write_frames};
use crate::socket::{FailureDetection, configure_socket};
use crate::tls::get_remote_key;

/// Identifies the frames and messages of the peer and client ports. Both ends must have the same, so raise it in each
/// release that changes them incompatibly. Releases up to 0.3.0 send at most 103, and accept at most 104.
const WIRE_VERSION: u16 = 200;
/// Includes one SYN retransmission (after 1 s) but not the later ones, whose back-off would delay
/// reconnection after a partition.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1800);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_HELLO_BYTES: usize = 4096;
/// rustls asks its socket for 4 KiB at a time. This buffer turns that into one system call for 16 reads.
const READ_BUFFER_BYTES: usize = 64 << 10;
/// The ciphertext that rustls may hold, which is also the size of one write system call.
const WRITE_BUFFER_BYTES: usize = 256 << 10;

pub(crate) type SecureStream = TlsStream<BufReader<TcpStream>>;

#[derive(BorshSerialize, BorshDeserialize)]
struct Hello<Request> {
    /// The dialer's `WIRE_VERSION`. It is first in every version.
    version: u16,
    cluster_id: Hash,
    request: Request,
}

/// The dialer's side of the handshake.
pub(crate) struct Dialer<'a> {
    pub connector: &'a TlsConnector,
    pub cluster_id: Hash,
    /// The listener must prove one of these. Without any, the caller must not rely on who answers.
    pub expected_keys: &'a [PublicKey],
    pub detection: FailureDetection,
}

impl Dialer<'_> {
    /// Connects to `address`, and sends `request` only once the listener has proved an expected key.
    pub async fn dial<Reply: BorshDeserialize>(
        &self,
        address: &str,
        request: impl BorshSerialize,
    ) -> Result<(SecureStream, Reply), ConnectError> {
        let socket = connect_socket(address, CONNECT_TIMEOUT).await?;
        configure_socket(&socket, self.detection)?;
        limit_handshake_time(async {
            let mut stream = self.connect_tls(socket).await?;
            let hello = Hello { version: WIRE_VERSION, cluster_id: self.cluster_id, request };
            write_message(&mut stream, borsh::to_vec(&hello)?).await?;
            let frame = FrameDecoder::new(MAX_HELLO_BYTES).read_frame(&mut stream).await?;
            let reply: Result<Reply, Rejection> = borsh::from_slice(&frame.payload)?;
            Ok((stream, reply?))
        })
        .await
    }

    async fn connect_tls(&self, socket: TcpStream) -> Result<SecureStream, ConnectError> {
        // rustls requires a server name, which is neither sent nor checked.
        let name = IpAddr::from(Ipv4Addr::UNSPECIFIED).into();
        let socket = BufReader::with_capacity(READ_BUFFER_BYTES, socket);
        let mut stream = self.connector.connect(name, socket).await.map_err(ConnectError::Tls)?;
        let connection = stream.get_mut().1;
        connection.set_buffer_limit(Some(WRITE_BUFFER_BYTES));
        match get_remote_key(connection) {
            Some(actual) => match self.expected_keys {
                [expected, ..] if !self.expected_keys.contains(&actual) => {
                    Err(ConnectError::WrongKey { expected: *expected, actual })
                }
                _ => Ok(stream.into()),
            },
            None => Err(ConnectError::Tls(io::Error::other("the listener presented no key"))),
        }
    }
}

/// The listener's side of the handshake. `admit` gets the dialer's proven key and its request, and
/// returns the reply and a value for the caller.
pub(crate) async fn accept_connection<Request: BorshDeserialize, Reply: BorshSerialize, Admitted>(
    socket: TcpStream,
    acceptor: &TlsAcceptor,
    cluster_id: Hash,
    admit: impl FnOnce(Option<PublicKey>, Request) -> Result<(Reply, Admitted), Rejection>,
) -> Result<(SecureStream, Admitted), ConnectError> {
    configure_socket(&socket, FailureDetection::SLOW)?;
    limit_handshake_time(async {
        let socket = BufReader::with_capacity(READ_BUFFER_BYTES, socket);
        let mut stream = acceptor.accept(socket).await.map_err(ConnectError::Tls)?;
        stream.get_mut().1.set_buffer_limit(Some(WRITE_BUFFER_BYTES));
        let remote_key = get_remote_key(stream.get_ref().1);
        let mut stream = SecureStream::from(stream);
        let frame = FrameDecoder::new(MAX_HELLO_BYTES).read_frame(&mut stream).await?;
        let decision = parse_hello(&frame.payload, cluster_id).and_then(|request| admit(remote_key, request));
        let reply = borsh::to_vec(&decision.as_ref().map(|(reply, _)| reply))?;
        write_message(&mut stream, reply).await?;
        Ok((stream, decision?.1))
    })
    .await
}

fn parse_hello<Request: BorshDeserialize>(bytes: &[u8], cluster_id: Hash) -> Result<Request, Rejection> {
    let version = u16::deserialize(&mut &bytes[..]).map_err(|_| Rejection::MalformedHello)?;
    if version != WIRE_VERSION {
        return Err(Rejection::UnsupportedVersion { expected: WIRE_VERSION, actual: version });
    }
    let hello: Hello<Request> = borsh::from_slice(bytes).map_err(|_| Rejection::MalformedHello)?;
    if hello.cluster_id != cluster_id {
        return Err(Rejection::OtherCluster { expected: cluster_id, actual: hello.cluster_id });
    }
    Ok(hello.request)
}

pub(crate) async fn write_message(stream: &mut SecureStream, message: Vec<u8>) -> io::Result<()> {
    write_frames(stream, &[Frame::from_payload(message.into())]).await
}

pub(crate) async fn limit_handshake_time<T>(
    handshake: impl Future<Output = Result<T, ConnectError>>,
) -> Result<T, ConnectError> {
    let timeout = ConnectError::Timeout { stage: "handshake", timeout: HANDSHAKE_TIMEOUT };
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await.unwrap_or(Err(timeout))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_is_checked_before_the_rest_of_the_hello() {
        let parse = |version: u16| parse_hello::<u8>(&version.to_le_bytes(), Hash::ZERO);
        for actual in [1, 2, 102, 103, WIRE_VERSION - 1, WIRE_VERSION + 1] {
            assert_eq!(parse(actual), Err(Rejection::UnsupportedVersion { expected: WIRE_VERSION, actual }));
        }
        assert_eq!(parse(WIRE_VERSION), Err(Rejection::MalformedHello));
        assert_eq!(parse_hello::<u8>(&[], Hash::ZERO), Err(Rejection::MalformedHello));
    }

    #[test]
    fn rejection_from_release_0_3_0_decodes_and_names_the_upgrade_step() {
        let reply: Result<(), Rejection> = borsh::from_slice(&[0, 0, 103, 0, 200, 0]).unwrap();
        let message = reply.unwrap_err().to_string();
        assert!(message.starts_with("the listener has wire version 103, the dialer 200"), "{message}");
        assert!(message.contains("stop the whole cluster once"), "{message}");
    }
}
