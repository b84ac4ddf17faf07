//! Surveys the cluster, and makes a proposal from the result.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use attestlog_archive::Location;
use attestlog_config::ClusterDirectory;
use attestlog_recovery::{KeptLog, RecoveryRequest, Survey, store_disk_nonce};
use attestlog_tools::LocationArgument;
use attestlog_types::epoch::EpochChain;
use attestlog_types::recovery::DiskNonce;
use attestlog_types::{NodeIndex, Role};

use super::Exclusions;
use super::local_nodes::{open_node_store, read_time_us};
use super::reports::Reports;
use super::summary::Summary;
use crate::archive::list_node_archives;

pub struct Session {
    directory: ClusterDirectory,
    pub survey: Survey,
    addressed_names: Vec<String>,
    running_names: BTreeSet<String>,
    excludes_archives: bool,
}

/// Fails if the operator's checkpoint is not in the log of `epochs`.
pub fn check_checkpoint(directory: &ClusterDirectory, epochs: &EpochChain) -> Result<()> {
    let mut candidate = directory.load_valid_epochs()?.0.create_candidate();
    candidate.append_links(epochs.get_links(0)).and_then(|()| candidate.check_checkpoint_reached()).with_context(|| {
        let path = directory.get_path().join("checkpoint");
        format!("the log that would continue lacks the checkpoint in {}. If a restore has dropped that, delete the file", path.display())
    })
}

impl Session {
    /// The verifier `own_name` must be stopped, and is consulted even if it is excluded.
    pub(super) fn open(
        directory: ClusterDirectory,
        exclusions: &Exclusions,
        own_name: Option<&str>,
    ) -> Result<Self> {
        let excluded_names = &exclusions.without;
        let (known, _) = directory.load_valid_epochs()?;
        if let Some(name) = own_name {
            // A mistyped name must not create a data directory. A node that joined later is known by its key.
            let is_verifier = directory.find_member(&known, name).map(|member| member.role == Role::Verifier);
            ensure!(
                is_verifier.unwrap_or(directory.get_node_key_path(name).exists()),
                "the cluster has no verifier named {name:?}; other roles approve nothing"
            );
            directory.load_node_key(name)?;
        }
        let Reports { addresses, names, running_names, mut results, .. } =
            Reports::collect(&directory, &known, exclusions, own_name)?;
        if let Some(unknown) = excluded_names.iter().find(|name| !names.contains(*name)) {
            bail!("--without names {unknown:?}, but the cluster has no such node");
        }
        if let Some(name) = own_name {
            ensure!(!running_names.contains(name), "{name} must be stopped to approve");
            let report = results.remove(name).with_context(|| format!("cannot read the log of {name}"))??;
            results.insert(name.to_owned(), Ok(report));
        }
        // A faulty verifier could otherwise prevent every recovery, with a claim that it votes or with its own proposal.
        for name in excluded_names.iter().filter(|name| !directory.get_node_key_path(name).exists()) {
            if let Some(Ok(report)) = results.get_mut(name) {
                (report.can_vote, report.disk_nonce, report.approval) = (false, None, None);
            }
        }
        let excluded_names =
            excluded_names.iter().filter(|name| Some(name.as_str()) != own_name).cloned().collect();
        let survey = Survey::new(&known, results, excluded_names);
        Ok(Self {
            directory,
            survey,
            addressed_names: addresses.into_keys().collect(),
            running_names,
            excludes_archives: exclusions.without_archives,
        })
    }

    pub fn is_running(&self, name: &str) -> bool {
        self.running_names.contains(name)
    }

    pub fn select_kept_log(&self) -> Result<KeptLog> {
        self.survey.check_all_consulted(&self.addressed_names)?;
        check_checkpoint(&self.directory, self.survey.get_epochs())?;
        KeptLog::select(&self.survey)
    }

    /// Gives the stopped verifiers of this machine a disk nonce. The disk of an excluded one stays as it is, unless a
    /// quorum needs it.
    pub fn create_request(&self, kept: &KeptLog) -> Result<RecoveryRequest> {
        let (committee, mut nonces) =
            (self.survey.get_epochs().get_latest(), self.survey.list_disk_nonces(kept));
        let sum_stake =
            |nonces: &[(NodeIndex, _)]| nonces.iter().map(|(node, _)| committee.get_stake(*node)).sum();
        let list_missing = |nonces: &[(NodeIndex, _)]| {
            Vec::from_iter(
                committee.get_verifiers().filter(|node| nonces.iter().all(|(other, _)| other != node)),
            )
        };
        for is_excluded in [false, true] {
            if is_excluded && committee.is_quorum(sum_stake(&nonces)) {
                break;
            }
            for node in list_missing(&nonces) {
                let (name, key) = (&committee.get_node(node).name, &committee.get_node(node).public_key);
                if self.survey.get_excluded_names().contains(name) == is_excluded
                    && !self.is_running(name)
                    && self
                        .survey
                        .find_report(name)
                        .is_none_or(|it| it.head.header.height <= kept.get_last_header().height)
                    && self.directory.find_node_key(name, key)?.is_some()
                {
                    let mut store = open_node_store(&self.directory, name)?;
                    nonces.push((node, store_disk_nonce(&mut store, DiskNonce(rand::random()))?));
                }
            }
        }
        ensure!(
            committee.is_quorum(sum_stake(&nonces)),
            "the verifiers that can approve have stake {} of {}, and need more than two thirds. Start some of {}, with an \
             empty or restored data directory if its blocks are given up",
            sum_stake(&nonces),
            committee.get_total_stake(),
            Vec::from_iter(list_missing(&nonces).iter().map(|node| committee.get_node(*node).name.as_str()))
                .join(", ")
        );
        nonces.sort_unstable_by_key(|(node, _)| *node);
        Ok(kept.create_request(nonces, read_time_us(&self.directory)?))
    }

    /// Looks for lost entries in `replaced_logs`, and in the excluded logs and archives.
    pub fn summarize(&self, kept: &KeptLog, replaced_logs: &[LocationArgument]) -> Result<Summary> {
        let request = kept.create_request(Vec::new(), read_time_us(&self.directory)?);
        let mut summary = Summary::from_request(&self.directory, &request, replaced_logs)?;
        if self.excludes_archives {
            let names = self.directory.list_node_names()?;
            let archives =
                names.iter().flat_map(|name| list_node_archives(&self.directory, name).unwrap_or_default());
            let archives = BTreeMap::from_iter(archives.map(|location| (location.to_string(), location)));
            archives.values().for_each(|location| _ = summary.add_replaced_log(location));
        }
        for name in self.survey.get_excluded_names() {
            let data_directory = self.directory.get_data_directory(name).map(Location::Directory);
            for location in data_directory
                .into_iter()
                .chain(list_node_archives(&self.directory, name).unwrap_or_default())
            {
                // Most of these are absent or damaged.
                let _ = summary.add_replaced_log(&location);
            }
            self.survey
                .find_report(name)
                .into_iter()
                .for_each(|report| summary.add_replaced_head(name, &report.head.header));
        }
        Ok(summary.with_survey(kept, self.survey.get_excluded_names()))
    }
}
