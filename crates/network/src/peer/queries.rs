//! Single requests outside the mesh, for a node that may know no current key or be of another incarnation.
//!
//! The replies verify by themselves, so the dialer accepts any listener.

use attestlog_types::{Budget, Hash, SigningKey};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::mesh::{Mesh, PeerRequest};
use crate::dissemination::SessionId;
use crate::error::ConnectError;
use crate::frame::FrameDecoder;
use crate::handshake::{Dialer, SecureStream, limit_handshake_time, write_message};
use crate::socket::FailureDetection;
use crate::tls::create_connector;

const MAX_REPLY_BYTES: usize = 4 << 20;
/// The bytes for all requests together. A retired key may have leaked, and must not take the members' bandwidth.
pub(super) const QUERY_BUDGET: Budget = Budget::new(4_000_000, 2_000_000);

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerQuery {
    EpochProofs { from_epoch: u64 },
    Incarnation { challenge: Hash },
    Head,
}

/// Returns the result of `PeerHandler::answer_query` on the node at `address`.
pub async fn query_peer(
    address: &str,
    cluster_id: Hash,
    key: &SigningKey,
    query: PeerQuery,
) -> Result<Bytes, ConnectError> {
    let connector =
        &create_connector(key).map_err(|error| ConnectError::Tls(std::io::Error::other(error)))?;
    let dialer = Dialer { connector, cluster_id, expected_keys: &[], detection: FailureDetection::FAST };
    let (mut stream, _): (_, SessionId) = dialer.dial(address, PeerRequest::Query(query)).await?;
    limit_handshake_time(async {
        Ok(FrameDecoder::new(MAX_REPLY_BYTES).read_frame(&mut stream).await?.payload)
    })
    .await
}

/// Closes the connection instead if the budget is exhausted. The dialer then asks another node.
pub(super) async fn send_answer(
    mesh: &Mesh,
    mut stream: SecureStream,
    answer: Vec<u8>,
) -> Result<(), ConnectError> {
    if !mesh.query_budget.lock().try_charge(answer.len() as u64, mesh.get_monotonic_us()) {
        return Ok(());
    }
    limit_handshake_time(async { Ok(write_message(&mut stream, answer).await?) }).await
}
