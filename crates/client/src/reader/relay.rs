//! Verified proofs in the form that a node sends them, for a caller that passes them on.

use std::collections::BTreeSet;

use attestlog_types::wire::{Answer, Query, QueryReply};
use attestlog_types::{AccountMultiproof, FinalityProof, NodeIndex};

use super::{Reader, Transport, Verdict, check_match, check_min_height, make_mismatch_error};
use crate::{NodeError, ReadError};

/// One node's verified answer to `Query::Accounts`.
#[derive(Clone, Debug)]
pub struct AccountsProof {
    pub proof: Option<AccountMultiproof>,
    pub finality: FinalityProof,
    proven_ids: BTreeSet<u64>,
}

impl Reader {
    /// Returns a proof of those of `ids` that exist. It omits an account only if a blocking set does too, or cannot be
    /// reached, so an absence still needs [`collect_account_denials`](Self::collect_account_denials).
    pub async fn read_accounts_proof(&self, ids: Vec<u64>) -> Result<AccountsProof, ReadError> {
        self.ensure_fresh().await?;
        let (min_height, requested_ids) = (self.get_min_height(), BTreeSet::from_iter(ids.iter().copied()));
        // Accounts are never deleted, so the largest proof has every account of an honest node's.
        let (mut largest, mut answered_nodes) = (None::<AccountsProof>, BTreeSet::<NodeIndex>::new());
        let judge = |node, reply| {
            let candidate = self.check_accounts_proof(&requested_ids, min_height, reply)?;
            let is_complete = candidate.proven_ids == requested_ids;
            largest.take_if(|largest| largest.proven_ids.len() < candidate.proven_ids.len());
            largest.get_or_insert(candidate);
            answered_nodes.insert(node);
            let committee = self.get_committee();
            let stake = answered_nodes.iter().map(|node| committee.get_stake(*node)).sum();
            let is_decided = is_complete || self.is_confirmed(&committee, stake);
            Ok(if is_decided { Verdict::Accept(()) } else { Verdict::AskVerifiers })
        };
        let query = Query::Accounts { ids, certificate: None };
        match self.query_nodes(min_height, query, None, judge).await {
            Ok(()) => largest.ok_or(ReadError::Unconfirmed),
            // Callers share a query, and one unconfirmed account must not fail the others.
            Err(ReadError::Unconfirmed) => {
                largest.filter(|it| it.proof.is_some()).ok_or(ReadError::Unconfirmed)
            }
            Err(error) => Err(error),
        }
    }

    fn check_accounts_proof(
        &self,
        requested_ids: &BTreeSet<u64>,
        min_height: u64,
        reply: QueryReply,
    ) -> Result<AccountsProof, NodeError> {
        let Answer::Accounts { proof, finality: Some(mut finality) } = reply.answer else {
            return Err(make_mismatch_error());
        };
        check_min_height(finality.header.height, min_height)?;
        check_match(proof.as_ref().is_none_or(|proof| proof.slots.len() <= requested_ids.len()))?;
        self.get_verifier().verify_finality(&mut finality)?;
        let accounts = proof.clone().map(|proof| proof.check_inclusion(&finality.header)).transpose()?;
        let proven_ids =
            BTreeSet::from_iter(accounts.iter().flat_map(|it| it.iter_accounts()).map(|account| account.id));
        check_match(proven_ids.is_subset(requested_ids))?;
        Ok(AccountsProof { proof, finality: *finality, proven_ids })
    }
}

impl<T: Transport> Reader<T> {
    /// Returns the header at `height`, linked to the boundary of its epoch.
    pub async fn read_boundary_link(&self, height: u64) -> Result<FinalityProof, ReadError> {
        let judge = |_, reply: QueryReply| {
            let Answer::Finality(mut link) = reply.answer else { return Err(make_mismatch_error()) };
            check_match(link.header.height == height && link.get_certified_header().is_boundary())?;
            self.get_verifier().verify_finality(&mut link)?;
            Ok(Verdict::Accept(*link))
        };
        self.query_nodes(self.get_min_height(), Query::BoundaryLink { height }, None, judge).await
    }
}
