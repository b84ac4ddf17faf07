//! Finds the highest certificate that any node holds, among running nodes and local data directories.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use attestlog_config::ClusterDirectory;
use attestlog_consensus::{Certificates, Message, read_stored_certificates};
use attestlog_storage::read_recovered_state;
use attestlog_types::record::RecoveredState;
use attestlog_types::{Block, Certificate, Hash, Membership, NodeIndex, Phase, Vote};

use super::peers::PeerClient;

/// A node answers only once it has loaded its state.
const REPLY_TIMEOUT: Duration = Duration::from_secs(30);
/// A node that lacks a block does not say so.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(5);

/// The certificate to continue from.
pub struct AdoptedLock {
    pub certificate: Certificate,
    pub holder: String,
    /// Its ancestors and its block, in ascending order, as far as no node has finalized them. Other nodes may
    /// hold these in memory only.
    pub blocks: Vec<Arc<Block>>,
}

pub struct Survey<'a> {
    membership: &'a Membership,
    peers: PeerClient,
    running_nodes: BTreeSet<NodeIndex>,
    /// For each node that answered or whose disk was read, the highest view that it proved.
    views: BTreeMap<NodeIndex, u64>,
    /// The verified certificates, with the nodes that hold each.
    certificates: BTreeMap<Vote, (Certificate, BTreeSet<NodeIndex>)>,
    /// Blocks above a final one.
    blocks: BTreeMap<Hash, Arc<Block>>,
    /// The highest final height of any node. Catch-up fetches the blocks up to it.
    final_height: u64,
}

impl<'a> Survey<'a> {
    /// `recovered` is the disk of the node of `membership`, which is stopped.
    pub fn collect(
        directory: &ClusterDirectory,
        membership: &'a Membership,
        recovered: &RecoveredState,
    ) -> Result<Self> {
        let mut survey = Self {
            membership,
            peers: PeerClient::start(directory, membership)?,
            running_nodes: BTreeSet::new(),
            views: BTreeMap::new(),
            certificates: BTreeMap::new(),
            blocks: BTreeMap::new(),
            final_height: 0,
        };
        survey.add_disk(membership.own.id, recovered);
        survey.ask_started_nodes();
        for node in survey.iter_unreachable_nodes().collect::<Vec<_>>() {
            // Most nodes have no data directory on this machine.
            if let Ok(path) = directory.get_data_directory(&survey.get_name(node))
                && let Ok(recovered) = read_recovered_state(&path, membership.epochs.get_genesis().clone())
            {
                survey.add_disk(node, &recovered);
            }
        }
        Ok(survey)
    }

    fn ask_started_nodes(&mut self) {
        let nodes = self.peers.filter_started_nodes(self.iter_unreachable_nodes());
        let parse_certificates = |message| match message {
            Message::Certificates(certificates) => Some(*certificates),
            _ => None,
        };
        let request = Message::CertificatesRequest;
        for (node, certificates) in
            self.peers.collect_replies(&nodes, &request, REPLY_TIMEOUT, usize::MAX, parse_certificates)
        {
            self.running_nodes.insert(node);
            self.add_certificates(node, certificates);
        }
    }

    fn add_disk(&mut self, node: NodeIndex, recovered: &RecoveredState) {
        let finality = recovered.final_certificate.clone();
        self.add_certificates(node, Certificates { finality, ..read_stored_certificates(&recovered.safety) });
        self.blocks
            .extend(recovered.unfinalized_blocks.iter().map(|block| (block.get_hash(), block.clone())));
        self.final_height = self.final_height.max(recovered.final_header.height);
    }

    fn add_certificates(&mut self, node: NodeIndex, certificates: Certificates) {
        let Membership { epochs, committee, .. } = self.membership;
        let handover = certificates.handover.filter(|handover| handover.has_valid_timeouts(committee));
        let mut view =
            handover.as_ref().map_or(committee.get_base_view(), |handover| handover.get_next_view());
        let candidates =
            [certificates.lock, certificates.finality, handover.and_then(|handover| handover.lock)];
        for certificate in candidates.into_iter().flatten() {
            if self.certificates.contains_key(&certificate.vote)
                || epochs.verify_certificate(&certificate).is_ok()
            {
                view = view.max(certificate.vote.view);
                self.certificates
                    .entry(certificate.vote)
                    .or_insert((certificate, BTreeSet::new()))
                    .1
                    .insert(node);
            }
        }
        self.views.insert(node, view);
    }

    fn iter_unreachable_nodes(&self) -> impl Iterator<Item = NodeIndex> {
        self.membership.committee.get_nodes().filter(|node| !self.views.contains_key(node))
    }

    pub fn list_unreachable_nodes(&self) -> Vec<String> {
        self.iter_unreachable_nodes().map(|node| self.get_name(node)).collect()
    }

    pub fn has_running_node(&self) -> bool {
        !self.running_nodes.is_empty()
    }

    /// Returns the highest proven view, after the name of a node that proves it.
    pub fn get_highest_view(&self) -> (String, u64) {
        let (node, view) = self.views.iter().max_by_key(|(_, view)| **view).expect("the own disk was read");
        (self.get_name(*node), *view)
    }

    /// Returns the highest-ranking certificate whose blocks some node holds. A lock without its blocks would stop
    /// the log forever, and is passed over. A finality certificate without them is an error.
    pub fn select_lock(&mut self) -> Result<Option<AdoptedLock>> {
        self.ask_final_heights();
        let mut candidates: Vec<_> = self.certificates.values().cloned().collect();
        candidates.sort_by_key(|(Certificate { vote, .. }, _)| {
            Reverse((vote.view, vote.height, vote.phase == Phase::Commit))
        });
        for (certificate, holders) in candidates {
            let mut holders: Vec<_> = holders.into_iter().map(|node| self.get_name(node)).collect();
            if let Some(blocks) = self.fetch_unfinalized_blocks(&certificate.vote) {
                return Ok(Some(AdoptedLock { certificate, holder: holders.swap_remove(0), blocks }));
            }
            ensure!(
                certificate.vote.phase == Phase::Attest,
                "height {} is final, but no reachable node has the blocks above height {}. Start a node that has \
                 them. If none exists, empty or restore the nodes that hold the certificate: {}",
                certificate.vote.height,
                self.final_height,
                holders.join(", ")
            );
        }
        Ok(None)
    }

    fn ask_final_heights(&mut self) {
        // Height 0 has no block, so every node replies with its final height.
        let request = Message::FinalBlocksRequest { from_height: 0, max_blocks: 1 };
        let parse_height = |message| match message {
            Message::BlocksUnavailable { final_height, .. } => Some(final_height),
            _ => None,
        };
        let heights = self.peers.collect_replies(
            &self.running_nodes,
            &request,
            REPLY_TIMEOUT,
            usize::MAX,
            parse_height,
        );
        // A claim above the node's own finality certificate is false, or newer than every candidate.
        for (node, height) in heights {
            let held = self.certificates.iter().filter(|(_, (_, holders))| holders.contains(&node));
            let proven_heights =
                held.filter(|(vote, _)| vote.phase == Phase::Commit).map(|(vote, _)| vote.height);
            self.final_height = self.final_height.max(height.min(proven_heights.max().unwrap_or(0)));
        }
    }

    fn fetch_unfinalized_blocks(&mut self, vote: &Vote) -> Option<Vec<Arc<Block>>> {
        let (mut blocks, mut block_hash) = (Vec::new(), vote.block_hash);
        for height in (self.final_height + 1..=vote.height).rev() {
            let parse_block = |message| match message {
                Message::Block(block) if block.get_hash() == block_hash => Some(block),
                _ => None,
            };
            let fetch_block = || {
                let request = Message::BlockRequest { height, block_hash };
                let replies =
                    self.peers.collect_replies(&self.running_nodes, &request, BLOCK_TIMEOUT, 1, parse_block);
                replies.into_values().next()
            };
            let block = self.blocks.get(&block_hash).cloned().or_else(fetch_block)?;
            self.blocks.insert(block_hash, block.clone());
            block_hash = block.get_header().parent_hash;
            blocks.insert(0, block);
        }
        Some(blocks)
    }

    fn get_name(&self, node: NodeIndex) -> String {
        self.membership.committee.get_node(node).name.clone()
    }
}
