//! What one reply to a submission or a lookup proves.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use attestlog_types::wire::{MAX_LOOKUP_IDS, RelayedAnswer, encode_frame};
use attestlog_types::{AbsenceStatement, BlockReceipt, Committee, TransferId};
use bytes::Bytes;
use futures_util::stream::{self, StreamExt, TryStreamExt};

use super::epochs::check_statement_count;
use super::error::{ServerError, quote_text};
use super::server::Server;
use crate::Receipt;

/// A node's receipt of a retired epoch needs a further request, for the link to that epoch's boundary.
const MAX_CONCURRENT_LINKS: usize = 32;

/// An outcome with its receipt in both forms.
#[derive(Clone)]
pub(super) struct ProvenOutcome {
    pub receipt: Receipt,
    /// The canonical `RangeReceipt` of this entry alone.
    pub portable_receipt: Bytes,
}

#[derive(Default)]
pub(super) struct Evidence {
    pub outcomes: HashMap<TransferId, ProvenOutcome>,
    /// The ids of those outcomes that have an idempotency key, by position.
    keyed_ids: HashMap<u64, TransferId>,
    /// The verified statements that list each id.
    pub statements: HashMap<TransferId, Vec<Arc<AbsenceStatement>>>,
    /// In which those statements were signed.
    pub epoch: u64,
    /// The server's claim that retention has removed these ids' part of the log.
    pub pruned_ids: HashSet<TransferId>,
    /// In the reply to a submission, the gateway's claim that these ids conflict with entries that the token may not see.
    pub unavailable_ids: HashSet<TransferId>,
    /// The server's explanation of the ids without a proof.
    pub detail: String,
}

impl Evidence {
    /// Fails unless every proof in `answer` is valid. `id_count` ids were requested.
    pub async fn verify_answer(
        server: &Server,
        RelayedAnswer { answer, expiry_proof, detail }: RelayedAnswer,
        id_count: usize,
    ) -> Result<Self, ServerError> {
        // Each entry becomes a receipt of kilobytes, so a server must not choose their number. An id has its own
        // entry and two neighbors, and with an idempotency key as many again.
        if answer.receipts.iter().map(|receipt| receipt.entries.len().max(1)).sum::<usize>() > 6 * id_count {
            return Err(ServerError::InvalidReply(format!("too many entries for {id_count} ids")));
        }
        let pruned_ids = HashSet::from_iter(answer.pruned);
        let unavailable_ids = answer.unavailable.into_iter().filter(|id| !pruned_ids.contains(id)).collect();
        let mut evidence =
            Self { pruned_ids, unavailable_ids, detail: quote_text(&detail), ..Self::default() };
        let verify_receipt = |mut receipt: BlockReceipt| async move {
            receipt.check_inclusion()?;
            server.verify_finality(&mut receipt.finality).await.map(|()| receipt)
        };
        let mut receipts = stream::iter(answer.receipts).map(verify_receipt).buffered(MAX_CONCURRENT_LINKS);
        while let Some(receipt) = receipts.try_next().await? {
            evidence.add_receipt(Arc::new(receipt));
        }
        let statements = Vec::from_iter(answer.absence.into_iter().chain(expiry_proof).map(Arc::new));
        if !statements.is_empty() {
            check_statement_count(statements.len(), id_count.div_ceil(MAX_LOOKUP_IDS))?;
            let verify_all =
                |committee: &Committee| statements.iter().try_for_each(|it| it.verify(committee));
            match server.verify_statements(verify_all).await {
                Ok(committee) => evidence.epoch = committee.epoch,
                // The receipts in the same reply still count.
                Err(ServerError::Inconclusive(detail)) => return Ok(Self { detail, ..evidence }),
                Err(error) => return Err(error),
            }
        }
        for statement in statements {
            for id in &statement.ids {
                evidence.statements.entry(*id).or_default().push(statement.clone());
            }
        }
        Ok(evidence)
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

    /// A linked entry without its successor is left out, or a server could hide that a linked group differs.
    fn add_receipt(&mut self, block_receipt: Arc<BlockReceipt>) {
        let splitter = block_receipt.create_splitter().expect("the proof was verified");
        for (index, entry) in block_receipt.entries.iter().enumerate() {
            let id = entry.operation.id;
            let lacks_successor =
                entry.operation.linked && block_receipt.find_linked_successor(index).is_none();
            let is_better =
                !self.outcomes.contains_key(&id) || block_receipt.find_linked_predecessor(index).is_some();
            if entry.result.is_outcome() && !lacks_successor && is_better {
                let portable_receipt =
                    encode_frame(&splitter.extract_entry(index).expect("the index is in range"));
                let receipt = Receipt::new(block_receipt.clone(), index);
                self.keyed_ids.extend(entry.operation.idempotency_key.map(|_| (receipt.get_position(), id)));
                self.outcomes.insert(id, ProvenOutcome { receipt, portable_receipt });
            }
        }
    }
}
