//! Reads that rest on what verifiers say about one height, instead of on a Merkle proof.

use std::time::Duration;

use attestlog_types::epoch::SignedClaim;
use attestlog_types::statement::{Claim, Fact, MAX_FACT_BATCH_RECORDS, Statement, Subject};
use attestlog_types::wire::{Answer, BlockSelector, Query, QueryReply};
use attestlog_types::{BatchRecord, Hold, Signature, TransferId};
use tokio::time::{Instant, sleep, timeout_at};

use super::statements::collect_quorum;
use super::{Candidates, Reader, Transport, Verdict, check_match, check_min_height, make_mismatch_error};
use crate::{NodeError, ReadError};

/// Nodes keep a state for about a second, so an attempt that takes longer starts again at a later height.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// A hold at a final height.
#[derive(Clone, Copy, Debug)]
pub struct HoldRead {
    pub height: u64,
    /// `None` if the hold was never opened, or has been captured, voided or released.
    pub hold: Option<Hold>,
}

impl<T: Transport> Reader<T> {
    pub async fn read_hold(&self, id: TransferId) -> Result<HoldRead, ReadError> {
        let Claim { height, fact: Fact::Hold { hold, .. }, .. } = self.read_fact(Subject::Hold(id)).await?
        else {
            unreachable!("read_fact checks the subject")
        };
        Ok(HoldRead { height, hold })
    }

    /// Returns the import batch records from `first_index` on.
    pub async fn read_batch_records(&self, first_index: u64) -> Result<Vec<BatchRecord>, ReadError> {
        let mut all_records = Vec::new();
        loop {
            let subject = Subject::BatchRecords { first_index: first_index + all_records.len() as u64 };
            let Fact::BatchRecords { records, .. } = self.read_fact(subject).await?.fact else {
                unreachable!("read_fact checks the subject")
            };
            all_records.extend_from_slice(&records);
            if records.len() < MAX_FACT_BATCH_RECORDS {
                return Ok(all_records);
            }
        }
    }

    /// Returns the claim on which verifiers with a third of the stake agree.
    pub async fn read_fact(&self, subject: Subject) -> Result<Claim, ReadError> {
        self.read_at_recent_height(|height| self.confirm_claim(subject, height)).await
    }

    /// Returns a statement that a gateway has collected.
    pub(crate) async fn fetch_statement(&self, subject: Subject) -> Result<Statement, ReadError> {
        self.ensure_fresh().await?;
        let min_height = self.get_min_height();
        let judge = |_, reply: QueryReply| {
            let Answer::Statement(statement) = reply.answer else { return Err(make_mismatch_error()) };
            check_match(statement.claim.fact.get_subject() == subject)?;
            check_min_height(statement.claim.height, min_height)?;
            statement.verify_in_chain(&self.get_epochs())?;
            Ok(Verdict::Accept(*statement))
        };
        let query = Query::Fact { subject, height: None, with_signature: true };
        self.query_nodes(min_height, query, Candidates::Servers { are_gateways: true }, judge).await
    }

    /// Honest nodes give equal answers only for one height, and they may have released the floor height.
    async fn read_at_recent_height<V, F: Future<Output = Result<V, ReadError>>>(
        &self,
        read: impl Fn(u64) -> F,
    ) -> Result<V, ReadError> {
        self.ensure_fresh().await?;
        let deadline = Instant::now() + self.timeout;
        loop {
            let height = self.get_min_height();
            let attempt = timeout_at(deadline.min(Instant::now() + ATTEMPT_TIMEOUT), read(height)).await;
            let error = match attempt.unwrap_or(Err(ReadError::Timeout(self.timeout))) {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            if Instant::now() + RETRY_DELAY >= deadline {
                return Err(error);
            }
            self.without_rounds().read_finality(BlockSelector::Latest).await?;
            if self.get_min_height() == height {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    async fn confirm_claim(&self, subject: Subject, height: u64) -> Result<Claim, ReadError> {
        let parse_claim = |reply| Ok(take_claim(reply, subject, height)?.0);
        let query = Query::Fact { subject, height: Some(height), with_signature: false };
        self.query_blocking_set(height, query, Candidates::All, parse_claim).await
    }
}

impl Reader {
    /// Returns a claim that a quorum has signed, which anyone can verify offline.
    pub async fn read_statement(&self, subject: Subject) -> Result<Statement, ReadError> {
        self.read_at_recent_height(|height| self.collect_signatures(subject, height)).await
    }

    async fn collect_signatures(&self, subject: Subject, height: u64) -> Result<Statement, ReadError> {
        let epochs = self.get_epochs();
        let committee = epochs.get_latest();
        let (epochs, deadline) = (&epochs, Instant::now() + self.timeout);
        let request_signature = |node| async move {
            let query = Query::Fact { subject, height: Some(height), with_signature: true };
            let reply = self.get_connections().send_query(node, height, query).await?;
            let (claim, signature) = take_claim(reply, subject, height)?;
            let signature =
                signature.filter(|_| claim.epoch == committee.epoch).ok_or_else(make_mismatch_error)?;
            claim.verify_signature(epochs.select_committee(SignedClaim::State(&claim))?, node, &signature)?;
            Ok((claim, signature))
        };
        match collect_quorum(committee, deadline, request_signature).await {
            Ok((claim, signatures)) => Ok(Statement { claim, signatures }),
            Err(stake) => Err(ReadError::NoStatement { stake, total_stake: committee.get_total_stake() }),
        }
    }
}

fn take_claim(
    reply: QueryReply,
    subject: Subject,
    height: u64,
) -> Result<(Claim, Option<Signature>), NodeError> {
    let Answer::Fact { claim, signature } = reply.answer else { return Err(make_mismatch_error()) };
    check_match(claim.height == height && claim.fact.get_subject() == subject)?;
    Ok((*claim, signature))
}
