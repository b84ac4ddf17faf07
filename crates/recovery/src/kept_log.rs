//! Selects the blocks that a recovery keeps: every final one, and those of the highest lock.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use attestlog_consensus::Core;
use attestlog_types::epoch::EpochChain;
use attestlog_types::holdings::subtract_ranges;
use attestlog_types::recovery::{DiskNonce, RecoveryProposal};
use attestlog_types::{Block, Certificate, FinalityProof, Hash, Header, NodeIndex};

use crate::{NodeReport, RecoveryRequest, Survey};

pub struct KeptLog {
    epochs: EpochChain,
    base: FinalityProof,
    /// Certifies the last of `blocks`, unless only the previous recovery names that.
    lock: Option<Certificate>,
    /// From the child of `base` on.
    blocks: Vec<Arc<Block>>,
    /// A node that has the last block or its lock.
    pub holder: String,
    /// The highest height above the kept ones that a certificate proves, and a node that has it. No node has its blocks.
    pub dropped_certificate: Option<(u64, String)>,
}

impl KeptLog {
    /// Fails unless the consulted nodes hold one log, from which the cluster can resume without losing a final block.
    pub fn select(survey: &Survey) -> Result<Self> {
        let epochs = survey.get_epochs().clone();
        let mut suppliers =
            Vec::from_iter(survey.iter_consulted().filter(|(name, _)| survey.is_block_supplier(name)));
        suppliers.sort_by_key(|(_, report)| Reverse(report.head.header.height));
        let Some((holder, report)) = suppliers.first() else { bail!("no member was consulted; start one") };
        check_single_log(&epochs, &suppliers)?;
        let (base, holder) = (report.head.clone(), (*holder).to_owned());
        let mut kept =
            Self { epochs, base, lock: None, blocks: Vec::new(), holder, dropped_certificate: None };
        kept.select_lock(survey)?;
        check_executable(&suppliers)?;
        kept.check_no_block_above(survey)?;
        Ok(kept)
    }

    pub fn get_last_header(&self) -> &Header {
        self.blocks.last().map_or(&self.base.header, |block| block.get_header())
    }

    /// The log resumes at `now_us`, or after its last block if that is later.
    pub fn create_request(&self, disk_nonces: Vec<(NodeIndex, DiskNonce)>, now_us: u64) -> RecoveryRequest {
        let proposal = RecoveryProposal {
            parent: self.epochs.get_incarnation(),
            base: self.base.header,
            certificate: self.base.certificate.clone(),
            locked_hashes: self.blocks.iter().map(|block| block.get_hash()).collect(),
            start_us: now_us.max(self.get_last_header().timestamp_us + 1),
            disk_nonces,
        };
        RecoveryRequest {
            proposal,
            epochs: self.epochs.clone(),
            lock: self.lock.clone(),
            blocks: self.blocks.clone(),
        }
    }

    /// Takes the highest-ranking lock whose blocks some node holds. A client may have a receipt for them.
    fn select_lock(&mut self, survey: &Survey) -> Result<()> {
        let encoded = survey.iter_consulted().flat_map(|(_, report)| &report.blocks);
        let decoded = encoded.filter_map(|bytes| Block::decode(bytes.clone()).ok());
        let blocks = BTreeMap::from_iter(decoded.map(|block| (block.get_hash(), Arc::new(block))));
        let (base, incarnation) = (self.base.header, self.epochs.get_incarnation());
        let mut locks = Vec::new();
        for (name, report) in survey.iter_consulted() {
            let is_candidate = |lock: &&Certificate| {
                lock.vote.height > base.height
                    && lock.incarnation == incarnation
                    && self.epochs.verify_certificate(lock).is_ok()
            };
            locks.extend(report.locks.iter().filter(is_candidate).map(|lock| (lock, name)));
        }
        locks.sort_by_key(|(lock, _)| Reverse((lock.vote.view, lock.vote.height)));
        let mut linked =
            locks.iter().filter_map(|it| Some((it, link_blocks(&blocks, &base, it.0.vote.block_hash)?)));
        if let Some(((lock, name), blocks)) = linked.next() {
            ensure!(
                blocks.len() as u64 <= Core::MAX_UNCERTIFIED_DEPTH,
                "the lock of height {} (held by {name}) is too far above the highest finality certificate, of height {}, for \
                 any node to execute it. Start a node that has a later one. To give up the lock, restore each of its holders \
                 from its own `attestlog backup --allow-gaps`, or name them in --without",
                lock.vote.height,
                base.height
            );
            (self.lock, self.blocks, self.holder) = (Some((*lock).clone()), blocks, (*name).to_owned());
        } else if let Some(previous) = self.epochs.get_lineage().find_last_proposal() {
            self.blocks = link_blocks(&blocks, &base, previous.compute_last_hash()).unwrap_or_default();
        }
        let last_height = self.get_last_header().height;
        let lock_heights = locks.iter().map(|(lock, name)| (lock.vote.height, *name));
        let boundary_heights = survey.iter_consulted().flat_map(|(name, report)| {
            report.iter_epoch_proofs().map(move |proof| (proof.boundary.height, name))
        });
        let dropped = lock_heights.chain(boundary_heights).max().filter(|(height, _)| *height > last_height);
        self.dropped_certificate = dropped.map(|(height, name)| (height, name.to_owned()));
        Ok(())
    }

    fn check_no_block_above(&self, survey: &Survey) -> Result<()> {
        let height = self.get_last_header().height;
        let heights = survey.iter_consulted().flat_map(|(name, report)| {
            [(report.head.header.height, "log", name), (report.archive_height, "archive", name)]
        });
        let Some((final_height, kind, name)) =
            heights.max().filter(|(final_height, ..)| *final_height > height)
        else {
            return Ok(());
        };
        let option = if kind == "log" { format!("--without {name}") } else { "--without-archives".into() };
        bail!(
            "the {kind} of {name} reaches height {final_height}, but the members would continue from height {height}. \
             Restore that {kind} on a sequencer or an observer with `attestlog restore --allow-gaps --input LOCATION`. \
             If that ends no higher, its later blocks cannot be proven or executed. To give them up, add {option}"
        )
    }
}

/// Returns the blocks from the child of `base` up to the one with `hash`.
fn link_blocks(
    blocks: &BTreeMap<Hash, Arc<Block>>,
    base: &Header,
    mut hash: Hash,
) -> Option<Vec<Arc<Block>>> {
    let (mut linked, base_hash) = (Vec::new(), base.compute_hash());
    while hash != base_hash {
        let block = blocks.get(&hash)?;
        hash = block.get_header().parent_hash;
        linked.insert(0, block.clone());
    }
    Some(linked)
}

/// `suppliers` descend by height.
fn check_single_log(epochs: &EpochChain, suppliers: &[(&str, &NodeReport)]) -> Result<()> {
    for (index, (name, report)) in suppliers.iter().enumerate() {
        let head = &report.head.header;
        let advice =
            format!("Add it to --without, or restore every other node to continue the log of {name} instead");
        if let Some(height) = report.fork_height {
            bail!(
                "{name} has found that the cluster's log differs from its own at height {height}. {advice}"
            );
        }
        if let Err(error) = epochs.verify_finality(&report.head) {
            bail!("block {} of {name} is not in the log of the other nodes: {error}. {advice}", head.height);
        }
        // Recoveries by releases up to 0.3.0 started no incarnation. Within one log, heights and times rise together.
        for (other_name, NodeReport { head: FinalityProof { header: other, .. }, .. }) in
            &suppliers[index + 1..]
        {
            let (older_name, newer_name) =
                if head.timestamp_us < other.timestamp_us { (name, other_name) } else { (other_name, name) };
            ensure!(
                head == other || (head.height > other.height && head.timestamp_us > other.timestamp_us),
                "{older_name} and {newer_name} hold different logs, and that of {older_name} is older. To continue the \
                 newer log, stop {older_name} and add it to --without"
            );
        }
    }
    Ok(())
}

/// Fails if every state lies below a block that no log holds, as after the restore of an archive with a hole.
fn check_executable(suppliers: &[(&str, &NodeReport)]) -> Result<()> {
    let final_height = suppliers[0].1.head.header.height;
    let ranges = suppliers.iter().flat_map(|(_, report)| report.executable_ranges.iter().cloned());
    let Some(hole) = subtract_ranges([1..=final_height], ranges).into_iter().next() else { return Ok(()) };
    let (first_height, last_height) = hole.into_inner();
    let holders = suppliers.iter().filter(|(_, report)| report.head.header.height >= first_height);
    let holders = Vec::from_iter(holders.map(|(name, _)| *name)).join(", ");
    let alternative = match first_height - 1 {
        0 => String::new(),
        height => format!(
            ". If none exists, give up the blocks above height {height}: stop all nodes, move the data directory \
             of {holders} aside, and restore each of these nodes again with `--allow-gaps --last-height {height}`, \
             or from an earlier backup if its copy has no certified block up to that height. Then add --without-archives"
        ),
    };
    bail!(
        "the log of {holders} reaches height {final_height}, but no log holds heights {first_height} to {last_height} \
         and no node has a later state, so the log could not resume. Restore a backup or an archive that holds \
         either{alternative}"
    )
}
