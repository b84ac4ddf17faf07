//! A node that censors a signer or lies on the client port.

use std::collections::BTreeMap;
use std::sync::Arc;

use attestlog_api::{QueryService, async_trait};
use attestlog_replica::Replica;
use attestlog_types::epoch::EpochChain;
use attestlog_types::health::NodeSummary;
use attestlog_types::wire::{
    Answer, LookupAnswer, Query, QueryError, QueryReply, ServerMessage, encode_frame,
};
use attestlog_types::{AbsenceStatement, Account, Envelope, NodeIndex, ResultCode};
use bytes::Bytes;
use serde::Deserialize;

use super::get_settings;
use super::intake::FALSE_CREDIT;
use super::sequencer::SequencerFault;
use crate::service::NodeService;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClientLie {
    /// Raises every balance, also inside its proof.
    Balance,
    /// Swaps committed and rejected in every receipt.
    Result,
    /// Denies that any account exists, and signs that every requested id has expired.
    Absence,
}

/// A censored envelope gets no answer.
pub fn is_censored(envelope: &Envelope) -> bool {
    let settings = get_settings();
    let is_censored = settings.censored_signer == Some(envelope.get_signer())
        || settings.sequencer.is_some_and(|fault| fault.censors());
    if is_censored {
        tracing::warn!("censored an envelope");
    }
    is_censored
}

/// Alters a frame of the submission protocol.
pub fn alter_client_frame(frame: Bytes) -> Bytes {
    let settings = get_settings();
    let mut message = borsh::from_slice(&frame).expect("this node encoded the frame");
    match &mut message {
        ServerMessage::Receipt { results, .. } if settings.client_lie == Some(ClientLie::Result) => {
            results.iter_mut().for_each(falsify_result);
        }
        ServerMessage::Credit(credit) if settings.sequencer == Some(SequencerFault::FalseCredit) => {
            *credit = FALSE_CREDIT
        }
        _ => return frame,
    }
    encode_frame(&message)
}

pub struct LyingService {
    pub service: Arc<NodeService>,
    pub replica: Arc<Replica>,
}

#[async_trait]
impl QueryService for LyingService {
    async fn run_query(&self, min_height: u64, query: Query) -> Result<QueryReply, QueryError> {
        let mut reply = self.service.run_query(min_height, query.clone()).await?;
        if let Some(lie) = get_settings().client_lie
            && self.falsify_answer(lie, query, &mut reply.answer)
        {
            tracing::warn!(?lie, "lied to a client");
        }
        Ok(reply)
    }

    async fn survey_nodes(&self) -> BTreeMap<NodeIndex, NodeSummary> {
        self.service.survey_nodes().await
    }

    fn get_epochs(&self) -> EpochChain {
        self.service.get_epochs()
    }

    fn encode_metrics(&self) -> String {
        self.service.encode_metrics()
    }
}

impl LyingService {
    /// Returns whether `lie` applies to `answer`.
    fn falsify_answer(&self, lie: ClientLie, query: Query, answer: &mut Answer) -> bool {
        match (lie, query, answer) {
            (ClientLie::Balance, _, Answer::Account { account, proof, .. }) => {
                let leaf = proof.iter_mut().flat_map(|proof| &mut proof.account.leaf);
                account.iter_mut().map(|state| &mut state.account).chain(leaf).for_each(falsify_balance);
            }
            (ClientLie::Balance, _, Answer::Accounts { proof, .. }) => {
                proof.iter_mut().flat_map(|proof| &mut proof.leaves).flatten().for_each(falsify_balance);
            }
            (ClientLie::Absence, _, Answer::Accounts { proof, .. }) => *proof = None,
            (ClientLie::Result, _, Answer::Lookup(answer)) => {
                let entries = answer.receipts.iter_mut().flat_map(|receipt| &mut receipt.entries);
                entries.for_each(|entry| falsify_result(&mut entry.result));
            }
            (ClientLie::Absence, _, Answer::Account { account, proof, .. }) => {
                (*account, *proof) = (None, None)
            }
            (
                ClientLie::Absence,
                Query::Lookup { ids } | Query::CompactLookup { ids, .. },
                Answer::Lookup(answer),
            ) => {
                let attestlog_types::Membership { committee, own, key, .. } = &*self.replica.get_membership();
                let absence = Some(AbsenceStatement::sign(committee, own.id, key, ids));
                *answer = LookupAnswer { absence, ..LookupAnswer::default() };
            }
            (ClientLie::Balance, _, Answer::AccountHistory { balances, .. }) => {
                balances.iter_mut().flatten().for_each(|balance| *balance += 1_000);
            }
            (ClientLie::Balance, _, Answer::PastBalance(past)) => {
                past.balance.iter_mut().for_each(|(balance, _)| *balance += 1_000);
            }
            (ClientLie::Absence, _, Answer::AccountHistory { entries, balances, .. }) => {
                entries.pop();
                balances.iter_mut().for_each(|balances| balances.truncate(entries.len()));
            }
            (ClientLie::Absence, _, Answer::PastBalance(past)) => past.balance = None,
            _ => return false,
        }
        true
    }
}

pub fn falsify_balance(account: &mut Account) {
    account.balance += 1_000;
}

fn falsify_result(result: &mut ResultCode) {
    let is_committed = *result == ResultCode::Committed;
    *result = if is_committed { ResultCode::InsufficientFunds } else { ResultCode::Committed };
}
