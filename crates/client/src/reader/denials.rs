//! Signed statements of a blocking set or a quorum, for a caller that does not trust this process.

use attestlog_types::account_denial::{AccountDenial, DenialRequest};
use attestlog_types::epoch::EpochConfirmation;
use attestlog_types::header_confirmation::HeaderConfirmation;
use attestlog_types::wire::{Answer, BlockSelector, Query, QueryReply};
use attestlog_types::{Committee, NodeIndex};

use super::failover::{Candidates, Verdict};
use super::{Reader, check_match, check_min_height, make_mismatch_error};
use crate::{NodeError, ReadError};

impl Reader {
    /// Returns the verified denials of a blocking set. An account that exists gives [`ReadError::Unconfirmed`].
    pub async fn collect_account_denials(
        &self,
        request: DenialRequest,
    ) -> Result<Vec<AccountDenial>, ReadError> {
        self.ensure_fresh().await?;
        let min_height = self.get_min_height();
        let take_denial = |committee: &Committee, answer| {
            let Answer::AccountDenials(mut denials) = answer else { return Err(make_mismatch_error()) };
            let Some(denial) = denials.pop() else { return Ok(None) };
            check_min_height(denial.height, min_height)?;
            denial.verify(committee, &request)?;
            Ok(Some((denial.verifier, denial)))
        };
        self.collect_statements(
            min_height,
            Query::AccountDenials(request),
            Committee::is_blocking,
            take_denial,
        )
        .await
    }

    /// Returns the verified confirmations of a blocking set for the header at `height`.
    pub async fn collect_header_confirmations(
        &self,
        height: u64,
    ) -> Result<Vec<HeaderConfirmation>, ReadError> {
        let header = self.read_finality(BlockSelector::Height(height)).await?.header;
        let take_confirmation = |committee: &Committee, answer| {
            let Answer::HeaderConfirmations(mut confirmations) = answer else {
                return Err(make_mismatch_error());
            };
            let Some(confirmation) = confirmations.pop() else { return Ok(None) };
            confirmation.verify(committee, &header)?;
            Ok(Some((confirmation.verifier, confirmation)))
        };
        self.collect_statements(
            height,
            Query::HeaderConfirmations { height },
            Committee::is_blocking,
            take_confirmation,
        )
        .await
    }

    /// Returns the verified confirmations of a quorum that its epoch had not ended after the caller drew `nonce`.
    pub async fn collect_epoch_confirmations(
        &self,
        nonce: [u8; 16],
    ) -> Result<Vec<EpochConfirmation>, ReadError> {
        let take_confirmation = |committee: &Committee, answer| {
            let Answer::EpochConfirmations(mut confirmations) = answer else {
                return Err(make_mismatch_error());
            };
            let Some(confirmation) = confirmations.pop() else { return Ok(None) };
            confirmation.verify(committee, &nonce)?;
            Ok(Some((confirmation.verifier, confirmation)))
        };
        let min_height = self.get_committee().get_base_header().height;
        self.collect_statements(
            min_height,
            Query::EpochConfirmations { nonce },
            Committee::is_quorum,
            take_confirmation,
        )
        .await
    }

    /// `take_statement` returns the verified statement in a node's answer, if it has one, with its signer.
    async fn collect_statements<T>(
        &self,
        min_height: u64,
        query: Query,
        is_enough: fn(&Committee, u64) -> bool,
        take_statement: impl Fn(&Committee, Answer) -> Result<Option<(NodeIndex, T)>, NodeError>,
    ) -> Result<Vec<T>, ReadError> {
        loop {
            let (committee, mut statements, mut stake) = (self.get_committee(), Vec::new(), 0);
            let judge = |node, reply: QueryReply| {
                if let Some((signer, statement)) = take_statement(&committee, reply.answer)? {
                    check_match(signer == node)?;
                    stake += committee.get_stake(node);
                    statements.push(statement);
                }
                Ok(if is_enough(&committee, stake) { Verdict::Accept(()) } else { Verdict::AskVerifiers })
            };
            let result =
                self.query_committee(&committee, min_height, query.clone(), Candidates::All, judge).await?;
            // Without a result, the epoch has changed.
            if result.is_some() {
                return Ok(statements);
            }
        }
    }
}
