//! Renews an encoded receipt through a service's `Query::Renewal`, which only a gateway answers.

use attestlog_client::RenewalError;
use attestlog_types::VerifyError;
use attestlog_types::wire::{Answer, BlockSelector, Query, QueryError};

use crate::ApiState;
use crate::service::make_mismatch_error;

impl ApiState {
    /// Returns `receipt` if it is valid in the latest epoch, and otherwise its renewed form. Fails if the log lacks it.
    pub async fn renew_receipt(&self, receipt: &[u8]) -> Result<Vec<u8>, RenewalError<QueryError>> {
        let service = self.get_service();
        let renew_header = |height| async move {
            match service.run_query(0, Query::Renewal { height }).await?.answer {
                Answer::Renewal(renewed) => Ok(*renewed),
                _ => Err(make_mismatch_error()),
            }
        };
        let read_header = |height| async move {
            match service
                .run_query(0, Query::Finality(BlockSelector::Height(height)))
                .await
                .map(|reply| reply.answer)
            {
                Ok(Answer::Finality(proof)) => Ok(Some(proof.header)),
                Ok(_) => Err(RenewalError::Source(make_mismatch_error())),
                Err(QueryError::Pruned(_)) => Ok(None),
                Err(QueryError::NotFound(_)) => Err(RenewalError::Invalid(VerifyError::NotInLog { height })),
                Err(error) => Err(RenewalError::Source(error)),
            }
        };
        let renewed = attestlog_client::renew_receipt(&service.get_epochs(), receipt, renew_header).await?;
        if renewed == receipt {
            attestlog_client::check_receipt_in_log(receipt, read_header).await?;
        }
        Ok(renewed)
    }
}
