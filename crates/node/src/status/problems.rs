//! Finds the problems that a node reports.

use attestlog_consensus::{CoreStatus, StallReason, Time};
use attestlog_ledger::CapacityUsage;
use attestlog_types::health::{HealthProblem, PROCESS_PROBLEMS, ProblemKind};
use attestlog_types::tables::Resource;

use super::StatusBoard;
use crate::shared::Shared;

/// The driver runs its housekeeping several times a second.
const MAX_HOUSEKEEPING_AGE_US: u64 = 30_000_000;

impl Shared {
    /// Returns every current problem, most fundamental first.
    pub(super) fn list_problems(&self, board: &StatusBoard) -> Vec<HealthProblem> {
        let now = self.read_clocks();
        let mut problems = PROCESS_PROBLEMS.list_problems();
        problems.extend(board.problems.list_problems());
        problems.extend(self.clock.find_problem());
        problems.extend(find_driver_problem(board, now));
        problems.extend(self.find_journal_problem(board));
        problems.extend(match board.core {
            Some(core) => self.find_core_problem(board, &core, now),
            None => Some(HealthProblem::new(ProblemKind::Starting, "loading the state")),
        });
        problems.extend(board.core.and_then(find_quarantine_problem));
        problems.extend(board.slow_nodes.find_problem(&self.replica.get_committee()));
        if board.core.is_some_and(|core| core.ready) && self.has_unsafe_gap(board) {
            let message =
                "this node lacks blocks that too few reachable nodes hold; it votes and answers meanwhile";
            problems.push(HealthProblem::new(ProblemKind::AwaitingHistory, message));
        }
        if let Some(usage) = &board.capacity_usage {
            problems.extend(Resource::ALL.into_iter().filter_map(|it| find_capacity_problem(usage, it)));
        }
        let failed_tasks = self.replica.chain.get_reader().list_maintenance_problems();
        problems.extend(
            failed_tasks
                .into_iter()
                .chain(board.archive_problems.clone())
                .map(|message| HealthProblem::new(ProblemKind::Maintenance, message)),
        );
        problems.sort_by_key(|problem| problem.kind);
        problems
    }

    /// The node still follows the log from memory, but a verifier's votes wait for the journal.
    fn find_journal_problem(&self, board: &StatusBoard) -> Option<HealthProblem> {
        let cause = format!(
            "a write to the journal in {} has not completed for {} s",
            self.data_directory.display(),
            board.find_journal_stall()?.as_secs()
        );
        Some(match self.replica.get_committee().is_verifier(self.replica.node) {
            true => {
                HealthProblem::new(ProblemKind::NotVoting, format!("this verifier does not vote: {cause}"))
            }
            false => HealthProblem::new(ProblemKind::Maintenance, cause),
        })
    }

    fn find_core_problem(&self, board: &StatusBoard, core: &CoreStatus, now: Time) -> Option<HealthProblem> {
        let Some(reason) = core.stall_reason else { return self.find_rejoin_problem(core) };
        let kind = match reason {
            StallReason::AwaitingHandshake { replied_stake: 0, .. }
                if !self.replica.get_membership().is_member() =>
            {
                let message =
                    "this node is no member, and none admits it before the change that adds it is scheduled";
                return Some(HealthProblem::new(ProblemKind::Handshake, message));
            }
            StallReason::AwaitingHandshake { .. } => ProblemKind::Handshake,
            // The core treats a state that could not be loaded like one that diverged.
            StallReason::StateSync(_) if let Some(error) = &board.state_load_error => {
                let message =
                    format!("downloading the state, because the one on disk cannot be loaded: {error}");
                return Some(HealthProblem::new(ProblemKind::StateSync, message));
            }
            StallReason::StateSync(_) => ProblemKind::StateSync,
            StallReason::AwaitingHistory => ProblemKind::AwaitingHistory,
            StallReason::AwaitingBlocks { .. } => ProblemKind::Replay,
            StallReason::Divergence { .. } => ProblemKind::Divergence,
            StallReason::Fork { .. } => ProblemKind::Fork,
            StallReason::AwaitingRecovery { .. } => ProblemKind::Handshake,
            StallReason::Retired { .. } => ProblemKind::Retired,
            StallReason::NoSequencer => ProblemKind::NoSequencer,
            StallReason::NoQuorum { view } => {
                return Some(HealthProblem::new(
                    ProblemKind::NoQuorum,
                    self.describe_missing_quorum(board, view, now.monotonic_us),
                ));
            }
        };
        Some(HealthProblem::new(kind, reason.to_string()))
    }

    /// Explains why a node whose log advances does not answer reads or does not vote.
    fn find_rejoin_problem(&self, core: &CoreStatus) -> Option<HealthProblem> {
        let CoreStatus { view, final_height, certified_height, .. } = core;
        let progress = format!("at height {final_height} of {certified_height} in view {view}");
        if !core.ready && !core.amnesiac {
            return Some(HealthProblem::new(ProblemKind::Replay, format!("catching up, {progress}")));
        }
        ((core.amnesiac || self.replica.get_committee().is_verifier(self.replica.node)) && !core.voting).then(
            || {
                let cause = match core.amnesiac {
                    true => "it has lost its vote record, and waits until its earlier votes cannot matter",
                    false => "it is catching up, or waits for the first view after its restart",
                };
                HealthProblem::new(
                    ProblemKind::NotVoting,
                    format!("this verifier does not vote, {progress}: {cause}"),
                )
            },
        )
    }
}

fn find_driver_problem(board: &StatusBoard, now: Time) -> Option<HealthProblem> {
    let age_us = now.monotonic_us.saturating_sub(board.housekeeping_monotonic_us?);
    (age_us > MAX_HOUSEKEEPING_AGE_US).then(|| {
        let message = format!("the consensus thread has handled no event for {} s", age_us / 1_000_000);
        HealthProblem::new(ProblemKind::Unresponsive, message)
    })
}

fn find_quarantine_problem(core: CoreStatus) -> Option<HealthProblem> {
    let count = core.quarantined_envelope_count;
    (count > 0).then(|| {
        let message = format!(
            "envelopes in quarantine: {count}, whose operations stay `pending` because the verifiers disagree on \
             their execution (see /v1/reports)"
        );
        HealthProblem::new(ProblemKind::Quarantine, message)
    })
}

fn find_capacity_problem(usage: &CapacityUsage, resource: Resource) -> Option<HealthProblem> {
    let (index, name) = (resource as usize, resource.get_name());
    let (total, limit) = (usage.total.0[index], usage.capacity.get_total(resource));
    let (share, share_limit) = (usage.largest_share.0[index], usage.capacity.get_signer_share(resource));
    let consequence = match resource {
        Resource::Accounts => "`open_account` is rejected",
        Resource::Holds => "a new hold is rejected",
        Resource::Keys => "a request with a new idempotency key stays `pending`",
        Resource::BatchRecords => "an import cannot proceed",
    };
    let message = if total >= limit {
        format!(
            "max_{name} = {limit} is full, with {total} in use, so {consequence}: raise it in a new epoch"
        )
    } else if share >= share_limit {
        let (signer, percent) = (usage.largest_signers[index], usage.capacity.signer_share_percent);
        format!(
            "signer {signer} has filled its share of max_{name} = {limit}, with {share} in use, so for that signer \
             {consequence}: raise that limit or signer_share_percent = {percent} in a new epoch"
        )
    } else {
        return None;
    };
    Some(HealthProblem::new(ProblemKind::CapacityFull, message))
}
