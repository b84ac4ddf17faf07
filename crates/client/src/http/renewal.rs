//! Renews stored receipts through a gateway.

use attestlog_types::VerifyError;
use attestlog_types::renewal::RenewedHeader;
use attestlog_types::wire::{Answer, BlockSelector, Query};

use super::error::ServerError;
use super::server::Server;
use super::{Client, ClientError};
use crate::{RenewalError, check_receipt_in_log, renew_receipt};

impl Server {
    async fn fetch_renewal(&self, height: u64) -> Result<RenewedHeader, ServerError> {
        let renewed = match self.send_query(0, false, Query::Renewal { height }).await? {
            Answer::Renewal(renewed) if renewed.header.height == height => *renewed,
            _ => return Err(ServerError::new_mismatch()),
        };
        match renewed.renewal.verify_header(&self.trust.verifier.get_epochs(), &renewed.header) {
            // An epoch has begun during the request.
            Err(error @ (VerifyError::UnknownEpoch { .. } | VerifyError::RetiredKeys { .. })) => {
                Err(ServerError::new_unavailable(error.to_string()))
            }
            result => Ok(result.map(|()| renewed)?),
        }
    }

    /// The inner error is the receipt's, which no other server changes.
    async fn renew_receipt(&self, receipt: &[u8]) -> Result<Result<Vec<u8>, ClientError>, ServerError> {
        // No later epoch proof does not show that there is none. A fresh head does.
        self.fetch_header(0, true, BlockSelector::Latest).await?;
        let epochs = self.trust.verifier.get_epochs();
        let mut result = renew_receipt(&epochs, receipt, |height| self.fetch_renewal(height)).await;
        if result.as_ref().is_ok_and(|renewed| renewed == receipt) {
            let read_header = |height| async move {
                self.fetch_retained_header(height).await.map_err(RenewalError::Source)
            };
            result = check_receipt_in_log(receipt, read_header).await.and(result);
        }
        match result {
            Err(RenewalError::Source(error)) => Err(error),
            // The server may have withheld epoch proofs.
            Err(RenewalError::Invalid(error @ VerifyError::UnknownEpoch { .. })) => {
                Err(ServerError::new_unavailable(error.to_string()))
            }
            result => Ok(result.map_err(|error| ClientError::Verification(error.to_string()))),
        }
    }
}

impl Client {
    /// Returns a receipt of the same entries that the latest verifiers have signed, or `receipt` if it is still valid.
    /// One that is not in the log fails with [`ClientError::Verification`]. It needs a gateway.
    pub async fn renew_receipt(&self, receipt: &[u8]) -> Result<Vec<u8>, ClientError> {
        let gateways = &self.shared.gateways;
        if gateways.servers.is_empty() {
            return Err(ClientError::Invalid("a renewal needs a gateway, and gateway_urls is empty".into()));
        }
        // The readers begin with the gateways, and their failures do not delay submissions.
        let pool =
            super::ServerPool { servers: self.shared.readers.servers[..gateways.servers.len()].to_vec() };
        pool.run_read(self.create_deadline(), |server, _| server.renew_receipt(receipt)).await?
    }
}
