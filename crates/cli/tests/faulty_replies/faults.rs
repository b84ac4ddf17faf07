//! What a faulty node or server does with a query. It holds only the keys of `MINORITY`.

use attestlog_types::NodeIndex;
use attestlog_types::statement::Fact;
use attestlog_types::wire::{Answer, BlockSelector, Query, QueryError, QueryReply};

use crate::chain::Chain;
use crate::cluster::MockReply;
use crate::queries::change_subject;
use crate::scenario::{HEAD_HEIGHT, RECENT_HEIGHT, Scenario};

#[derive(Clone, Debug)]
pub enum Fault {
    /// Valid proofs of the old state.
    OldState,
    /// The same, in a reply that states the head's height.
    OldStateAtHead,
    /// Valid proofs of the epoch that has ended, and no proof of its end.
    OldEpoch,
    /// Valid proofs of a longer log that a restore has replaced. Only for URL callers, since a `Reader` stops at it.
    ReplacedLog,
    Omission,
    /// The valid answer to a query about something else.
    OtherSubject,
    OtherKind,
    Error(QueryError),
    Silence,
}

impl Fault {
    pub fn list_all() -> Vec<Self> {
        let mut faults = vec![Self::OldState, Self::OldStateAtHead, Self::OldEpoch, Self::Omission];
        faults.extend([Self::OtherSubject, Self::OtherKind, Self::Silence, Self::ReplacedLog]);
        // Each variant decodes from its tag and zeros.
        let decode_error =
            |tag| borsh::BorshDeserialize::deserialize(&mut &[&[tag][..], &[0; 64]].concat()[..]).ok();
        faults.extend((0..=u8::MAX).filter_map(decode_error).map(Self::Error));
        faults
    }

    /// Returns the query whose honest reply `build_reply` needs.
    pub fn select_query(&self, query: &Query) -> Query {
        match self {
            Self::OtherSubject => change_subject(query),
            _ => query.clone(),
        }
    }

    pub fn build_reply(
        &self,
        scenario: &Scenario,
        node: NodeIndex,
        query: &Query,
        honest_reply: Result<QueryReply, QueryError>,
    ) -> MockReply {
        let answer_from = |log: &Chain| {
            let mut reply = log.answer_query(node, query)?;
            // The mock signs a round with every verifier's key. A faulty server can only relay an honest one.
            if let Answer::FreshHead { round, .. } = &mut reply.answer
                && let Answer::FreshHead { round: honest_round, .. } = honest_reply.clone()?.answer
            {
                *round = honest_round;
            }
            Ok(reply)
        };
        Some(match self {
            Self::OldState => answer_from(&scenario.old_state),
            Self::OldStateAtHead => {
                answer_from(&scenario.old_state).map(|reply| QueryReply { height: HEAD_HEIGHT, ..reply })
            }
            Self::OldEpoch => answer_from(&scenario.old_epoch),
            // A block by its height is not a fresh read.
            Self::ReplacedLog
                if matches!(query, Query::Accounts { .. } | Query::Finality(BlockSelector::Latest)) =>
            {
                scenario.replaced_log.answer_query(node, query)
            }
            Self::ReplacedLog => honest_reply,
            Self::Omission => honest_reply.map(|mut reply| {
                omit_content(&mut reply.answer);
                reply
            }),
            Self::OtherSubject => honest_reply,
            Self::OtherKind => Ok(QueryReply { height: HEAD_HEIGHT, answer: Answer::Readiness(None) }),
            Self::Error(error) => Err(error.clone()),
            Self::Silence => return None,
        })
    }
}

fn omit_content(answer: &mut Answer) {
    match answer {
        Answer::Account { account, proof, terms_proof } => {
            (*account, *proof, *terms_proof) = (None, None, None)
        }
        Answer::Accounts { proof, .. } => *proof = None,
        Answer::Lookup(answer) => *answer = Default::default(),
        Answer::RelayedLookup(answer) => **answer = Default::default(),
        Answer::Finality(proof) => proof.descendants.clear(),
        Answer::Blocks { blocks, finality } => (*blocks, *finality) = (Vec::new(), None),
        Answer::Signer(signer) => *signer = None,
        Answer::StateManifest { manifest, .. } => manifest.signers.clear(),
        Answer::StateChunk(bytes) => bytes.clear(),
        Answer::AccountHistory { entries, .. } => entries.retain(|logged| logged.height < RECENT_HEIGHT),
        Answer::PastBalance(past) => past.balance = None,
        Answer::Attestation(attestation) => attestation.answer.truncate(1),
        Answer::Statement(statement) => statement.signatures.truncate(1),
        Answer::Reports(reports) => reports.clear(),
        Answer::CommitHeight(height) => *height = 0,
        Answer::CommitStatement(statement) => statement.bound.height = 0,
        Answer::FreshnessProof(proof) | Answer::FreshHead { round: proof, .. } => {
            proof.statements.truncate(1)
        }
        Answer::AccountDenials(denials) => denials.clear(),
        Answer::HeaderConfirmations(confirmations) => confirmations.clear(),
        Answer::EpochConfirmations(confirmations) => confirmations.clear(),
        Answer::Fact { claim, .. } => match &mut claim.fact {
            Fact::Account { state, .. } => *state = None,
            Fact::Hold { hold, .. } => *hold = None,
            Fact::Key { position, .. } => *position = None,
            Fact::BatchRecords { records, .. } => records.clear(),
        },
        Answer::Entries(receipt) => *receipt = None,
        Answer::EpochProofs(proofs) => proofs.clear(),
        Answer::Renewal(renewed) => renewed.renewal.signatures.truncate(1),
        Answer::HeaderPath(path) => path.descendants.clear(),
        // These hold one value, or describe only the node that sends them.
        Answer::RenewalSignature { .. }
        | Answer::Status(_)
        | Answer::Holdings(_)
        | Answer::Readiness(_)
        | Answer::Delays(_)
        | Answer::Traces(_) => {}
    }
}
