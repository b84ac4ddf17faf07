//! Examples of every kind of query, and what their answers say.

use std::collections::BTreeSet;

use attestlog_types::account_denial::DenialRequest;
use attestlog_types::attestation::{AttestationRequest, AttestedQuery, hash_answer};
use attestlog_types::history::{HistoryOrder, HistoryQuery};
use attestlog_types::statement::Subject;
use attestlog_types::wire::{Answer, BlockSelector, Query, QueryError, QueryReply, encode_frame};
use attestlog_types::{Hash, NodeIndex, PublicKey};
use borsh::BorshDeserialize;

use crate::scenario::*;

const NONCE: [u8; 16] = [7; 16];

pub enum Handling {
    /// A gateway answers each of these examples from its nodes, and verifies them.
    Verified(Vec<Query>),
    /// The manual says that nothing verifies the answer.
    Unverified,
    /// Only nodes answer.
    Refused,
}

/// No query has it any more.
const RETIRED_TAG: u8 = 9;

pub fn get_kind(query: &Query) -> u8 {
    encode_frame(query)[0]
}

/// Returns one query of each kind, since each decodes from its tag and zeros.
pub fn list_kinds() -> Vec<Query> {
    let decode_query = |tag| Query::deserialize(&mut &[&[tag][..], &[0; 256]].concat()[..]).ok();
    let kinds = Vec::from_iter((0..=u8::MAX).filter_map(decode_query));
    let used_tags = (0..=get_kind(kinds.last().unwrap())).filter(|tag| *tag != RETIRED_TAG);
    assert_eq!(Vec::from_iter(kinds.iter().map(get_kind)), Vec::from_iter(used_tags));
    kinds
}

pub fn classify_kind(kind: &Query, scenario: &Scenario) -> Handling {
    let RecentChanges { payment_id, hold_id, signer_key } = scenario.recent;
    let recent = *scenario.cluster.lock_chain().blocks[RECENT_HEIGHT as usize - 1].get_header();
    let accounts = [1, NEW_ACCOUNT, MISSING_ACCOUNT];
    Handling::Verified(match kind {
        Query::Account { .. } => accounts.map(|id| Query::Account { id, with_proof: true }).into(),
        Query::Accounts { .. } => [&accounts[..1], &accounts[..2], &accounts]
            .map(|ids| Query::Accounts { ids: ids.into(), certificate: None })
            .into(),
        Query::AccountDenials(_) => {
            vec![Query::AccountDenials(DenialRequest { account: MISSING_ACCOUNT, nonce: NONCE })]
        }
        Query::Lookup { .. } => {
            [payment_id, scenario.expired_id].map(|id| Query::Lookup { ids: vec![id] }).into()
        }
        Query::Finality(_) => [
            BlockSelector::Latest,
            BlockSelector::Height(FIRST_PAYMENT_HEIGHT),
            BlockSelector::Height(RECENT_HEIGHT),
            BlockSelector::Height(HEAD_HEIGHT + 1),
            BlockSelector::Position(recent.first_position),
            BlockSelector::TimeUs(recent.timestamp_us),
        ]
        .map(Query::Finality)
        .into(),
        Query::Blocks { .. } => [FIRST_PAYMENT_HEIGHT, RECENT_HEIGHT, HEAD_HEIGHT + 1]
            .map(|from_height| Query::Blocks { from_height, max_bytes: 1, wait_ms: 0 })
            .into(),
        Query::Signer { .. } => vec![Query::Signer { public_key: signer_key }],
        Query::AccountHistory(_) => {
            vec![Query::AccountHistory(HistoryQuery::new(2, HistoryOrder::Ascending, 100))]
        }
        Query::PastBalance { .. } => vec![Query::PastBalance { account: 2, time_us: recent.timestamp_us }],
        Query::Fact { .. } => [Subject::Hold(hold_id), Subject::Account(1)]
            .map(|subject| Query::Fact { subject, height: None, with_signature: false })
            .into(),
        Query::Attestation(_) => {
            let query = AttestedQuery::AccountHistory(HistoryQuery::new(2, HistoryOrder::Ascending, 100));
            vec![Query::Attestation(AttestationRequest { query, min_height: HEAD_HEIGHT })]
        }
        Query::Entries { .. } => vec![Query::Entries { position: recent.first_position, count: 2 }],
        Query::HeaderConfirmations { .. } => vec![Query::HeaderConfirmations { height: RECENT_HEIGHT }],
        Query::EpochProofs { .. } => vec![Query::EpochProofs { from_epoch: 0 }],
        Query::EpochConfirmations { .. } => vec![Query::EpochConfirmations { nonce: NONCE }],
        Query::BoundaryLink { .. } => vec![Query::BoundaryLink { height: FIRST_PAYMENT_HEIGHT }],
        Query::Renewal { .. } => vec![Query::Renewal { height: FIRST_PAYMENT_HEIGHT }],
        Query::FreshnessProof { .. } => vec![Query::FreshnessProof { nonce: NONCE }],
        Query::FreshHead { .. } => vec![Query::FreshHead { nonce: NONCE }],
        Query::Status | Query::Reports => return Handling::Unverified,
        Query::StateManifest { .. }
        | Query::StateChunk { .. }
        | Query::Holdings
        | Query::CommitHeight
        | Query::CommitStatement { .. }
        | Query::Readiness
        | Query::Delays
        | Query::Traces { .. }
        | Query::RenewalSignature { .. }
        | Query::CompactLookup { .. }
        | Query::HeaderPath { .. } => return Handling::Refused,
    })
}

/// Returns a query of the same kind whose answer is valid, but not for `query`.
pub fn change_subject(query: &Query) -> Query {
    let mut other = query.clone();
    match &mut other {
        Query::Account { id, .. }
        | Query::AccountHistory(HistoryQuery { account: id, .. })
        | Query::PastBalance { account: id, .. }
        | Query::Fact { subject: Subject::Account(id), .. } => *id = 3,
        Query::Fact { subject, .. } => *subject = Subject::Account(3),
        Query::Accounts { ids, .. } => *ids = vec![3],
        Query::AccountDenials(request) => request.account = MISSING_ACCOUNT + 1,
        Query::Lookup { ids } | Query::CompactLookup { ids, .. } => ids.clear(),
        Query::Finality(selector) => *selector = BlockSelector::Height(RECENT_HEIGHT - 1),
        Query::Signer { public_key } => *public_key = PublicKey([1; 32]),
        Query::StateManifest { height } => *height = Some(RECENT_HEIGHT),
        Query::StateChunk { height, .. } => *height = RECENT_HEIGHT,
        Query::Entries { position, .. } => *position = u64::from(*position == 0),
        Query::Blocks { from_height: height, .. }
        | Query::HeaderConfirmations { height }
        | Query::BoundaryLink { height }
        | Query::Renewal { height }
        | Query::RenewalSignature { height, .. }
        | Query::HeaderPath { height, .. } => *height = 1 + u64::from(*height == 1),
        Query::Attestation(request) => {
            request.query = AttestedQuery::Fact { subject: Subject::Account(3), height: HEAD_HEIGHT }
        }
        Query::EpochProofs { from_epoch } => *from_epoch += 1,
        Query::EpochConfirmations { nonce }
        | Query::FreshnessProof { nonce }
        | Query::FreshHead { nonce } => *nonce = [8; 16],
        Query::CommitStatement { challenge } => *challenge = Hash::ZERO,
        Query::Status
        | Query::Reports
        | Query::Holdings
        | Query::CommitHeight
        | Query::Readiness
        | Query::Delays
        | Query::Traces { .. } => {}
    }
    other
}

/// Returns what `reply` says, apart from who signed it, or `None` for a failure that the caller can retry.
pub fn describe_reply(
    scenario: &Scenario,
    query: &Query,
    reply: Result<QueryReply, QueryError>,
) -> Option<String> {
    let QueryReply { height, answer } = match reply {
        Ok(reply) => reply,
        Err(QueryError::NotFound(_)) => return Some("not found".into()),
        Err(QueryError::Invalid(_)) => return Some("invalid".into()),
        Err(error @ (QueryError::Pruned(_) | QueryError::Forbidden)) => return Some(format!("{error:?}")),
        Err(
            QueryError::NotReady
            | QueryError::HeightNotReached { .. }
            | QueryError::Unavailable(_)
            | QueryError::PossiblyPruned(_)
            | QueryError::Overloaded,
        ) => return None,
    };
    let (epochs, recent_header) = {
        let chain = scenario.cluster.lock_chain();
        (chain.epochs.clone(), chain.prove_finality(RECENT_HEIGHT).header)
    };
    let committee = epochs.get_latest();
    let sum_stake =
        |verifiers: BTreeSet<NodeIndex>| verifiers.into_iter().map(|it| committee.get_stake(it)).sum();
    let content = match (query, answer) {
        (Query::AccountDenials(request), Answer::AccountDenials(denials)) => {
            let valid =
                denials.iter().filter(|it| it.height == HEAD_HEIGHT && it.verify(committee, request).is_ok());
            committee.is_blocking(sum_stake(valid.map(|it| it.verifier).collect())).to_string()
        }
        (_, Answer::HeaderConfirmations(confirmations)) => {
            let valid = confirmations.iter().filter(|it| it.verify(committee, &recent_header).is_ok());
            committee.is_blocking(sum_stake(valid.map(|it| it.verifier).collect())).to_string()
        }
        (Query::Attestation(request), Answer::Attestation(attestation)) => {
            let answer_hash = hash_answer(&attestation.answer);
            let valid = attestation
                .signatures
                .iter()
                .filter(|it| request.verify_signature(committee, &answer_hash, it).is_ok());
            format!("{} {answer_hash}", committee.is_blocking(sum_stake(valid.map(|it| it.0).collect())))
        }
        (_, Answer::EpochConfirmations(confirmations)) => {
            let valid = confirmations.iter().filter(|it| it.verify(committee, &NONCE).is_ok());
            committee.is_quorum(sum_stake(valid.map(|it| it.verifier).collect())).to_string()
        }
        (_, Answer::FreshnessProof(proof)) => format!("{:?}", proof.verify(committee, &NONCE)),
        (_, Answer::FreshHead { round, head }) => {
            let is_reached = round.verify(committee, &NONCE).map(|bound| bound.is_reached_by(&head.header));
            format!("{is_reached:?} {:?}", epochs.verify_finality(&head))
        }
        (_, Answer::Renewal(renewed)) => {
            format!("{:?} {:?}", renewed.renewal.verify_header(&epochs, &renewed.header), renewed.header)
        }
        (Query::Lookup { ids }, Answer::RelayedLookup(relayed)) => {
            let valid =
                relayed.expiry_proof.iter().filter(|it| it.ids == *ids && it.verify(committee).is_ok());
            let is_expired = committee.is_blocking(sum_stake(valid.map(|it| it.verifier).collect()));
            // Without a proof, the caller sees the id as pending.
            let is_open =
                relayed.answer.receipts.is_empty() && relayed.answer.pruned.is_empty() && !is_expired;
            if is_open && (!relayed.answer.unavailable.is_empty() || *ids == [scenario.expired_id]) {
                return None;
            }
            format!("{is_expired} {:?}", relayed.answer)
        }
        // A reply may have any number of blocks, and any certificate for them.
        (_, Answer::Blocks { blocks, .. }) => format!("{:?}", blocks.first()),
        (Query::Finality(_), Answer::Finality(proof)) => {
            format!("{:?} {:?}", epochs.verify_linked_finality(&proof), proof.header)
        }
        (_, answer) => format!("{answer:?}"),
    };
    Some(format!("height {height}: {content}"))
}
