//! Finds the highest certificate that any node holds, among running nodes and local data directories.

mod executability;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use attestlog_config::ClusterDirectory;
use attestlog_consensus::{Certificates, Core, Message, read_stored_certificates};
use attestlog_storage::{StorageError, open_archive, read_recovered_state};
use attestlog_types::record::RecoveredState;
use attestlog_types::{Block, Certificate, Hash, Header, Membership, NodeIndex, Phase, Vote};

use super::peers::PeerClient;
use super::sources::Sources;

/// A node answers only once it has loaded its state.
const REPLY_TIMEOUT: Duration = Duration::from_secs(30);
/// A node that lacks a block does not say so.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(5);
/// A copy holds every final block, and no certificate or epoch proof above them.
const DISCARD_ADVICE: &str = "If none exists, stop all nodes and gateways, and discard the certificate on each of its holders \
    without losing a final block: run `attestlog backup --allow-gaps`, move the data directory aside, delete every \
    epochs.bin and checkpoint, and run `attestlog restore`. To give up a holder's blocks instead, stop it and name it in --without";

/// The certificate to continue from.
pub struct AdoptedLock {
    pub certificate: Certificate,
    pub holder: String,
    /// Its ancestors and its block, in ascending order, as far as no node has finalized them. Other nodes may
    /// hold these in memory only.
    pub blocks: Vec<Arc<Block>>,
}

/// What one node has proven.
struct NodeReport {
    view: u64,
    certificates: Vec<Certificate>,
    final_height: u64,
    /// The header of `final_height`, or a later one if the log advances.
    head: Header,
}

impl NodeReport {
    /// Returns the view of the finality certificate of `head`, if the node has sent that.
    fn find_head_view(&self) -> Option<u64> {
        let votes = self.certificates.iter().map(|certificate| certificate.vote);
        votes
            .filter(|vote| vote.phase == Phase::Commit && vote.height == self.head.height)
            .map(|vote| vote.view)
            .min()
    }
}

pub struct Survey<'a> {
    sources: &'a Sources,
    peers: PeerClient,
    running_nodes: BTreeSet<NodeIndex>,
    /// By name, each node that answered or whose disk was read.
    reports: BTreeMap<String, NodeReport>,
    /// By name, why a node's answer, disk or archive is unusable.
    errors: BTreeMap<String, anyhow::Error>,
    /// By the name of its node, the final height of each archive on this machine.
    archive_heights: BTreeMap<String, u64>,
    /// Blocks above a final one.
    blocks: BTreeMap<Hash, Arc<Block>>,
}

/// Most nodes have no directory on this machine.
fn ignore_absent_log<T>(result: Result<T, StorageError>) -> Result<Option<T>> {
    match result {
        Err(StorageError::NoLog { path }) => {
            let entries = path.join("segments").read_dir().into_iter().flatten().flatten();
            let has_segment =
                entries.map(|it| it.path()).any(|it| it.extension() == Some("segment".as_ref()));
            ensure!(!has_segment, "{} has segments but no manifest", path.display());
            Ok(None)
        }
        result => Ok(Some(result?)),
    }
}

fn find_certified_height<'a>(certificates: impl IntoIterator<Item = &'a Certificate>) -> u64 {
    let votes = certificates.into_iter().map(|certificate| certificate.vote);
    votes.filter(|vote| vote.phase == Phase::Commit).map(|vote| vote.height).max().unwrap_or(0)
}

impl<'a> Survey<'a> {
    /// `recovered` is the disk of the recovering verifier, which is stopped.
    pub fn collect(
        directory: &ClusterDirectory,
        sources: &'a Sources,
        recovered: &RecoveredState,
    ) -> Result<Self> {
        let mut survey = Self {
            sources,
            peers: PeerClient::start(directory, &sources.membership)?,
            running_nodes: BTreeSet::new(),
            reports: BTreeMap::new(),
            errors: BTreeMap::new(),
            archive_heights: BTreeMap::new(),
            blocks: BTreeMap::new(),
        };
        let own_name = &sources.membership.own.name;
        survey
            .add_disk(own_name, recovered)
            .with_context(|| format!("cannot use the data directory of {own_name}"))?;
        survey.ask_started_nodes(&sources.required_names);
        for name in &sources.names {
            if let Err(error) = survey.read_local_logs(directory, name) {
                survey.errors.insert(name.clone(), error);
            }
        }
        // A retired node does not answer, so the previous epoch's nodes are asked only if they are still needed.
        let other_names = sources.names.difference(&sources.required_names);
        let leaving_names =
            other_names.filter(|it| survey.is_block_supplier(it) && !survey.reports.contains_key(*it));
        survey.ask_started_nodes(&leaving_names.cloned().collect());
        Ok(survey)
    }

    fn ask_started_nodes(&mut self, names: &BTreeSet<String>) {
        let Membership { committee, own, .. } = &self.sources.membership;
        let nodes = names.iter().filter_map(|name| committee.find_node(name)).filter(|node| *node != own.id);
        let nodes = self.peers.filter_started_nodes(nodes);
        let parse_certificates = |message| match message {
            Message::Certificates(certificates) => Some(*certificates),
            _ => None,
        };
        let request = Message::CertificatesRequest;
        let certificates =
            self.peers.collect_replies(&nodes, &request, REPLY_TIMEOUT, usize::MAX, parse_certificates);
        let nodes = certificates.keys().copied().collect();
        for (node, height) in self.fetch_final_heights(&nodes) {
            self.running_nodes.insert(node);
            let name = &committee.get_node(node).name;
            let head = self.fetch_final_header(node, height);
            if let Err(error) = head.and_then(|head| self.add_report(name, certificates[&node].clone(), head))
            {
                self.errors.insert(name.clone(), error);
            }
        }
        let archive_heights = self.peers.collect_archive_heights(&nodes, REPLY_TIMEOUT);
        for node in nodes {
            let name = committee.get_node(node).name.clone();
            if let Some(Some(height)) = archive_heights.get(&node) {
                self.archive_heights.insert(name, *height);
            } else {
                self.errors
                    .entry(name)
                    .or_insert(anyhow!("it does not report its archive, because that is unreadable"));
            }
        }
    }

    fn fetch_final_heights(&self, nodes: &BTreeSet<NodeIndex>) -> BTreeMap<NodeIndex, u64> {
        // Height 0 has no block, so every node replies with its final height.
        let request = Message::FinalBlocksRequest { from_height: 0, max_blocks: 1 };
        let parse_height = |message| match message {
            Message::BlocksUnavailable { final_height, .. } => Some(final_height),
            _ => None,
        };
        self.peers.collect_replies(nodes, &request, REPLY_TIMEOUT, usize::MAX, parse_height)
    }

    fn fetch_final_header(&self, node: NodeIndex, height: u64) -> Result<Header> {
        let epochs = &self.sources.membership.epochs;
        if height == 0 {
            return Ok(*epochs.get_genesis().get_header());
        }
        let parse_header = |message| match message {
            Message::FinalBlocks { blocks, proof } if epochs.verify_finality(&proof).is_ok() => blocks
                .last()
                .map(|block| *block.get_header())
                .filter(|it| *it == proof.header && it.height >= height),
            _ => None,
        };
        let request = Message::FinalBlocksRequest { from_height: height, max_blocks: 1 };
        let mut replies =
            self.peers.collect_replies(&[node].into(), &request, BLOCK_TIMEOUT, 1, parse_header);
        replies
            .remove(&node)
            .with_context(|| format!("it supplies no valid block of its final height {height}"))
    }

    fn read_local_logs(&mut self, directory: &ClusterDirectory, name: &String) -> Result<()> {
        let genesis = self.sources.membership.epochs.get_genesis();
        // The node's real disk may be elsewhere if its key is not here, or if this one has never held a certificate.
        let is_local =
            directory.get_node_key_path(name).exists() || !self.sources.required_names.contains(name);
        if is_local
            && !self.reports.contains_key(name)
            && let Some(recovered) = ignore_absent_log(read_recovered_state(
                &directory.get_data_directory(name)?,
                genesis.clone(),
            ))?
            && (recovered.final_certificate.is_some()
                || read_stored_certificates(&recovered.safety).lock.is_some())
        {
            self.add_disk(name, &recovered)?;
        }
        if let Some(path) = directory.parse_node_config(name)?.archive_directory
            && let Some(archive) =
                ignore_absent_log(open_archive(&directory.get_path().join(path), genesis.clone()))?
        {
            let height = self.archive_heights.entry(name.clone()).or_default();
            *height = archive.get_stored_height().max(*height);
        }
        Ok(())
    }

    fn add_disk(&mut self, name: &str, recovered: &RecoveredState) -> Result<()> {
        self.blocks
            .extend(recovered.unfinalized_blocks.iter().map(|block| (block.get_hash(), block.clone())));
        let finality = recovered.final_certificate.clone();
        let certificates = Certificates { finality, ..read_stored_certificates(&recovered.safety) };
        self.add_report(name, certificates, recovered.final_header)
    }

    fn add_report(&mut self, name: &str, certificates: Certificates, head: Header) -> Result<()> {
        let Membership { epochs, committee, .. } = &self.sources.membership;
        let handover = certificates.handover.filter(|handover| handover.has_valid_timeouts(committee));
        let view = handover.as_ref().map_or(committee.get_base_view(), |handover| handover.get_next_view());
        let candidates =
            [certificates.lock, certificates.finality, handover.and_then(|handover| handover.lock)];
        let certificates: Vec<_> = candidates.into_iter().flatten().collect();
        for certificate in &certificates {
            let result = epochs.verify_certificate(certificate);
            result.with_context(|| {
                format!("cannot verify its certificate of height {}", certificate.vote.height)
            })?;
        }
        let view = certificates.iter().map(|certificate| certificate.vote.view).fold(view, u64::max);
        // A block above the node's own finality certificate is newer than every candidate.
        let final_height = head.height.min(find_certified_height(&certificates));
        self.reports.insert(name.to_owned(), NodeReport { view, certificates, final_height, head });
        Ok(())
    }

    /// Returns whether the resumed cluster fetches blocks from the node `name`. The previous epoch's nodes count until
    /// a member has finalized the boundary.
    fn is_block_supplier(&self, name: &str) -> bool {
        let epochs = &self.sources.membership.epochs;
        let latest = epochs.get_latest();
        let has_final_boundary = self.reports.iter().any(|(name, report)| {
            latest.find_node(name).is_some() && report.final_height >= latest.get_base_header().height
        });
        let mut committees =
            epochs.get_committees().iter().rev().take(if has_final_boundary { 1 } else { 2 });
        name == self.sources.membership.own.name
            || committees.any(|committee| committee.find_node(name).is_some())
    }

    fn is_required(&self, name: &str) -> bool {
        self.sources.required_names.contains(name) || self.is_block_supplier(name)
    }

    /// Fails while a node that may hold the newest blocks is neither consulted nor excluded.
    pub fn check_all_consulted(&self) -> Result<()> {
        let is_unconsulted = |name: &&str| {
            self.errors.contains_key(*name) || (!self.reports.contains_key(*name) && self.is_required(name))
        };
        let names: Vec<_> = self.sources.names.iter().map(String::as_str).filter(is_unconsulted).collect();
        let causes: String = self.errors.iter().map(|(name, error)| format!(" {name}: {error:#}.")).collect();
        ensure!(
            names.is_empty(),
            "these nodes may hold confirmed blocks, and were not consulted: {}.{causes} Start each, with an empty data \
             directory if its disk is lost. To give up the blocks that only they hold, add --without {}",
            names.join(", "),
            names.join(",")
        );
        Ok(())
    }

    /// Fails if an earlier recovery has replaced the log of a consulted node, whose certificates may outrank the current
    /// ones. Within one log, heights, timestamps and the views of their certificates rise together.
    pub fn check_single_log(&self) -> Result<()> {
        let suppliers = self.reports.iter().filter(|(name, _)| self.is_block_supplier(name));
        let mut heads: Vec<_> =
            suppliers.map(|(name, report)| (name, report.head, report.find_head_view())).collect();
        heads.sort_by_key(|(_, head, _)| head.timestamp_us);
        let pairs = heads
            .iter()
            .enumerate()
            .flat_map(|(index, older)| heads[index + 1..].iter().map(move |newer| (older, newer)));
        for ((older_name, older, older_view), (newer_name, newer, newer_view)) in pairs {
            let has_later_view = older_view.zip(*newer_view).is_some_and(|(older, newer)| older > newer);
            ensure!(
                older == newer || (older.height < newer.height && !has_later_view),
                "{older_name} and {newer_name} hold different logs: block {} of {older_name} is older than block {} of \
                 {newer_name}. To continue the newer log, stop {older_name} and add it to --without",
                older.height,
                newer.height
            );
        }
        Ok(())
    }

    /// Fails if continuing from `height` would replace a final block of any consulted node or archive.
    pub fn check_no_block_above(&self, height: u64) -> Result<()> {
        let nodes = self.reports.iter().map(|(name, report)| (report.final_height, "log", name));
        let archives = self.archive_heights.iter().map(|(name, height)| (*height, "archive", name));
        match nodes.chain(archives).max() {
            Some((final_height, kind, name)) if final_height > height => bail!(
                "the {kind} of {name} reaches height {final_height}, but the members would continue from height {height}. \
                 Restore that {kind} on a sequencer or an observer with `attestlog restore --allow-gaps --input DIRECTORY`. \
                 If that ends at height {height}, no certificate proves the later blocks, so move the {kind} aside. \
                 To give up its blocks instead, add --without {name}"
            ),
            _ => Ok(()),
        }
    }

    /// Returns the timestamp of the latest block that the log keeps if it continues from `lock`.
    pub fn find_kept_timestamp_us(&self, lock: Option<&AdoptedLock>) -> u64 {
        let heads =
            self.reports.iter().filter(|(name, _)| self.is_block_supplier(name)).map(|(_, it)| &it.head);
        let locked = lock.iter().flat_map(|lock| &lock.blocks).map(|block| block.get_header());
        heads.chain(locked).map(|header| header.timestamp_us).max().unwrap_or(0)
    }

    pub fn has_running_node(&self) -> bool {
        !self.running_nodes.is_empty()
    }

    /// Returns the highest proven view, after the name of a node that proves it.
    pub fn get_highest_view(&self) -> (String, u64) {
        let (name, report) =
            self.reports.iter().max_by_key(|(_, it)| it.view).expect("the own disk was read");
        (name.clone(), report.view)
    }

    /// Returns the highest-ranking certificate whose blocks some node holds. A lock without its blocks would stop
    /// the log forever, so it is an error unless only the own disk has it, where the recovery replaces it. A finality
    /// certificate without them is always one.
    pub fn select_lock(&mut self) -> Result<Option<AdoptedLock>> {
        let (mut candidates, mut final_height) = (BTreeMap::<Vote, (Certificate, Vec<String>)>::new(), 0);
        let mut add_candidate = |certificate: &Certificate, holder: &str| {
            let (_, holders) =
                candidates.entry(certificate.vote).or_insert((certificate.clone(), Vec::new()));
            holders.push(holder.to_owned());
            holders.dedup();
        };
        for (name, report) in self.reports.iter().filter(|(name, _)| self.is_block_supplier(name)) {
            report.certificates.iter().for_each(|certificate| add_candidate(certificate, name));
            final_height = final_height.max(report.final_height);
        }
        if let Some(proof) = self.sources.membership.epochs.get_proofs(0).last() {
            add_candidate(
                &proof.certificate,
                &format!("each node that knows epoch {}", proof.next_config.epoch),
            );
        }
        let mut candidates: Vec<_> = candidates.into_values().collect();
        let certified_height = find_certified_height(candidates.iter().map(|(certificate, _)| certificate));
        candidates.sort_by_key(|(Certificate { vote, .. }, _)| {
            Reverse((vote.view, vote.height, vote.phase == Phase::Commit))
        });
        for (certificate, holders) in candidates {
            let (Vote { height, phase, .. }, holder_list) = (certificate.vote, holders.join(", "));
            if let Some(blocks) = self.fetch_unfinalized_blocks(&certificate.vote, final_height) {
                ensure!(
                    height <= certified_height + Core::MAX_UNCERTIFIED_DEPTH,
                    "the lock of height {height} (held by {holder_list}) is too far above the highest finality certificate, \
                     of height {certified_height}, for any node to execute it. Start a node that has a later one. {DISCARD_ADVICE}"
                );
                return Ok(Some(AdoptedLock { certificate, holder: holders[0].clone(), blocks }));
            }
            ensure!(
                phase == Phase::Attest,
                "height {height} is final (its certificate is held by {holder_list}), but no reachable node supplies the \
                 blocks above height {final_height}. Start a node that has them. {DISCARD_ADVICE}"
            );
            // Nodes do not serve the block of a lock that has become final since the survey.
            let has_resumed =
                || self.fetch_final_heights(&self.running_nodes).values().any(|it| *it > certified_height);
            ensure!(
                holders == [self.sources.membership.own.name.as_str()] || has_resumed(),
                "the lock of height {height} (held by {holder_list}) would stop the log, because no reachable node supplies \
                 its blocks above height {final_height}. Start a node that has them. {DISCARD_ADVICE}"
            );
        }
        Ok(None)
    }

    /// Catch-up fetches the blocks up to `final_height`.
    fn fetch_unfinalized_blocks(&mut self, vote: &Vote, final_height: u64) -> Option<Vec<Arc<Block>>> {
        let (mut blocks, mut block_hash) = (Vec::new(), vote.block_hash);
        for height in (final_height + 1..=vote.height).rev() {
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
}
