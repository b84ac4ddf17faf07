//! Balance reads.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex};

use attestlog_types::account_denial::DenialRequest;
use attestlog_types::state::BalanceProof;
use attestlog_types::wire::{Answer, MAX_ACCOUNT_IDS, Query};
use attestlog_types::{Account, AccountState, Committee, NodeIndex};

use super::batcher::{Batcher, SharedRequest, send_shared};
use super::epochs::check_statement_count;
use super::error::{ServerError, check_min_height};
use super::server::Server;
use super::verifier::is_blocking_set;
use super::{Client, ClientError, read_random_bytes};

/// The state of an account after the block of `proof`.
#[derive(Clone, Debug)]
pub struct ProvenAccount {
    pub account: Account,
    pub proof: BalanceProof,
}

/// Like [`ProvenAccount`], with the verified sums of its holds and its limits, which `proof` does not cover.
#[derive(Clone, Debug)]
pub struct AccountRead {
    pub state: AccountState,
    pub proof: BalanceProof,
}

#[derive(Clone, Copy)]
pub(super) struct AccountRequest {
    is_fresh: bool,
    /// Above the verified height, or 0. Only requests with 0 are shared, so that no call waits for another's height.
    min_height: u64,
}

impl SharedRequest for AccountRequest {
    type Item = u64;
    /// The accounts that exist, and the lowest height at which the others must be denied.
    type Reply = (HashMap<u64, AccountRead>, u64);
    const MAX_ITEMS: usize = MAX_ACCOUNT_IDS;

    fn get_batcher(self, server: &Server) -> &Batcher<Self> {
        &server.account_reads[usize::from(self.is_fresh)]
    }

    async fn send_items(self, server: &Server, mut ids: Vec<u64>) -> Result<Self::Reply, ServerError> {
        ids.sort_unstable();
        ids.dedup();
        // Loaded after each of the reads began, so it covers every receipt that their callers had seen.
        let min_height = self.min_height.max(server.trust.get_verified_height());
        let bound = server.fetch_height_bound(min_height, self.is_fresh).await?;
        let query = Query::Accounts { ids: ids.clone(), certificate: None };
        let Answer::Accounts { proof, finality: Some(mut finality) } =
            server.send_query(bound.min_height, false, query).await?
        else {
            return Err(ServerError::new_mismatch());
        };
        server.verify_bounded_finality(&mut finality, bound).await?;
        let Some(proof) = proof else { return Ok((HashMap::new(), finality.header.height)) };
        if proof.slots.len() > ids.len() {
            return Err(ServerError::new_mismatch());
        }
        let accounts = proof.check_inclusion(&finality.header)?;
        let prove_account = |state: AccountState| {
            let (account, finality) = (state.account, (*finality).clone());
            let proof = BalanceProof { finality, account: accounts.extract_proof(account.id)? };
            Some((account.id, AccountRead { state, proof }))
        };
        Ok((accounts.iter_states().filter_map(prove_account).collect(), finality.header.height))
    }
}

/// The signed denials of one account, from any number of servers.
struct Denials {
    request: DenialRequest,
    /// Each with its epoch.
    verifiers: Mutex<BTreeSet<(u64, NodeIndex)>>,
}

impl Denials {
    /// Fails unless a blocking set has now denied the account.
    async fn ask_server(&self, server: &Server, min_height: u64) -> Result<(), ServerError> {
        let query = Query::AccountDenials(self.request);
        let Answer::AccountDenials(denials) = server.send_query(min_height, false, query).await? else {
            return Err(ServerError::new_mismatch());
        };
        check_statement_count(denials.len(), 1)?;
        denials.iter().try_for_each(|denial| check_min_height(denial.height, min_height))?;
        let verify_all =
            |committee: &Committee| denials.iter().try_for_each(|it| it.verify(committee, &self.request));
        let committee = server.verify_statements(verify_all).await?;
        let mut verifiers = self.verifiers.lock().expect("no holder panics");
        verifiers.extend(denials.iter().map(|denial| (committee.epoch, denial.verifier)));
        verifiers.retain(|(epoch, _)| *epoch == committee.epoch);
        if is_blocking_set(&committee, verifiers.iter().map(|(_, verifier)| *verifier)) {
            return Ok(());
        }
        let account = self.request.account;
        Err(ServerError::Inconclusive(format!("less than a third of the stake has denied account {account}")))
    }
}

impl Client {
    /// Returns `None` only if verifiers with a third of the stake have signed that the account does not exist.
    pub async fn read_account(&self, id: u64) -> Result<Option<AccountRead>, ClientError> {
        let min_height = self.min_height.filter(|height| *height > self.get_verified_height()).unwrap_or(0);
        let request = AccountRequest { is_fresh: self.is_fresh(), min_height };
        let denials = &Denials {
            request: DenialRequest { account: id, nonce: read_random_bytes() },
            verifiers: Mutex::default(),
        };
        let read = |server, _| async move {
            let reply = match min_height {
                0 => send_shared(server, request, vec![id]).await?,
                _ => Arc::new(request.send_items(server, vec![id]).await?),
            };
            let (accounts, denial_height) = &*reply;
            match accounts.get(&id) {
                Some(account) => Ok(Some(account.clone())),
                None => denials.ask_server(server, *denial_height).await.map(|()| None),
            }
        };
        self.run_checked_read(read).await
    }
}
