//! Signed denials of an account, for a caller that does not trust this process.

use attestlog_types::account_denial::{AccountDenial, DenialRequest};
use attestlog_types::wire::{Answer, Query, QueryReply};

use super::failover::{Candidates, Verdict};
use super::{Reader, check_match, check_min_height, make_mismatch_error};
use crate::ReadError;

impl Reader {
    /// Returns the verified denials of a blocking set. An account that exists gives [`ReadError::Unconfirmed`].
    pub async fn collect_account_denials(
        &self,
        request: DenialRequest,
    ) -> Result<Vec<AccountDenial>, ReadError> {
        self.ensure_fresh().await?;
        loop {
            let (committee, min_height) = (self.get_committee(), self.get_min_height());
            let (mut denials, mut stake) = (Vec::new(), 0);
            let judge = |node, reply: QueryReply| {
                let Answer::AccountDenials(mut answer) = reply.answer else {
                    return Err(make_mismatch_error());
                };
                if let Some(denial) = answer.pop() {
                    check_match(denial.verifier == node)?;
                    check_min_height(denial.height, min_height)?;
                    denial.verify(&committee, &request)?;
                    stake += committee.get_stake(node);
                    denials.push(denial);
                }
                Ok(if committee.is_blocking(stake) { Verdict::Accept(()) } else { Verdict::AskVerifiers })
            };
            if self
                .query_committee(
                    &committee,
                    min_height,
                    Query::AccountDenials(request),
                    Candidates::All,
                    judge,
                )
                .await?
                .is_some()
            {
                return Ok(denials);
            }
        }
    }
}
