//! Balance reads. Concurrent ones share a query, and so its packets, wake-ups and finality proof.

mod currencies;

use std::collections::BTreeMap;
use std::mem;
use std::sync::{Arc, MutexGuard};
use std::time::Duration;

use attestlog_types::account_denial::DenialRequest;
use attestlog_types::state::BalanceProof;
use attestlog_types::terms_proof::TermsProof;
use attestlog_types::wire::{Answer, MAX_ACCOUNT_IDS, Query, QueryReply};
use attestlog_types::{Account, AccountState, FinalityProof, NodeIndex, ProvenAccounts};
use futures_util::stream::{self, StreamExt};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use super::fresh::JoinedRound;
use super::{Candidates, Reader, Transport, Verdict, check_match, check_min_height, make_mismatch_error};
use crate::clock::read_random_bytes;
use crate::verifier::is_same_committee;
use crate::{NodeError, ReadError};

/// The shortest time between two queries that are not full. See `journal/balance-reads.md`.
const BATCH_INTERVAL: Duration = Duration::from_millis(1);
/// For each batch. Over HTTP, each unknown account needs a request, and each request a connection.
const MAX_CONCURRENT_DENIALS: usize = 32;

/// An account at a final height.
#[derive(Clone, Debug)]
pub struct AccountRead {
    pub height: u64,
    state: Option<AccountState>,
    /// The reply that this read shared with others. Few callers need the kilobytes of a proof of their own.
    reply: Option<Arc<VerifiedReply>>,
}

#[derive(Debug)]
struct VerifiedReply {
    /// `None` if the node denied every account.
    accounts: Option<ProvenAccounts>,
    finality: Arc<FinalityProof>,
}

impl VerifiedReply {
    fn iter_states(&self) -> impl Iterator<Item = AccountState> {
        self.accounts.iter().flat_map(ProvenAccounts::iter_states)
    }
}

impl AccountRead {
    /// Returns `None` if the account did not exist at `height`.
    pub fn get_account(&self) -> Option<&Account> {
        self.state.as_ref().map(|state| &state.account)
    }

    /// Like `get_account`, with the sums of the account's holds and its limits.
    pub fn get_state(&self) -> Option<&AccountState> {
        self.state.as_ref()
    }

    fn get_proven_accounts(&self) -> Option<&ProvenAccounts> {
        self.reply.as_ref()?.accounts.as_ref()
    }

    /// Returns a portable proof, or `None` if the account did not exist at `height`.
    pub fn build_proof(&self) -> Option<BalanceProof> {
        let reply = self.reply.as_ref()?;
        let account = reply.accounts.as_ref()?.extract_proof(self.state?.account.id)?;
        Some(BalanceProof { finality: FinalityProof::clone(&reply.finality), account })
    }
}

type ReadResult = Result<AccountRead, ReadError>;

/// The callers that wait for an answer, by account id.
type Batch = BTreeMap<u64, Vec<oneshot::Sender<ReadResult>>>;

/// The reads that the next query will carry.
#[derive(Default)]
pub(super) struct AccountQueue {
    batch: Batch,
    last_send_time: Option<Instant>,
    /// A fresh reader's batches instead, by the number of the round that they wait for.
    round_batches: BTreeMap<u64, Batch>,
}

impl AccountQueue {
    /// Returns the queued reads if they are due at `now`.
    fn take_due_batch(&mut self, now: Instant) -> Option<Batch> {
        let is_due = self.batch.len() == MAX_ACCOUNT_IDS
            || self.last_send_time.is_none_or(|time| now >= time + BATCH_INTERVAL);
        (is_due && !self.batch.is_empty()).then(|| {
            self.last_send_time = Some(now);
            mem::take(&mut self.batch)
        })
    }
}

impl<T: Transport> Reader<T> {
    pub async fn read_account(&self, id: u64) -> Result<AccountRead, ReadError> {
        let read = || self.query_account(id);
        if self.is_fresh() {
            return read().await;
        }
        self.read_current(read, |read| read.reply.as_ref().map(|reply| &reply.finality.header)).await
    }

    /// Like `read_account`, with a portable proof of the account's holds and limits, which a `BalanceProof` does not
    /// cover. There is none if the state has only accounts and signers.
    pub async fn read_account_with_terms_proof(
        &self,
        id: u64,
    ) -> Result<(AccountRead, Option<TermsProof>), ReadError> {
        let mut read = self.read_account(id).await?;
        // Such a proof cannot be split. A derived reader has a queue of its own, so its query has one account.
        if read.get_proven_accounts().is_some_and(|accounts| {
            accounts.get_terms_proof().is_some() && accounts.iter_states().count() > 1
        }) {
            read = self.with_min_height(read.height).read_account(id).await?;
        }
        let terms_proof = read.get_proven_accounts().and_then(ProvenAccounts::get_terms_proof).cloned();
        Ok((read, terms_proof))
    }

    fn lock_account_queue(&self) -> MutexGuard<'_, AccountQueue> {
        self.queues.accounts.lock().expect("no holder panics")
    }

    async fn query_account(&self, id: u64) -> ReadResult {
        let (sender, receiver) = oneshot::channel();
        if self.is_fresh() {
            self.enqueue_fresh_read(id, sender)
        } else {
            self.enqueue_read(id, sender)
        }
        // The sender is dropped only with the runtime that ran the batch.
        receiver.await.unwrap_or(Err(ReadError::Timeout(self.timeout)))
    }

    /// The round sets the pace, so these reads do not also wait for `BATCH_INTERVAL`.
    fn enqueue_fresh_read(&self, id: u64, sender: oneshot::Sender<ReadResult>) {
        let mut queue = self.lock_account_queue();
        let joined = self.join_round();
        let batch = queue.round_batches.entry(joined.number).or_default();
        let is_first = batch.is_empty();
        batch.entry(id).or_default().push(sender);
        drop(queue);
        if is_first {
            tokio::spawn(self.clone().answer_after_round(joined));
        }
    }

    async fn answer_after_round(self, joined: JoinedRound<T>) {
        let (number, result) = (joined.number, self.wait_for_round(joined).await);
        let batch = self.lock_account_queue().round_batches.remove(&number);
        let mut batch = batch.unwrap_or_default();
        if let Err(error) = result {
            return send_to_all(batch.into_values().flatten(), Err(error));
        }
        while let Some(&id) = batch.keys().nth(T::FRESH_BATCH_SIZE) {
            let remainder = batch.split_off(&id);
            tokio::spawn(self.clone().answer_batch(mem::replace(&mut batch, remainder)));
        }
        self.answer_batch(batch).await;
    }

    /// Timers have a resolution of 1 ms, so under load it is the next read that sends a batch on time.
    fn enqueue_read(&self, id: u64, sender: oneshot::Sender<ReadResult>) {
        let mut queue = self.lock_account_queue();
        let (now, is_first) = (Instant::now(), queue.batch.is_empty());
        queue.batch.entry(id).or_default().push(sender);
        let due_batch = queue.take_due_batch(now);
        drop(queue);
        if let Some(batch) = due_batch {
            tokio::spawn(self.clone().answer_batch(batch));
        } else if is_first {
            tokio::spawn(self.clone().flush_queue(now + BATCH_INTERVAL));
        }
    }

    /// If the queue is not due at `time`, it holds a later batch, which has its own call.
    async fn flush_queue(self, time: Instant) {
        sleep_until(time).await;
        let due_batch = self.lock_account_queue().take_due_batch(Instant::now());
        if let Some(batch) = due_batch {
            self.answer_batch(batch).await;
        }
    }

    async fn answer_batch(self, mut batch: Batch) {
        while !batch.is_empty() {
            if let Err(error) = self.query_batch(&mut batch).await {
                return send_to_all(batch.into_values().flatten(), Err(error));
            }
        }
    }

    /// Answers and removes at least one account of `batch`, unless the committee changes. Absence has no proof and is asked
    /// of a third of the stake, so that is left to a query without the accounts that exist.
    async fn query_batch(&self, batch: &mut Batch) -> Result<(), ReadError> {
        self.ensure_started().await?;
        let committee = self.get_committee();
        // Loaded after each of the reads began, so it covers every receipt that their callers had seen.
        let min_height = self.get_min_height();
        let known = self.get_verifier().get_head().filter(|proof| proof.header.height >= min_height);
        let certificate = known.as_ref().and_then(|proof| proof.certificate.clone()).map(Box::new);
        let query = Query::Accounts { ids: batch.keys().copied().collect(), certificate };
        // Accounts are never deleted, so the lowest claimed height is one at which an honest node lacked them.
        let (mut denying_peers, mut absent_height) = (Vec::new(), u64::MAX);
        let judge = |node, reply| {
            let reply = Arc::new(self.check_accounts(batch, known.as_ref(), min_height, reply)?);
            let height = reply.finality.header.height;
            for state in reply.iter_states() {
                let read = AccountRead { height, state: Some(state), reply: Some(reply.clone()) };
                send_to_all(batch.remove(&state.account.id).unwrap_or_default(), Ok(read));
            }
            if reply.accounts.is_some() {
                return Ok(Verdict::Accept(None));
            }
            denying_peers.push(node);
            absent_height = absent_height.min(height);
            let stake = denying_peers.iter().map(|peer| committee.get_stake(*peer)).sum();
            if T::IS_AUTHENTICATED && !self.is_confirmed(&committee, stake) {
                return Ok(Verdict::AskVerifiers);
            }
            Ok(Verdict::Accept(Some(absent_height)))
        };
        let candidates = if self.is_fresh() { Candidates::Nearest } else { Candidates::All };
        if let Some(Some(height)) =
            self.query_committee(&committee, min_height, &query, candidates, judge).await?
            && is_same_committee(&*self.confirm_committee().await?, &committee)
        {
            let answer_reads = |(id, senders)| self.report_absence(id, height, &denying_peers, senders);
            let reports = Vec::from_iter(mem::take(batch).into_iter().map(answer_reads));
            Box::pin(stream::iter(reports).buffer_unordered(MAX_CONCURRENT_DENIALS).count()).await;
        }
        Ok(())
    }

    /// A server's word has no stake, so over HTTP a blocking set must sign the absence that `peers` claim.
    async fn report_absence(
        &self,
        account: u64,
        height: u64,
        peers: &[NodeIndex],
        senders: Vec<oneshot::Sender<ReadResult>>,
    ) {
        let mut result = Ok(AccountRead { height, state: None, reply: None });
        if !T::IS_AUTHENTICATED {
            let request = DenialRequest { account, nonce: read_random_bytes() };
            if let Err(error) = self.without_rounds().collect_account_denials(request).await {
                peers.iter().for_each(|peer| self.get_transport().demote_peer(*peer));
                result = Err(error);
            }
        }
        send_to_all(senders, result);
    }

    /// Verifies `reply`, which may prove only accounts of `batch`.
    fn check_accounts(
        &self,
        batch: &Batch,
        known: Option<&Arc<FinalityProof>>,
        min_height: u64,
        reply: QueryReply,
    ) -> Result<VerifiedReply, NodeError> {
        let Answer::Accounts { proof, finality } = reply.answer else { return Err(make_mismatch_error()) };
        let finality = match finality {
            Some(mut finality) => {
                check_min_height(finality.header.height, min_height)?;
                self.get_verifier().verify_finality(&mut finality)?;
                Arc::from(finality)
            }
            None => known.cloned().ok_or_else(make_mismatch_error)?,
        };
        check_match(proof.as_ref().is_none_or(|proof| proof.slots.len() <= batch.len()))?;
        let accounts = proof.map(|proof| proof.check_inclusion(&finality.header)).transpose()?;
        let reply = VerifiedReply { accounts, finality };
        check_match(reply.iter_states().all(|state| batch.contains_key(&state.account.id)))?;
        Ok(reply)
    }
}

fn send_to_all(senders: impl IntoIterator<Item = oneshot::Sender<ReadResult>>, result: ReadResult) {
    for sender in senders {
        // The caller may have been cancelled.
        let _ = sender.send(result.clone());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_is_due_when_idle_full_or_after_the_interval() {
        let (mut queue, start_time) = (AccountQueue::default(), Instant::now());
        let mut push_id = |id: usize, elapsed| {
            queue.batch.entry(id as u64).or_default();
            queue.take_due_batch(start_time + elapsed).map(|batch| batch.len())
        };
        assert_eq!(push_id(0, Duration::ZERO), Some(1));
        assert!((1..MAX_ACCOUNT_IDS).all(|id| push_id(id, Duration::ZERO).is_none()));
        assert_eq!(push_id(1, Duration::ZERO), None);
        assert_eq!(push_id(0, Duration::ZERO), Some(MAX_ACCOUNT_IDS));
        assert_eq!(push_id(1, BATCH_INTERVAL / 2), None);
        assert_eq!(push_id(2, BATCH_INTERVAL), Some(2));
        assert!(queue.take_due_batch(start_time + 3 * BATCH_INTERVAL).is_none());
    }
}
