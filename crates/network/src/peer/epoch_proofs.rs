//! Exchanges epoch proofs outside the mesh, for a node whose known keys may all have been retired.
//!
//! The proofs verify by themselves, so the dialer accepts any listener. The listener serves the keys of every epoch.

use attestlog_types::{Budget, Hash, SigningKey};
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
pub(super) const PROOF_BUDGET: Budget = Budget::new(4_000_000, 2_000_000);

/// Returns the result of `PeerHandler::encode_epoch_proofs` on the node at `address`.
pub async fn fetch_epoch_proofs(
    address: &str,
    cluster_id: Hash,
    key: &SigningKey,
    from_epoch: u64,
) -> Result<Bytes, ConnectError> {
    let connector =
        &create_connector(key).map_err(|error| ConnectError::Tls(std::io::Error::other(error)))?;
    let dialer = Dialer { connector, cluster_id, expected_keys: &[], detection: FailureDetection::FAST };
    let (mut stream, _): (_, SessionId) =
        dialer.dial(address, PeerRequest::EpochProofs { from_epoch }).await?;
    limit_handshake_time(async {
        Ok(FrameDecoder::new(MAX_REPLY_BYTES).read_frame(&mut stream).await?.payload)
    })
    .await
}

/// Closes the connection instead if the budget is exhausted. The dialer then asks another node.
pub(super) async fn send_proofs(
    mesh: &Mesh,
    mut stream: SecureStream,
    proofs: Vec<u8>,
) -> Result<(), ConnectError> {
    if !mesh.proof_budget.lock().try_charge(proofs.len() as u64, mesh.get_monotonic_us()) {
        return Ok(());
    }
    limit_handshake_time(async { Ok(write_message(&mut stream, proofs).await?) }).await
}
