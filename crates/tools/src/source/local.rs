//! Reads the data directories of a cluster directory, and decides whether they hold every receipt.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use attestlog_config::ClusterDirectory;
use attestlog_consensus::Core;
use attestlog_storage::read_recovered_state;
use attestlog_types::Committee;
use attestlog_types::epoch::{EpochChain, Member};
use attestlog_types::wire::{BlockSelector, MAX_WAIT_MS};

use super::LogAccess;
use super::archive::ArchiveAccess;
use super::cluster::ClusterAccess;

const REOPEN_DELAY: Duration = Duration::from_millis(100);
const OPT_OUT_HINT: &str = "--min-height 0 reads it as it is";

pub struct LocalLogs<'a> {
    pub directory: &'a ClusterDirectory,
    pub epochs: &'a EpochChain,
}

impl LocalLogs<'_> {
    /// Fails if any local log is damaged, because that one may be the longest.
    pub fn find_longest_log(&self) -> Result<PathBuf> {
        let mut candidates = Vec::new();
        for (_, node) in self.epochs.get_latest().iter_members() {
            let path = self.directory.get_data_directory(&node.name)?;
            if path.read_dir().is_ok_and(|mut entries| entries.next().is_some()) {
                let access = ArchiveAccess::open(&path, self.epochs.get_genesis().clone())
                    .with_context(|| format!("cannot read {}; --node selects another node", node.name))?;
                candidates.push((access.is_complete(), access.get_final_height(), path));
            }
        }
        // Of equal logs, `max_by_key` returns the last, which is the first member after reversal.
        let best =
            candidates.into_iter().rev().max_by_key(|(is_complete, height, _)| (*is_complete, *height));
        best.map(|(.., path)| path).context("no node is ready, and this machine holds no data directory")
    }

    /// Opens the data directory at `path`. Its head can be read only if it covers every receipt, as confirmed by
    /// `cluster` or, if no node is ready, by the verifiers' disks. Its past blocks can be read in any case.
    pub fn open_fresh_log(&self, path: &Path, cluster: Option<&ClusterAccess>) -> Result<ArchiveAccess> {
        let required_position = match cluster {
            Some(cluster) => {
                cluster.read_finality(BlockSelector::Latest).map(|head| head.header.get_end_position())
            }
            None => self.find_quorum_position().context(
                "no node is ready, and this machine lacks the intact disks of a quorum of verifiers",
            ),
        };
        let deadline = Instant::now() + Duration::from_millis(MAX_WAIT_MS.into());
        loop {
            let archive = ArchiveAccess::open(path, self.epochs.get_genesis().clone())?;
            let position = archive.read_finality(BlockSelector::Latest)?.header.get_end_position();
            let cause = match &required_position {
                Ok(required) if position >= *required => return Ok(archive),
                // A running node appends a block shortly after its receipts are sent.
                Ok(_) if cluster.is_some() && Instant::now() < deadline => {
                    std::thread::sleep(REOPEN_DELAY);
                    continue;
                }
                Ok(required) => format!("it holds {position} entries, and {required} may be final"),
                Err(error) => format!("{error:#}"),
            };
            return Ok(
                archive.with_head_error(format!("{} may be stale: {cause}; {OPT_OUT_HINT}", path.display()))
            );
        }
    }

    /// A freshness round over the disks. It compares log positions, because the last blocks of a stopped cluster
    /// are usually empty, and their finality certificates may be lost.
    fn find_quorum_position(&self) -> Option<u64> {
        let committee = self.epochs.get_latest();
        let read_report =
            |verifier: &Member| Some((self.read_commit_position(&verifier.name)?, verifier.stake));
        let verifiers = committee.get_verifiers().map(|verifier| committee.get_node(verifier));
        find_position_bound(committee, verifiers.filter_map(read_report).collect())
    }

    /// Returns at least the end position of every final block that the verifier `name` has sent a `Commit` for.
    fn read_commit_position(&self, name: &str) -> Option<u64> {
        // The directory of a node on another host is a leftover or a copy.
        self.directory
            .load_listen_addresses(name)
            .ok()
            .filter(|addresses| addresses.peer.ip().is_loopback())?;
        let path = self.directory.get_data_directory(name).ok()?;
        let state = read_recovered_state(&path, self.epochs.get_genesis().clone()).ok()?;
        let commit_height = Core::read_stored_commit_height(&state)?;
        let headers = state.unfinalized_blocks.iter().map(|block| block.get_header());
        let locked_headers = headers.filter(|header| header.height <= commit_height);
        let last = locked_headers.chain([&state.final_header]).max_by_key(|header| header.height)?;
        // A quorum of an epoch that may have ended says nothing about the next one.
        (last.get_child_epoch() <= self.epochs.get_latest().epoch).then(|| last.get_end_position())
    }
}

/// Returns the end position that covers every receipt. `reports` holds each verifier's position and stake.
fn find_position_bound(committee: &Committee, mut reports: Vec<(u64, u64)>) -> Option<u64> {
    reports.sort_unstable();
    // The previous committee signed the boundary, so a quorum of this one may report less.
    let boundary_position = committee.get_base_header().get_end_position();
    attestlog_client::find_quorum_bound(committee, &reports).map(|position| position.max(boundary_position))
}

#[cfg(test)]
mod tests {
    use attestlog_types::Header;
    use attestlog_types::testing::TestCluster;

    use super::*;

    #[test]
    fn position_bound_covers_the_boundary_that_the_new_verifiers_have_not_signed() {
        let cluster = TestCluster::new(&[1; 4], 1, 1);
        let boundary = Header { height: 5, entry_count: 10, ..*cluster.genesis.get_header() };
        let committee = Committee::new(cluster.committee.get_config().create_successor().into(), boundary);
        assert_eq!(find_position_bound(&committee, vec![(7, 1); 3]), Some(10));
        assert_eq!(find_position_bound(&committee, vec![(12, 1); 3]), Some(12));
        assert_eq!(find_position_bound(&committee, vec![(12, 1); 2]), None);
    }
}
