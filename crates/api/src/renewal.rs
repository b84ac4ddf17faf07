//! Renews an encoded receipt through a service's `Query::Renewal`, which only a gateway answers.

use attestlog_client::RenewalError;
use attestlog_types::wire::{Answer, Query, QueryError};

use crate::ApiState;
use crate::service::make_mismatch_error;

impl ApiState {
    /// Returns `receipt` if it is valid in the latest epoch, and otherwise its renewed form.
    pub async fn renew_receipt(&self, receipt: &[u8]) -> Result<Vec<u8>, RenewalError<QueryError>> {
        let service = self.get_service();
        let renew_header = |height| async move {
            match service.run_query(0, Query::Renewal { height }).await?.answer {
                Answer::Renewal(renewed) => Ok(*renewed),
                _ => Err(make_mismatch_error()),
            }
        };
        attestlog_client::renew_receipt(&service.get_epochs(), receipt, renew_header).await
    }
}
