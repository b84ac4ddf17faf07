//! Serves `attestlog recover` outside the mesh, because it asks nodes of any incarnation and needs no node's port.

use std::sync::Arc;
use std::time::Duration;

use attestlog_types::{Hash, PublicKey, SigningKey};
use bytes::Bytes;
use tokio::time::timeout;

use super::mesh::{Mesh, PeerRequest};
use crate::dissemination::SessionId;
use crate::error::ConnectError;
use crate::frame::FrameDecoder;
use crate::handshake::{Dialer, SecureStream, write_message};
use crate::socket::FailureDetection;
use crate::tls::{create_connector, get_remote_key};

/// A report holds the blocks that are not final yet.
const MAX_RECOVERY_REPORT_BYTES: usize = 128 << 20;
const SEND_TIMEOUT: Duration = Duration::from_secs(20);
/// Between two reports, so that a faulty member cannot keep a node busy with them.
const PAUSE: Duration = Duration::from_millis(20);

/// Returns the key of the node at `address`, and its result of `PeerHandler::encode_recovery_report`. The caller sets a
/// timeout.
pub async fn fetch_recovery_report(
    address: &str,
    cluster_id: Hash,
    key: &SigningKey,
) -> Result<(PublicKey, Bytes), ConnectError> {
    let connector =
        &create_connector(key).map_err(|error| ConnectError::Tls(std::io::Error::other(error)))?;
    let dialer = Dialer { connector, cluster_id, expected_keys: &[], detection: FailureDetection::SLOW };
    let (mut stream, _): (_, SessionId) = dialer.dial(address, PeerRequest::RecoveryReport).await?;
    let remote_key = get_remote_key(stream.get_ref().1).expect("the dialer has checked that there is one");
    Ok((remote_key, FrameDecoder::new(MAX_RECOVERY_REPORT_BYTES).read_frame(&mut stream).await?.payload))
}

pub(super) async fn send_report(mesh: Arc<Mesh>, mut stream: SecureStream) -> Result<(), ConnectError> {
    let _lock = mesh.report_lock.lock().await;
    let handler = mesh.handler.clone();
    let report = tokio::task::spawn_blocking(move || handler.encode_recovery_report());
    let report = report.await.map_err(std::io::Error::other)?;
    let result = timeout(SEND_TIMEOUT, write_message(&mut stream, report)).await;
    tokio::time::sleep(PAUSE).await;
    Ok(result.map_err(|_| ConnectError::Timeout { stage: "recovery report", timeout: SEND_TIMEOUT })??)
}
