//! Checks that some node can reach the state of the highest final block. Otherwise the recovered log never resumes.

use std::cmp::Reverse;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use attestlog_catchup::{SyncReply, SyncRequest};
use attestlog_config::ClusterDirectory;
use attestlog_storage::open_archive;
use attestlog_types::holdings::subtract_ranges;
use attestlog_types::{Committee, NodeIndex};

use super::{BLOCK_TIMEOUT, Survey};

/// A node offers the state of a new head up to 200 ms late.
const STATE_TIMEOUT: Duration = Duration::from_secs(1);
const STATE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the steps that give up the blocks of `holders` above `height`.
fn describe_truncation(latest: &Committee, holders: &str, height: u64) -> String {
    let mut advice = format!(
        ". If none exists, give up the blocks above height {height}: stop all nodes, move the data directory and any \
         archive of {holders} aside, and restore each of these nodes again with `--allow-gaps --last-height {height}`, \
         or from an earlier backup if its copy has no certified block up to that height"
    );
    // Every node that has run or been restored since may have learned the proof, which would outrank the shorter log.
    if latest.get_base_header().height > height {
        advice += &format!(
            ". That drops epoch {}, so first stop the gateways too, delete every epochs.bin and checkpoint, and move the \
             data directory of every other node aside and restore it again",
            latest.epoch
        );
    }
    advice
}

impl Survey<'_> {
    /// Fails if every state lies below a block that no log holds, as after the restore of an archive with a hole. A node
    /// that does not answer may have both.
    pub fn check_executable(&self, directory: &ClusterDirectory) -> Result<()> {
        let membership = &self.sources.membership;
        let mut suppliers =
            Vec::from_iter(self.reports.iter().filter(|(name, _)| self.is_block_supplier(name)));
        suppliers.sort_by_key(|(_, report)| Reverse(report.final_height));
        let request = SyncRequest::Holdings { nonce: [0; 32] };
        let mut statements = self.peers.collect_sync_replies(&self.running_nodes, request, BLOCK_TIMEOUT);
        let (mut reachable_ranges, mut running) = (Vec::new(), Vec::new());
        for (name, report) in &suppliers {
            match membership.committee.find_node(name).filter(|node| self.running_nodes.contains(node)) {
                Some(node) => {
                    running.push((node, report.final_height));
                    reachable_ranges.extend(match statements.remove(&node) {
                        Some(SyncReply::Holdings(statement)) => statement.holdings.held_ranges,
                        _ => vec![1..=report.final_height],
                    });
                }
                None => {
                    let genesis = membership.epochs.get_genesis().clone();
                    let Ok(log) = open_archive(&directory.get_data_directory(name)?, genesis) else {
                        reachable_ranges.push(1..=report.final_height);
                        continue;
                    };
                    let snapshot_height = log.find_loadable_height().unwrap_or(report.final_height);
                    reachable_ranges
                        .extend(log.read_holdings().held_ranges.into_iter().chain([1..=snapshot_height]));
                }
            }
        }
        let final_height = suppliers.first().map_or(0, |(_, report)| report.final_height);
        let mut holes = subtract_ranges([1..=final_height], reachable_ranges);
        for (node, height) in running {
            if holes.first().is_some_and(|hole| *hole.start() <= height) && self.may_have_state(node) {
                holes = subtract_ranges(holes, [1..=height]);
            }
        }
        let Some((first_height, last_height)) = holes.first().map(|hole| hole.clone().into_inner()) else {
            return Ok(());
        };
        let holders = suppliers.iter().filter(|(_, report)| report.final_height >= first_height);
        let holders = Vec::from_iter(holders.map(|(name, _)| name.as_str())).join(", ");
        let alternative = match first_height - 1 {
            0 => String::new(),
            height => describe_truncation(membership.epochs.get_latest(), &holders, height),
        };
        bail!(
            "the log of {holders} reaches height {final_height}, but no log holds heights {first_height} to {last_height} \
             and no node has a later state, so the log could not resume. Restore a backup or an archive that holds \
             either{alternative}"
        )
    }

    fn may_have_state(&self, node: NodeIndex) -> bool {
        let fetch_reply =
            |request| self.peers.collect_sync_replies(&[node].into(), request, BLOCK_TIMEOUT).remove(&node);
        let height = match fetch_reply(SyncRequest::Head) {
            Some(SyncReply::Head { header, .. }) => header.height,
            reply => return reply.is_none(),
        };
        let deadline = Instant::now() + STATE_TIMEOUT;
        while fetch_reply(SyncRequest::Manifest { height }) == Some(SyncReply::Unavailable) {
            if Instant::now() >= deadline {
                return false;
            }
            sleep(STATE_POLL_INTERVAL);
        }
        true
    }
}
