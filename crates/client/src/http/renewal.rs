//! Renews stored receipts through a gateway.

use attestlog_types::VerifyError;
use attestlog_types::renewal::RenewedHeader;
use attestlog_types::wire::{Answer, BlockSelector, Query, QueryReply};

use super::{Client, ClientError, HttpReader};
use crate::reader::{Candidates, Verdict};
use crate::verifier::make_mismatch_error;
use crate::{ReadError, RenewalError, check_receipt_in_log, renew_receipt};

impl HttpReader {
    /// Returns the final header at `height` with the signatures of a current quorum, which a gateway collects.
    pub async fn fetch_renewal(&self, height: u64) -> Result<RenewedHeader, ReadError> {
        let judge = |_, reply: QueryReply| match reply.answer {
            Answer::Renewal(renewed) if renewed.header.height == height => {
                renewed.renewal.verify_header(&self.get_epochs(), &renewed.header)?;
                Ok(Verdict::Accept(*renewed))
            }
            _ => Err(make_mismatch_error()),
        };
        self.query_nodes(0, Query::Renewal { height }, Candidates::Servers { are_gateways: true }, judge)
            .await
    }

    /// The inner error is the receipt's, which no other attempt changes.
    async fn renew_receipt(self, receipt: &[u8]) -> Result<Result<Vec<u8>, ClientError>, ReadError> {
        // No later link does not show that there is none. A round does.
        let head_height = self.confirm_fresh_height().await?;
        let mut result =
            renew_receipt(&self.get_epochs(), receipt, |height| self.fetch_renewal(height)).await;
        if result.as_ref().is_ok_and(|renewed| renewed == receipt) {
            let read_header = async |height| {
                if height > head_height {
                    return Err(RenewalError::Invalid(VerifyError::NotInLog { height }));
                }
                match self.read_finality(BlockSelector::Height(height)).await {
                    Err(ReadError::Pruned { is_permanent: true, .. }) => Ok(None),
                    result => result.map(|proof| Some(proof.header)).map_err(RenewalError::Source),
                }
            };
            result = check_receipt_in_log(receipt, read_header).await.and(result);
        }
        match result {
            Err(RenewalError::Source(error)) => Err(error),
            result => Ok(result.map_err(|error| ClientError::Verification(error.to_string()))),
        }
    }
}

impl Client {
    /// Returns a receipt of the same entries that the latest verifiers have signed, or `receipt` if it is still valid.
    /// One that is not in the log fails with [`ClientError::Verification`]. It needs a gateway.
    pub async fn renew_receipt(&self, receipt: &[u8]) -> Result<Vec<u8>, ClientError> {
        if self.shared.gateways.servers.is_empty() {
            return Err(ClientError::Invalid("a renewal needs a gateway, and gateway_urls is empty".into()));
        }
        self.run_read(self.shared.reader.without_log_check(), |reader| reader.renew_receipt(receipt)).await?
    }
}
