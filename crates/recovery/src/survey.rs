//! Verifies the nodes' reports, and finds the epochs and the incarnation that their blocks have reached.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use attestlog_storage::truncate_links;
use attestlog_types::epoch::EpochChain;
use attestlog_types::recovery::{DiskNonce, RecoveryApproval, RecoveryProposal};
use attestlog_types::{Committee, IncarnationId, NodeIndex};

use crate::{KeptLog, NodeReport, RecoveryRequest};

pub struct Survey {
    /// By name, each report whose links are valid, with their chain. It includes those of `excluded_names`.
    reports: BTreeMap<String, (NodeReport, EpochChain)>,
    /// The nodes whose blocks the operator gives up. Their verifiers may still approve.
    excluded_names: BTreeSet<String>,
    /// By name, why a node's answer, disk or archive is unusable.
    errors: BTreeMap<String, anyhow::Error>,
    /// The links that the consulted final blocks have reached.
    epochs: EpochChain,
}

impl Survey {
    /// `known_epochs` supplies the epoch proofs that the nodes have lost.
    pub fn new(
        known_epochs: &EpochChain,
        results: impl IntoIterator<Item = (String, Result<NodeReport>)>,
        excluded_names: BTreeSet<String>,
    ) -> Self {
        let initial = EpochChain::new(known_epochs.get_genesis().clone());
        let mut survey = Self {
            reports: BTreeMap::new(),
            excluded_names,
            errors: BTreeMap::new(),
            epochs: initial.clone(),
        };
        for (name, result) in results {
            match result.and_then(|report| Ok((verify_report(&report, &initial, known_epochs)?, report))) {
                Ok((chain, report)) => drop(survey.reports.insert(name, (report, chain))),
                Err(error) => drop(survey.errors.insert(name, error)),
            }
        }
        let height = survey.iter_consulted().map(|(_, report)| report.head.header.height).max().unwrap_or(0);
        let consulted = survey.reports.iter().filter(|(name, _)| !survey.excluded_names.contains(*name));
        let chains = consulted.map(|(_, (_, chain))| truncate_links(chain.clone(), height));
        // The time only decides whom an error names: two unrelated incarnations contradict each other.
        let rank_chain = |chain: &EpochChain| {
            let start_us = chain.get_lineage().find_last_proposal().map(|proposal| proposal.start_us);
            (chain.get_recoveries().len(), start_us, chain.get_latest().epoch)
        };
        survey.epochs = chains.max_by_key(rank_chain).unwrap_or(initial);
        survey
    }

    pub fn get_epochs(&self) -> &EpochChain {
        &self.epochs
    }

    pub fn get_excluded_names(&self) -> &BTreeSet<String> {
        &self.excluded_names
    }

    /// Also returns the report of an excluded node.
    pub fn find_report(&self, name: &str) -> Option<&NodeReport> {
        self.reports.get(name).map(|(report, _)| report)
    }

    pub fn iter_consulted(&self) -> impl Iterator<Item = (&str, &NodeReport)> {
        let reports = self.reports.iter().filter(|(name, _)| !self.excluded_names.contains(*name));
        reports.map(|(name, (report, _))| (name.as_str(), report))
    }

    /// Returns an incarnation in which a quorum can vote. An approval would then only stop a verifier.
    pub fn find_live_incarnation(&self) -> Option<IncarnationId> {
        let mut chains = BTreeMap::new();
        for (_, chain) in self.reports.values() {
            let latest = chains.entry(chain.get_incarnation()).or_insert(chain.get_latest());
            *latest = std::cmp::max_by_key(*latest, chain.get_latest(), |committee| committee.epoch);
        }
        let is_live = |(incarnation, committee): &(IncarnationId, &Arc<Committee>)| {
            let can_vote = |node: &NodeIndex| {
                self.reports.get(&committee.get_node(*node).name).is_some_and(|(report, chain)| {
                    let has_approved =
                        report.approval.as_ref().is_some_and(|(it, _)| it.compute_id() == *incarnation);
                    has_approved || (report.can_vote && chain.get_incarnation() == *incarnation)
                })
            };
            is_quorum(committee, committee.get_verifiers().filter(can_vote))
        };
        chains.into_iter().find(is_live).map(|(incarnation, _)| incarnation)
    }

    /// Returns whether the resumed cluster fetches blocks from the node `name`. The previous epoch's nodes count until
    /// a member has finalized the boundary.
    pub(crate) fn is_block_supplier(&self, name: &str) -> bool {
        let latest = self.epochs.get_latest();
        let has_final_boundary = self.iter_consulted().any(|(name, report)| {
            latest.find_node(name).is_some() && report.head.header.height >= latest.get_base_header().height
        });
        let mut committees =
            self.epochs.get_committees().iter().rev().take(if has_final_boundary { 1 } else { 2 });
        committees.any(|committee| committee.find_node(name).is_some())
    }

    /// Fails while a node that may hold the newest blocks is neither consulted nor excluded. `names` are all nodes that
    /// have an address.
    pub fn check_all_consulted(&self, names: &[String]) -> Result<()> {
        let is_required =
            |name: &&String| self.is_block_supplier(name) || self.epochs.find_member_by_name(name).is_none();
        let silent_names = names.iter().filter(is_required).filter(|name| !self.reports.contains_key(*name));
        let mut names: BTreeSet<&str> = silent_names.chain(self.errors.keys()).map(String::as_str).collect();
        names.retain(|name| !self.excluded_names.contains(*name));
        let errors = self.errors.iter().filter(|(name, _)| names.contains(name.as_str()));
        let causes: String = errors.map(|(name, error)| format!(" {name}: {error:#}.")).collect();
        let names = Vec::from_iter(names);
        ensure!(
            names.is_empty(),
            "these nodes may hold confirmed blocks, and were not consulted: {}.{causes} Start each, with an empty data \
             directory if its disk is lost. To give up the blocks that only they hold, add --without {}",
            names.join(", "),
            names.join(",")
        );
        Ok(())
    }

    /// Returns the nonce of each verifier whose disk has one. An excluded verifier counts only if `kept` has its blocks.
    pub fn list_disk_nonces(&self, kept: &KeptLog) -> Vec<(NodeIndex, DiskNonce)> {
        let committee = self.epochs.get_latest();
        let find_nonce = |node| {
            let report = self.find_report(&committee.get_node(node).name)?;
            Some((
                node,
                report.disk_nonce.filter(|_| report.head.header.height <= kept.get_last_header().height)?,
            ))
        };
        committee.get_verifiers().filter_map(find_nonce).collect()
    }

    /// Returns the request for `kept` that the most stake has approved, if a quorum can still complete it and each of
    /// `approvers` can take part.
    pub fn find_pending_request(
        &self,
        kept: &KeptLog,
        approvers: &[NodeIndex],
    ) -> Option<(RecoveryRequest, Vec<RecoveryApproval>)> {
        let (committee, nonces) = (self.epochs.get_latest(), self.list_disk_nonces(kept));
        let approved =
            Vec::from_iter(self.reports.values().filter_map(|(report, _)| report.approval.as_ref()));
        let continue_request = |proposal: &RecoveryProposal| {
            let request = kept.create_request(proposal.disk_nonces.clone(), proposal.start_us);
            let id = request.proposal.compute_id();
            let valid =
                approved.iter().map(|(_, approval)| *approval).filter(|it| it.verify(committee, id).is_ok());
            let approvals = BTreeMap::from_iter(valid.map(|it| (it.verifier, it)));
            let listed = nonces.iter().filter(|it| proposal.disk_nonces.contains(it)).map(|(node, _)| *node);
            let nodes = BTreeSet::from_iter(listed.chain(approvals.keys().copied()));
            let is_approved = is_quorum(committee, approvals.keys().copied());
            let is_open =
                is_quorum(committee, nodes.iter().copied()) && approvers.iter().all(|it| nodes.contains(it));
            (!approvals.is_empty() && (is_approved || is_open))
                .then(|| (request, Vec::from_iter(approvals.into_values())))
        };
        let sum_stake = |approvals: &[RecoveryApproval]| {
            approvals.iter().map(|it| committee.get_stake(it.verifier)).sum::<u64>()
        };
        let proposals =
            BTreeMap::from_iter(approved.iter().map(|(proposal, _)| (proposal.compute_id(), proposal)));
        proposals.into_values().filter_map(continue_request).max_by_key(|(_, approvals)| sum_stake(approvals))
    }
}

fn is_quorum(committee: &Committee, verifiers: impl Iterator<Item = NodeIndex>) -> bool {
    committee.is_quorum(verifiers.map(|node| committee.get_stake(node)).sum())
}

/// Returns the chain of `report`, under which its head is final.
fn verify_report(report: &NodeReport, initial: &EpochChain, known_epochs: &EpochChain) -> Result<EpochChain> {
    let mut chain = initial.clone();
    chain
        .append_links(report.links.iter().cloned())
        .map_err(|error| anyhow!("its epoch proofs are invalid: {error}"))?;
    if chain.verify_finality(&report.head).is_err() {
        chain = initial.clone();
        chain.append_links(known_epochs.get_links(0))?;
        chain = truncate_links(chain, report.head.header.height);
    } else if known_epochs
        .get_proof(chain.get_latest().epoch)
        .is_some_and(|it| it.boundary == report.head.header)
    {
        chain.append_proof(known_epochs.get_proofs(chain.get_latest().epoch)[0].clone())?;
    }
    let height = report.head.header.height;
    chain
        .verify_finality(&report.head)
        .map_err(|error| anyhow!("cannot verify its block of height {height}: {error}"))?;
    Ok(chain)
}
