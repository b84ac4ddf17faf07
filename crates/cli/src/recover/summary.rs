//! Tells the operator what a recovery keeps and loses, and when to pay again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use attestlog_api::json::LogEntry;
use attestlog_archive::Location;
use attestlog_config::ClusterDirectory;
use attestlog_recovery::{KeptLog, RecoveryRequest, Survey};
use attestlog_tools::LocationArgument;
use attestlog_types::entry::EntryFields;
use attestlog_types::recovery::RecoveryApproval;
use attestlog_types::wire::LoggedEntry;
use attestlog_types::{Genesis, Header, IncarnationId};
use serde_json::json;

use super::local_nodes::read_time_us;
use super::lost_entries::open_replaced_log;
use crate::output::{print_json, print_line};

pub const NOT_NEEDED: &str = "a quorum of the verifiers can vote, so the log needs no recovery. Start every node; the others rejoin by themselves";
/// `recover list-lost` prints all of them.
const MAX_LISTED_ENTRIES: usize = 20;

pub struct Summary {
    genesis: Arc<Genesis>,
    last_header: Header,
    epoch: u64,
    /// No replaced block is later than this, or than `replaced_head`.
    end_us: u64,
    /// `None` until a proposal exists.
    incarnation: Option<IncarnationId>,
    holder: Option<String>,
    excluded_names: Option<Vec<String>>,
    dropped_certificate: Option<(u64, String)>,
    /// The highest known block above `last_header`, and the node or directory that has it.
    replaced_head: Option<(Header, String)>,
    lost_entries: Vec<LoggedEntry>,
    approver_names: Vec<String>,
    /// The stake that has approved, and the total.
    stakes: (u64, u64),
    has_quorum: bool,
}

fn format_time(time_us: u64) -> String {
    // Rounded up, and within the years that the format can express.
    let time = UNIX_EPOCH + Duration::from_secs(time_us.div_ceil(1_000_000).min(253_402_300_799));
    humantime::format_rfc3339_seconds(time).to_string()
}

impl Summary {
    pub fn from_request(
        directory: &ClusterDirectory,
        request: &RecoveryRequest,
        replaced_logs: &[LocationArgument],
    ) -> Result<Self> {
        let mut summary = Self {
            genesis: request.epochs.get_genesis().clone(),
            last_header: *request.get_last_header(),
            epoch: request.proposal.get_epoch(),
            end_us: request.proposal.start_us.max(read_time_us(directory)?),
            incarnation: (!request.proposal.disk_nonces.is_empty()).then(|| request.proposal.compute_id()),
            holder: None,
            excluded_names: None,
            dropped_certificate: None,
            replaced_head: None,
            lost_entries: Vec::new(),
            approver_names: Vec::new(),
            stakes: (0, request.epochs.get_latest().get_total_stake()),
            has_quorum: false,
        };
        replaced_logs.iter().try_for_each(|location| summary.add_replaced_log(&location.parse()?))?;
        Ok(summary)
    }

    pub fn with_survey(self, kept: &KeptLog, excluded_names: &BTreeSet<String>) -> Self {
        Self {
            holder: Some(kept.holder.clone()),
            excluded_names: Some(excluded_names.iter().cloned().collect()),
            dropped_certificate: kept.dropped_certificate.clone(),
            ..self
        }
    }

    pub fn with_request(self, request: &RecoveryRequest) -> Self {
        Self {
            incarnation: Some(request.proposal.compute_id()),
            end_us: self.end_us.max(request.proposal.start_us),
            ..self
        }
    }

    pub fn with_approvals(self, request: &RecoveryRequest, approvals: &[RecoveryApproval]) -> Self {
        let committee = request.epochs.get_latest();
        let stake = approvals.iter().map(|approval| committee.get_stake(approval.verifier)).sum();
        Self {
            approver_names: approvals.iter().map(|it| committee.get_node(it.verifier).name.clone()).collect(),
            stakes: (stake, self.stakes.1),
            has_quorum: committee.is_quorum(stake),
            ..self
        }
    }

    pub fn add_replaced_head(&mut self, source: &str, head: &Header) {
        if head.height > self.replaced_head.as_ref().map_or(&self.last_header, |(known, _)| known).height {
            self.replaced_head = Some((*head, source.to_owned()));
        }
    }

    pub fn add_replaced_log(&mut self, location: &Location) -> Result<()> {
        let (log, mut entries) = (open_replaced_log(location, self.genesis.clone())?, Vec::new());
        self.add_replaced_head(&location.to_string(), &log.head);
        // The listing also ends at a block that is pruned or damaged.
        _ = log.visit_entries(self.last_header.get_end_position(), |entry| {
            entries.push(entry);
            ensure!(entries.len() < MAX_LISTED_ENTRIES, "the listing is full");
            Ok(())
        });
        if entries.len() > self.lost_entries.len() {
            self.lost_entries = entries;
        }
        Ok(())
    }

    pub fn has_quorum(&self) -> bool {
        self.has_quorum
    }

    pub fn is_approved_by(&self, name: &str) -> bool {
        self.approver_names.iter().any(|it| it == name)
    }

    fn count_lost_entries(&self) -> Option<u64> {
        let (head, _) = self.replaced_head.as_ref()?;
        Some(head.get_end_position().saturating_sub(self.last_header.get_end_position()))
    }

    /// A replaced envelope is still valid, so any sequencer can include it until its ids have left the id window.
    fn compute_pay_again_time_us(&self) -> u64 {
        let replaced_us = self.replaced_head.as_ref().map_or(0, |(head, _)| head.timestamp_us);
        let windows_ms =
            u64::from(self.genesis.id_window_before_ms) + u64::from(self.genesis.id_window_after_ms);
        self.end_us.max(replaced_us).saturating_add((windows_ms + 1) * 1000)
    }

    pub fn describe_approvals(&self) -> String {
        let (names, (stake, total_stake)) = (&self.approver_names, self.stakes);
        let names = if names.is_empty() { "no verifier".into() } else { names.join(", ") };
        let requirement = if self.has_quorum { "" } else { "; the recovery needs more than two thirds" };
        format!("Approved by {names}, with stake {stake} of {total_stake}{requirement}")
    }

    pub fn list_sentences(&self) -> Vec<String> {
        let Header { height, timestamp_us, .. } = self.last_header;
        let holder = self.holder.as_ref().map_or(String::new(), |name| format!("(held by {name}) "));
        let mut sentences = vec![
            format!(
                "The log continues from height {height} {holder}of {}, in epoch {}",
                format_time(timestamp_us),
                self.epoch
            ),
            format!("Any confirmed entry from position {} on is lost", self.last_header.get_end_position()),
        ];
        sentences.extend(self.excluded_names.as_deref().map(|names| match names {
            [] => "Every node was consulted".to_owned(),
            names => format!("These nodes were not consulted: {}", names.join(", ")),
        }));
        sentences.extend(self.dropped_certificate.as_ref().map(|(height, name)| {
            format!("{name} has a certificate of height {height}, but no consulted node has its blocks")
        }));
        sentences.push(match self.replaced_head.as_ref().zip(self.count_lost_entries()) {
            Some(((head, source), count)) => format!("{source} has {count} lost entries, up to height {}", head.height),
            None => "No copy of later blocks is known, so the clients must compare their receipts with that position".into(),
        });
        sentences
    }

    pub fn print(&self, as_json: bool, advice: &str) -> Result<()> {
        self.print_report(as_json, false, advice)
    }

    /// `names` are the nodes that have stored the recovery.
    pub fn print_completion(&self, as_json: bool, names: &[String]) -> Result<()> {
        self.print_report(
            as_json,
            true,
            &format!("The recovery is stored on {}. Start every node", names.join(", ")),
        )
    }

    fn print_report(&self, as_json: bool, is_complete: bool, advice: &str) -> Result<()> {
        if as_json {
            return print_json(&json!({
                "incarnation": self.incarnation,
                "is_complete": is_complete,
                "approved_by": self.approver_names,
                "epoch": self.epoch,
                "height": self.last_header.height,
                "holder": self.holder,
                "unreachable_nodes": self.excluded_names,
                "first_lost_position": self.last_header.get_end_position(),
                "lost_entry_count": self.count_lost_entries(),
                "lost_entries": Vec::from_iter(self.lost_entries.iter().cloned().map(LogEntry::from)),
                "pay_again_after_us": self.compute_pay_again_time_us(),
            }));
        }
        let mut lines = Vec::from_iter(self.incarnation.map(|id| format!("Recovery {id}")));
        lines.extend(self.list_sentences());
        lines.extend(self.lost_entries.iter().map(describe_entry));
        if self.count_lost_entries() > Some(self.lost_entries.len() as u64) {
            lines.push("After the recovery, `attestlog recover list-lost` prints all of them".into());
        }
        lines.push(format!(
            "A lost payment can still commit under its id until {}. Once the log has passed that time, look up each id, and \
             pay the absent ones again under new ids",
            format_time(self.compute_pay_again_time_us())
        ));
        lines.extend((!self.approver_names.is_empty()).then(|| self.describe_approvals()));
        lines.into_iter().chain([advice.to_owned()]).try_for_each(print_line)
    }
}

fn describe_entry(LoggedEntry { position, entry, .. }: &LoggedEntry) -> String {
    let (EntryFields { debit, credit, amount, .. }, operation) = (EntryFields::from(entry), &entry.operation);
    let (kind, status) = (operation.kind.get_name(), entry.result.get_status());
    format!("  {position}: {status} {kind} {} of {amount} from {debit} to {credit}", operation.id)
}

/// Repeating a complete recovery is no error.
pub fn print_live_incarnation(survey: &Survey, incarnation: IncarnationId, as_json: bool) -> Result<()> {
    let holder = survey.iter_consulted().map(|(name, report)| (report.head.header.height, name)).max();
    let kept_height = survey.get_epochs().get_lineage().find_last_proposal().map(|it| it.get_last_height());
    match as_json {
        true => print_json(&json!({
            "incarnation": incarnation,
            "is_complete": true,
            "height": holder.map(|(height, _)| height).max(kept_height),
            "holder": holder.map(|(_, name)| name),
            "unreachable_nodes": survey.get_excluded_names(),
        })),
        false => print_line(format!("Nothing was changed: {NOT_NEEDED}")),
    }
}
