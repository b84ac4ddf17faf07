//! Collects the signatures of a blocking set or a quorum.

use std::collections::BTreeMap;

use attestlog_types::account_denial::{AccountDenial, DenialRequest};
use attestlog_types::epoch::EpochConfirmation;
use attestlog_types::header_confirmation::HeaderConfirmation;
use attestlog_types::wire::{Answer, BlockSelector, Query, QueryReply};
use attestlog_types::{Committee, NodeIndex, Signature};
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, timeout_at};

use super::{Candidates, Reader, Transport, Verdict, check_min_height, make_mismatch_error};
use crate::verifier::check_statement_count;
use crate::{NodeError, ReadError};

impl<T: Transport> Reader<T> {
    /// Returns the verified denials of a blocking set. An account that exists gives [`ReadError::Unconfirmed`].
    pub async fn collect_account_denials(
        &self,
        request: DenialRequest,
    ) -> Result<Vec<AccountDenial>, ReadError> {
        self.ensure_fresh().await?;
        let min_height = self.get_min_height();
        let parse = |answer| if let Answer::AccountDenials(denials) = answer { Some(denials) } else { None };
        let verify = |committee: &Committee, denial: &AccountDenial| {
            check_min_height(denial.height, min_height)?;
            Ok(denial.verify(committee, &request).map(|()| denial.verifier)?)
        };
        self.collect_statements(
            min_height,
            Query::AccountDenials(request),
            Committee::is_blocking,
            parse,
            verify,
        )
        .await
    }

    /// Returns the verified confirmations of a blocking set for the header at `height`.
    pub async fn collect_header_confirmations(
        &self,
        height: u64,
    ) -> Result<Vec<HeaderConfirmation>, ReadError> {
        let header = self.read_finality(BlockSelector::Height(height)).await?.header;
        let parse = |answer| if let Answer::HeaderConfirmations(list) = answer { Some(list) } else { None };
        let verify = |committee: &Committee, it: &HeaderConfirmation| {
            Ok(it.verify(committee, &header).map(|()| it.verifier)?)
        };
        self.collect_statements(
            height,
            Query::HeaderConfirmations { height },
            Committee::is_blocking,
            parse,
            verify,
        )
        .await
    }

    /// Returns the verified confirmations of a quorum that its epoch had not ended after the caller drew `nonce`.
    pub async fn collect_epoch_confirmations(
        &self,
        nonce: [u8; 16],
    ) -> Result<Vec<EpochConfirmation>, ReadError> {
        let parse = |answer| if let Answer::EpochConfirmations(list) = answer { Some(list) } else { None };
        let verify = |committee: &Committee, it: &EpochConfirmation| {
            Ok(it.verify(committee, &nonce).map(|()| it.verifier)?)
        };
        let min_height = self.get_committee().get_base_header().height;
        self.collect_statements(
            min_height,
            Query::EpochConfirmations { nonce },
            Committee::is_quorum,
            parse,
            verify,
        )
        .await
    }

    /// A node answers with its own statement, and a gateway with a whole set. `verify` returns the signer.
    async fn collect_statements<S>(
        &self,
        min_height: u64,
        query: Query,
        is_enough: fn(&Committee, u64) -> bool,
        parse: fn(Answer) -> Option<Vec<S>>,
        verify: impl Fn(&Committee, &S) -> Result<NodeIndex, NodeError>,
    ) -> Result<Vec<S>, ReadError> {
        loop {
            let (committee, mut statements) = (self.get_committee(), BTreeMap::new());
            let judge = |_, reply: QueryReply| {
                let list = parse(reply.answer).ok_or_else(make_mismatch_error)?;
                check_statement_count(list.len(), 1)?;
                for statement in list {
                    statements.insert(verify(&committee, &statement)?, statement);
                }
                let stake = statements.keys().map(|signer| committee.get_stake(*signer)).sum();
                Ok(if is_enough(&committee, stake) { Verdict::Accept(()) } else { Verdict::AskVerifiers })
            };
            // Without a result, the committee has changed.
            if self.query_committee(&committee, min_height, &query, Candidates::All, judge).await?.is_some() {
                return Ok(statements.into_values().collect());
            }
        }
    }
}

/// Asks every verifier through `request`, which returns a value and its verified signature. Returns the value that a
/// quorum has signed with those signatures in ascending order, or else the highest stake that has signed one value.
pub(super) async fn collect_quorum<V: PartialEq, F: Future<Output = Result<(V, Signature), NodeError>>>(
    committee: &Committee,
    deadline: Instant,
    request: impl Fn(NodeIndex) -> F,
) -> Result<(V, Vec<(NodeIndex, Signature)>), u64> {
    let requests = committee.get_verifiers().map(|node| (node, request(node)));
    let mut replies: FuturesUnordered<_> =
        requests.map(|(node, reply)| async move { (node, reply.await) }).collect();
    let (mut signed_values, mut best_stake, mut pending_stake) =
        (BTreeMap::new(), 0, committee.get_total_stake());
    while committee.is_quorum(best_stake + pending_stake)
        && let Ok(Some((node, reply))) = timeout_at(deadline, replies.next()).await
    {
        pending_stake -= committee.get_stake(node);
        let Ok(signed_value) = reply else { continue };
        signed_values.insert(node, signed_value);
        let agreeing = signed_values.iter().filter(|(_, (value, _))| *value == signed_values[&node].0);
        let signatures = Vec::from_iter(agreeing.map(|(signer, (_, signature))| (*signer, *signature)));
        best_stake = best_stake.max(signatures.iter().map(|(signer, _)| committee.get_stake(*signer)).sum());
        if committee.is_quorum(best_stake) {
            return Ok((signed_values.remove(&node).expect("it was inserted above").0, signatures));
        }
    }
    Err(best_stake)
}
