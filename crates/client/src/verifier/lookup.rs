//! What the replies to lookups and submissions prove about ids.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use attestlog_types::wire::{MAX_LOOKUP_IDS, RelayedAnswer, encode_frame};
use attestlog_types::{AbsenceStatement, BlockReceipt, Committee, Genesis, NodeIndex, TransferId};
use bytes::Bytes;

use super::{KnownBlocks, ProofVerifier, check_statement_count, is_blocking_set, is_same_committee};
use crate::{LookupResult, NodeError, Receipt, UnknownReason};

/// An outcome with its receipt in both forms.
#[derive(Clone)]
pub(crate) struct ProvenOutcome {
    pub receipt: Receipt,
    /// The canonical `RangeReceipt` of this entry alone. Only the outcomes of a relayed reply have it.
    pub portable_receipt: Option<Bytes>,
}

/// One verified reply.
pub(crate) struct Evidence {
    /// The latest one when the reply was verified. It has signed `statements`.
    pub committee: Arc<Committee>,
    pub outcomes: HashMap<TransferId, ProvenOutcome>,
    /// The ids of those outcomes that have an idempotency key, by position.
    keyed_ids: HashMap<u64, TransferId>,
    pub statements: Vec<Arc<AbsenceStatement>>,
    /// The indexes of the statements that list each id.
    statement_indexes: HashMap<TransferId, Vec<usize>>,
    pruned_ids: HashSet<TransferId>,
    unavailable_ids: HashSet<TransferId>,
    /// The peer's explanation of the ids without a proof.
    pub detail: String,
}

/// What a peer says, without a proof, about an id for which it has no receipt.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum IdClaim {
    /// It has searched the id's part of the log.
    NoOutcome,
    /// Retention has removed that part.
    Pruned,
    /// It cannot search that part now. For a submission: the id conflicts with an entry that the token may not see.
    Unavailable,
}

impl Evidence {
    /// Each entry can become a receipt of kilobytes, so a peer must not choose their number. Each of the `id_count` ids has
    /// its own entry and two neighbors, and with an idempotency key as many again.
    pub fn check_size(relayed: &RelayedAnswer, id_count: usize) -> Result<(), NodeError> {
        let entry_counts = relayed.answer.receipts.iter().map(|receipt| receipt.entries.len().max(1));
        if entry_counts.sum::<usize>() > 6 * id_count {
            return Err(NodeError::InvalidReply(format!("too many entries for {id_count} ids")));
        }
        check_statement_count(relayed.expiry_proof.len(), id_count.div_ceil(MAX_LOOKUP_IDS))
    }

    pub fn get_claim(&self, id: &TransferId) -> IdClaim {
        match (self.pruned_ids.contains(id), self.unavailable_ids.contains(id)) {
            (true, _) => IdClaim::Pruned,
            (false, true) => IdClaim::Unavailable,
            (false, false) => IdClaim::NoOutcome,
        }
    }

    /// Returns the keyed group at `position`, or its first `max_count` members.
    pub fn find_group(&self, position: u64, max_count: usize) -> Option<Vec<ProvenOutcome>> {
        let mut members = vec![self.outcomes[self.keyed_ids.get(&position)?].clone()];
        // Only a member's own receipt is sure to hold its successor.
        while members.len() < max_count
            && let Some(successor) = members.last()?.receipt.get_linked_successor()
        {
            let proven = self.outcomes.get(&successor.get_entry().operation.id);
            members.push(proven.filter(|it| it.receipt.get_position() == successor.get_position())?.clone());
        }
        Some(members)
    }

    /// A gateway omits an unlinked predecessor, which may be another customer's entry. A linked entry without its
    /// successor is left out, or a server could hide that a linked group differs.
    fn add_relayed_receipt(&mut self, block_receipt: Arc<BlockReceipt>) {
        let splitter = block_receipt.create_splitter().expect("the proof was verified");
        for (index, entry) in block_receipt.entries.iter().enumerate() {
            let id = entry.operation.id;
            let lacks_successor =
                entry.operation.linked && block_receipt.find_linked_successor(index).is_none();
            let is_better =
                !self.outcomes.contains_key(&id) || block_receipt.find_linked_predecessor(index).is_some();
            if entry.result.is_outcome() && !lacks_successor && is_better {
                let portable_receipt =
                    Some(encode_frame(&splitter.extract_entry(index).expect("the index is in range")));
                let receipt = Receipt::new(block_receipt.clone(), index);
                self.keyed_ids.extend(entry.operation.idempotency_key.map(|_| (receipt.get_position(), id)));
                self.outcomes.insert(id, ProvenOutcome { receipt, portable_receipt });
            }
        }
    }
}

/// Where the answer to a lookup comes from.
#[derive(Clone, Copy)]
pub(crate) enum ReplySource<'a> {
    /// A client port, for a query that named these blocks.
    Node(&'a KnownBlocks),
    HttpServer,
}

impl ProofVerifier {
    /// Afterwards each of `receipts` has a complete finality proof.
    pub(crate) fn verify_receipts(
        &self,
        receipts: &mut [BlockReceipt],
        source: ReplySource,
    ) -> Result<(), NodeError> {
        receipts.iter_mut().try_for_each(|receipt| {
            receipt.check_inclusion()?;
            let finality = &mut receipt.finality;
            let ReplySource::Node(known_blocks) = source else { return self.verify_finality(finality) };
            if finality.certificate.is_none()
                && let Some(known_proof) = known_blocks.find_proof(&finality.header)
            {
                *finality = known_proof;
                return Ok(());
            }
            self.verify_finality(finality).inspect(|()| known_blocks.add_proof(finality))
        })
    }

    /// Fails unless every proof in `relayed` is valid. `id_count` ids were requested.
    pub(crate) fn verify_evidence(
        &self,
        relayed: RelayedAnswer,
        id_count: usize,
        source: ReplySource,
    ) -> Result<Evidence, NodeError> {
        Evidence::check_size(&relayed, id_count)?;
        let RelayedAnswer { mut answer, expiry_proof, detail } = relayed;
        let mut evidence = Evidence {
            committee: self.get_committee(),
            outcomes: HashMap::new(),
            keyed_ids: HashMap::new(),
            statements: answer.absence.into_iter().chain(expiry_proof).map(Arc::new).collect(),
            statement_indexes: HashMap::new(),
            pruned_ids: HashSet::from_iter(answer.pruned),
            unavailable_ids: HashSet::from_iter(answer.unavailable),
            detail,
        };
        self.verify_receipts(&mut answer.receipts, source)?;
        if matches!(source, ReplySource::HttpServer) {
            answer.receipts.into_iter().for_each(|receipt| evidence.add_relayed_receipt(receipt.into()));
        } else {
            let create_outcome = |(id, receipt)| (id, ProvenOutcome { receipt, portable_receipt: None });
            evidence.outcomes.extend(iter_outcomes(answer.receipts).map(create_outcome));
        }
        for (index, statement) in evidence.statements.iter().enumerate() {
            statement.verify(&evidence.committee)?;
            for id in &statement.ids {
                evidence.statement_indexes.entry(*id).or_default().push(index);
            }
        }
        Ok(evidence)
    }
}

/// The replies of any number of peers about the same ids.
#[derive(Default)]
pub(crate) struct Survey {
    pub replies: Vec<(NodeIndex, Arc<Evidence>)>,
}

impl Survey {
    /// Prefers a receipt that shows the entry's linked predecessor.
    pub fn find_outcome(&self, id: &TransferId) -> Option<&ProvenOutcome> {
        let outcomes = self.replies.iter().filter_map(|(_, evidence)| evidence.outcomes.get(id));
        outcomes
            .reduce(|best, next| if next.receipt.get_linked_predecessor().is_some() { next } else { best })
    }

    /// Returns one statement of each verifier of `committee` that has signed that `id` has no outcome and never can.
    pub fn list_statements(&self, committee: &Committee, id: &TransferId) -> Vec<Arc<AbsenceStatement>> {
        let replies = self.replies.iter().filter(|(_, it)| is_same_committee(&it.committee, committee));
        let statements = replies.flat_map(|(_, evidence)| {
            evidence.statement_indexes.get(id).into_iter().flatten().map(|index| &evidence.statements[*index])
        });
        BTreeMap::from_iter(statements.map(|it| (it.verifier, it.clone()))).into_values().collect()
    }

    /// Yields the peers that have made `claim` about `id`, once for each such reply.
    pub fn iter_claimants(&self, id: &TransferId, claim: IdClaim) -> impl Iterator<Item = NodeIndex> {
        self.replies.iter().filter(move |(_, it)| it.get_claim(id) == claim).map(|(peer, _)| *peer)
    }

    /// Returns what signatures prove about `id`. An absence is final, so only a [confirmed](ProofVerifier::is_committee_confirmed)
    /// `committee` proves one.
    pub fn find_proven_result(
        &self,
        genesis: &Genesis,
        committee: Option<&Committee>,
        id: &TransferId,
    ) -> Option<LookupResult> {
        if let Some(outcome) = self.find_outcome(id) {
            return Some(LookupResult::Found(outcome.receipt.clone()));
        }
        let statements = self.list_statements(committee?, id);
        is_blocking_set(committee?, statements.iter().map(|statement| statement.verifier)).then(|| {
            UnknownReason::for_absent_id(genesis, id).map_or(LookupResult::Expired, LookupResult::Unknown)
        })
    }
}

/// Returns the outcomes in the verified `receipts`, with their ids. One without its adjacent entries is left out,
/// or a faulty node could hide that a linked group differs.
pub fn iter_outcomes(receipts: Vec<BlockReceipt>) -> impl Iterator<Item = (TransferId, Receipt)> {
    let receipts = receipts.into_iter().map(Arc::new).flat_map(|receipt| {
        let indexes: Vec<_> =
            (0..receipt.entries.len()).filter(|index| receipt.proves_links(*index)).collect();
        indexes.into_iter().map(move |index| Receipt::new(receipt.clone(), index))
    });
    let outcomes = receipts.filter(|receipt| receipt.get_entry().result.is_outcome());
    outcomes.map(|receipt| (receipt.get_entry().operation.id, receipt))
}
