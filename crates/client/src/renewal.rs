//! Renews one encoded receipt, through any source of renewals.

use attestlog_types::epoch::EpochChain;
use attestlog_types::renewal::RenewedHeader;
use attestlog_types::stored_proof::StoredProof;
use attestlog_types::{Header, RangeReceipt, VerifyError};

#[derive(Debug, thiserror::Error)]
pub enum RenewalError<E> {
    #[error("the receipt is malformed: {0}")]
    Malformed(std::io::Error),
    #[error("the receipt is invalid: {0}")]
    Invalid(VerifyError),
    #[error(transparent)]
    Source(E),
}

/// Returns `receipt` if it is valid under `epochs`, and otherwise its renewed form. `renew_header` takes a height and
/// returns a verified renewal, as [`Reader::renew_header`](crate::Reader::renew_header) does.
pub async fn renew_receipt<E, F: Future<Output = Result<RenewedHeader, E>>>(
    epochs: &EpochChain,
    receipt: &[u8],
    renew_header: impl FnOnce(u64) -> F,
) -> Result<Vec<u8>, RenewalError<E>> {
    let stored = StoredProof::<RangeReceipt>::decode(receipt).map_err(RenewalError::Malformed)?;
    if !stored.needs_renewal(epochs).map_err(RenewalError::Invalid)? {
        return Ok(receipt.to_vec());
    }
    let renewed = renew_header(stored.get_height()).await.map_err(RenewalError::Source)?;
    Ok(stored.replace_finality(renewed.into()).map_err(RenewalError::Invalid)?.encode())
}

/// Fails if the log has another block than `receipt`, whose certificate stays valid if a recovery of release 0.3.0 or
/// earlier has dropped it. `read_header` takes a height and returns its verified header, or `None` if it is pruned.
pub async fn check_receipt_in_log<E, F: Future<Output = Result<Option<Header>, RenewalError<E>>>>(
    receipt: &[u8],
    read_header: impl FnOnce(u64) -> F,
) -> Result<(), RenewalError<E>> {
    let stored = StoredProof::<RangeReceipt>::decode(receipt).map_err(RenewalError::Malformed)?;
    let height = stored.get_height();
    match read_header(height).await? {
        Some(header) if header != stored.proof.finality.header => {
            Err(RenewalError::Invalid(VerifyError::NotInLog { height }))
        }
        _ => Ok(()),
    }
}
