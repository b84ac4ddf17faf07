//! Balance reads. Concurrent ones share a query, and so its packets, wake-ups and finality proof.

mod currencies;

use std::sync::Arc;

use attestlog_types::account_denial::DenialRequest;
use attestlog_types::state::BalanceProof;
use attestlog_types::terms_proof::TermsProof;
use attestlog_types::wire::{Answer, Query, QueryReply};
use attestlog_types::{Account, AccountState, FinalityProof, NodeIndex, ProvenAccounts};
use futures_util::stream::{self, StreamExt};
use tokio::time::timeout;

use super::batching::{Batch, BatchedRead, ReadQueue};
use super::{Candidates, Reader, Transport, Verdict, check_match, check_min_height, make_mismatch_error};
use crate::clock::read_random_bytes;
use crate::verifier::is_same_committee;
use crate::{NodeError, ReadError};

/// For a reader and its clones. Over HTTP, each unknown account needs a request, and each request a connection.
pub(super) const MAX_CONCURRENT_DENIALS: usize = 32;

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

#[derive(Clone, Copy)]
struct BalanceRead;

impl<T: Transport> BatchedRead<T> for BalanceRead {
    type Key = u64;
    type Value = AccountRead;

    fn get_queue(self, reader: &Reader<T>) -> &ReadQueue<u64, AccountRead> {
        &reader.queues.accounts
    }

    async fn answer_batch(
        self,
        reader: &Reader<T>,
        batch: &mut Batch<u64, AccountRead>,
    ) -> Result<(), ReadError> {
        while let ids = batch.list_open_keys()
            && !ids.is_empty()
        {
            reader.query_accounts(&ids, batch).await?;
        }
        Ok(())
    }
}

impl<T: Transport> Reader<T> {
    pub async fn read_account(&self, id: u64) -> Result<AccountRead, ReadError> {
        let read = || self.start_batched_read(BalanceRead, id);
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

    /// Answers at least one of the sorted `ids` of `batch`, unless the committee changes. Absence has no proof and is asked
    /// of a third of the stake, so that is left to a query without the accounts that exist.
    async fn query_accounts(
        &self,
        ids: &[u64],
        batch: &mut Batch<u64, AccountRead>,
    ) -> Result<(), ReadError> {
        self.ensure_started().await?;
        let committee = self.get_committee();
        // Loaded after each of the reads began, so it covers every receipt that their callers had seen.
        let min_height = self.get_min_height();
        let known = self.get_verifier().get_head().filter(|proof| proof.header.height >= min_height);
        let certificate = known.as_ref().and_then(|proof| proof.certificate.clone()).map(Box::new);
        let query = Query::Accounts { ids: ids.into(), certificate };
        // Accounts are never deleted, so the lowest claimed height is one at which an honest node lacked them.
        let (mut denying_peers, mut absent_height) = (Vec::new(), u64::MAX);
        let judge = |node, reply| {
            let reply = Arc::new(self.check_accounts(ids, known.as_ref(), min_height, reply)?);
            let height = reply.finality.header.height;
            for state in reply.iter_states() {
                let read = AccountRead { height, state: Some(state), reply: Some(reply.clone()) };
                batch.answer_key(state.account.id, Ok(read));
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
            let peers = &denying_peers;
            let confirm_absence = |id| async move { (id, self.confirm_absence(id, peers).await) };
            let confirmations = Vec::from_iter(batch.list_open_keys().into_iter().map(confirm_absence));
            let mut results = Box::pin(stream::iter(confirmations).buffer_unordered(MAX_CONCURRENT_DENIALS));
            while let Some((id, result)) = results.next().await {
                batch.answer_key(id, result.map(|()| AccountRead { height, state: None, reply: None }));
            }
        }
        Ok(())
    }

    /// A server's word has no stake, so over HTTP a blocking set must sign the absence that `peers` claim.
    async fn confirm_absence(&self, account: u64, peers: &[NodeIndex]) -> Result<(), ReadError> {
        if T::IS_AUTHENTICATED {
            return Ok(());
        }
        let slot = timeout(self.timeout, self.shared.denial_slots.acquire()).await;
        let _slot = slot.map_err(|_| ReadError::Timeout(self.timeout))?;
        let request = DenialRequest { account, nonce: read_random_bytes() };
        let result = self.without_rounds().collect_account_denials(request).await.map(drop);
        result.inspect_err(|_| peers.iter().for_each(|peer| self.get_transport().demote_peer(*peer)))
    }

    /// Verifies `reply`, which may prove only accounts of the sorted `ids`.
    fn check_accounts(
        &self,
        ids: &[u64],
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
        check_match(proof.as_ref().is_none_or(|proof| proof.slots.len() <= ids.len()))?;
        let accounts = proof.map(|proof| proof.check_inclusion(&finality.header)).transpose()?;
        let reply = VerifiedReply { accounts, finality };
        check_match(reply.iter_states().all(|state| ids.binary_search(&state.account.id).is_ok()))?;
        Ok(reply)
    }
}
