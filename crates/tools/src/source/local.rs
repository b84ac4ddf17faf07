//! Reads the data directories of a cluster directory, and decides whether they hold every receipt.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use attestlog_client::Reader;
use attestlog_config::ClusterDirectory;
use attestlog_consensus::Core;
use attestlog_storage::{open_archive, read_recovered_state};
use attestlog_types::epoch::{EpochChain, Member};
use attestlog_types::wire::{BlockSelector, MAX_WAIT_MS};
use attestlog_types::{Committee, Header};

use super::cluster::ClusterAccess;
use super::segments::SegmentAccess;
use super::{LogAccess, REPLACED_CAUSE};

const DISK_TIMEOUT: Duration = Duration::from_millis(MAX_WAIT_MS as u64);
const REOPEN_DELAY: Duration = Duration::from_millis(100);
const OPT_OUT_HINT: &str = "--min-height 0 reads it as it is";

pub struct LocalLogs<'a> {
    pub directory: &'a ClusterDirectory,
    pub epochs: &'a EpochChain,
}

impl LocalLogs<'_> {
    /// Fails if any local log is damaged, because that one may be the longest.
    pub(super) fn find_longest_log(&self) -> Result<PathBuf> {
        let mut candidates = Vec::new();
        for (_, node) in self.epochs.get_latest().iter_members() {
            let path = self.directory.get_data_directory(&node.name)?;
            if path.read_dir().is_ok_and(|mut entries| entries.next().is_some()) {
                let access = SegmentAccess::open(&path, self.epochs.get_genesis().clone())
                    .with_context(|| format!("cannot read {}; --node selects another node", node.name))?;
                candidates.push((access.is_complete(), access.get_final_height(), path));
            }
        }
        // Of equal logs, `max_by_key` returns the last, which is the first member after reversal.
        let best =
            candidates.into_iter().rev().max_by_key(|(is_complete, height, _)| (*is_complete, *height));
        best.map(|(.., path)| path).context("no node is ready, and this machine holds no data directory")
    }

    pub(super) fn create_reader(&self) -> Result<Reader> {
        let Self { directory, epochs } = *self;
        Reader::from_epochs(epochs.clone(), None, &directory.load_addresses()?, &directory.load_token()?)
    }

    /// Opens the data directory at `path` once it has reached `min_height`, or as it is after the timeout.
    pub(super) fn open_log_at(&self, path: &Path, min_height: u64) -> Result<SegmentAccess> {
        self.wait_for_log(path, DISK_TIMEOUT, |head| head.height >= min_height)
    }

    /// Opens the data directory at `path`. Its head can be read only if it covers every receipt, as confirmed by
    /// `cluster` or, if no node is ready, by the verifiers' disks. Its past blocks can be read unless a recovery
    /// has replaced its head.
    pub(super) fn open_fresh_log(
        &self,
        path: &Path,
        cluster: Option<&ClusterAccess>,
    ) -> Result<SegmentAccess> {
        let position = self.find_fresh_position(cluster);
        let timeout = if cluster.is_some() { DISK_TIMEOUT } else { Duration::ZERO };
        let min_position = *position.as_ref().unwrap_or(&0);
        let archive = self.wait_for_log(path, timeout, |head| head.get_end_position() >= min_position)?;
        self.check_survival(&archive, cluster)
            .map_err(|cause| anyhow!("{}: {cause}; {OPT_OUT_HINT}", path.display()))?;
        let result = position.and_then(|position| check_position(&archive.get_final_header(), position));
        Ok(match result {
            Ok(()) => archive,
            Err(cause) => {
                archive.with_head_error(format!("{} may be stale: {cause:#}; {OPT_OUT_HINT}", path.display()))
            }
        })
    }

    /// Waits until the data directory at `path` holds every entry that is final now, and fails after the timeout.
    /// `cluster_time_us` is the node's own time, which serves where no quorum can be asked.
    pub fn wait_for_final_entries(&self, path: &Path, cluster_time_us: Option<u64>) -> Result<()> {
        let max_skew = Duration::from_millis(self.epochs.get_latest().max_clock_skew_ms.into());
        let timeout = DISK_TIMEOUT + max_skew;
        let survey = self.create_reader().and_then(|reader| {
            let cluster = ClusterAccess::new(reader, None)?;
            let cluster = cluster.has_ready_node()?.then_some(cluster);
            Ok((self.find_fresh_position(cluster.as_ref())?, cluster))
        });
        match survey {
            Ok((position, cluster)) => {
                // The genesis has position 0 too, but a copy needs a block, which a new cluster's disks may still lack.
                let min_height = u64::from(cluster.is_some());
                let is_current =
                    |head: &Header| head.get_end_position() >= position && head.height >= min_height;
                let archive = self.wait_for_log(path, timeout, is_current)?;
                self.check_survival(&archive, cluster.as_ref())?;
                check_position(&archive.get_final_header(), position)
            }
            // A node's machine need not have a token. A new block from after the start follows all that was final then.
            Err(error) => {
                let start_height = self.open_log_at(path, 0)?.get_final_height();
                let start_us =
                    cluster_time_us.map_or(u64::MAX, |time_us| time_us + max_skew.as_micros() as u64);
                let is_current = |head: &Header| head.height > start_height && head.timestamp_us > start_us;
                ensure!(
                    is_current(&self.wait_for_log(path, timeout, is_current)?.get_final_header()),
                    "it has no current block, and no quorum confirms its last one ({error:#})"
                );
                Ok(())
            }
        }
    }

    /// Fails if a recovery that `cluster` or this directory knows has replaced the last block of `archive`.
    fn check_survival(&self, archive: &SegmentAccess, cluster: Option<&ClusterAccess>) -> Result<()> {
        let epochs = cluster.map_or_else(|| self.epochs.clone(), ClusterAccess::get_epochs);
        ensure!(!archive.is_head_replaced(&epochs), REPLACED_CAUSE);
        Ok(())
    }

    /// A running node serves a final block before its disk has the certificate.
    fn wait_for_log(
        &self,
        path: &Path,
        timeout: Duration,
        is_sufficient: impl Fn(&Header) -> bool,
    ) -> Result<SegmentAccess> {
        let deadline = Instant::now() + timeout;
        loop {
            // Before the opening, which can take longer than `timeout` by itself.
            let is_last_attempt = Instant::now() >= deadline;
            let archive = SegmentAccess::open_data_directory(path, self.epochs.get_genesis().clone())?;
            if is_last_attempt || is_sufficient(&archive.get_final_header()) {
                return Ok(archive);
            }
            std::thread::sleep(REOPEN_DELAY);
        }
    }

    fn find_fresh_position(&self, cluster: Option<&ClusterAccess>) -> Result<u64> {
        match cluster {
            Some(cluster) => Ok(cluster.read_finality(BlockSelector::Latest)?.header.get_end_position()),
            None => self.find_quorum_position().context(
                "no node is ready, and this machine lacks the intact disks of a quorum of verifiers",
            ),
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

    /// The directory of a node on another host is a leftover or a copy.
    fn find_local_data_directory(&self, name: &str) -> Option<PathBuf> {
        self.directory
            .load_listen_addresses(name)
            .ok()
            .filter(|addresses| addresses.peer.ip().is_loopback())?;
        self.directory.get_data_directory(name).ok()
    }

    /// Returns at least the end position of every final block that the verifier `name` has sent a `Commit` for.
    fn read_commit_position(&self, name: &str) -> Option<u64> {
        let path = self.find_local_data_directory(name)?;
        let state = read_recovered_state(&path, self.epochs.get_genesis().clone()).ok()?;
        // The quorum of an incarnation that has ended says nothing about the next one.
        let stored_epochs = open_archive(&path, self.epochs.get_genesis().clone()).ok()?.get_epochs();
        (stored_epochs.get_incarnation() == self.epochs.get_incarnation()).then_some(())?;
        let commit_height = Core::read_stored_commit_height(&state)?;
        let headers = state.unfinalized_blocks.iter().map(|block| block.get_header());
        let locked_headers = headers.filter(|header| header.height <= commit_height);
        let last = locked_headers.chain([&state.final_header]).max_by_key(|header| header.height)?;
        // A quorum of an epoch that may have ended says nothing about the next one.
        (last.get_child_epoch() <= self.epochs.get_latest().epoch).then(|| last.get_end_position())
    }
}

fn check_position(head: &Header, min_position: u64) -> Result<()> {
    let position = head.get_end_position();
    ensure!(position >= min_position, "it holds {position} entries, and {min_position} may be final");
    Ok(())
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
