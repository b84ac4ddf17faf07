//! Names the verifiers that a stopped log is missing. Only sequencers hear votes, so they tell the other nodes.

use attestlog_consensus::StallReason;
use attestlog_driver::PeerFrame;
use attestlog_network::PeerNetwork;
use attestlog_types::NodeIndex;
use attestlog_types::health::format_list;

use super::StatusBoard;
use crate::host::send_frame;
use crate::shared::Shared;

const REPORT_INTERVAL_US: u64 = 1_000_000;
const MAX_REPORT_AGE_US: u64 = 3 * REPORT_INTERVAL_US;

/// A sequencer's claim, which affects only the text of a problem.
pub(super) struct SilenceReport {
    sequencer: NodeIndex,
    verifiers: Vec<NodeIndex>,
    monotonic_us: u64,
}

impl Shared {
    /// Does nothing unless this is a sequencer that lacks a quorum.
    pub(super) fn report_silent_verifiers(&self, network: &PeerNetwork) {
        let (committee, node, now_us) =
            (&self.replica.get_committee(), self.replica.node, self.get_monotonic_us());
        let mut board = self.status.lock();
        let lacks_quorum =
            board.core.is_some_and(|core| matches!(core.stall_reason, Some(StallReason::NoQuorum { .. })));
        let is_due =
            board.silence_report.as_ref().is_none_or(|sent| now_us >= sent.monotonic_us + REPORT_INTERVAL_US);
        if !(committee.is_sequencer(node) && lacks_quorum && is_due) {
            return;
        }
        let verifiers = self.list_silent_verifiers(now_us);
        let frame = PeerFrame::SilentVerifiers(verifiers.clone());
        board.silence_report = Some(SilenceReport { sequencer: node, verifiers, monotonic_us: now_us });
        drop(board);
        send_frame(network, committee.get_verifiers().chain(committee.get_observers()), &frame);
    }

    pub fn record_silent_verifiers(&self, sequencer: NodeIndex, verifiers: Vec<NodeIndex>) {
        let report = SilenceReport { sequencer, verifiers, monotonic_us: self.get_monotonic_us() };
        self.status.lock().silence_report = Some(report);
    }

    pub(super) fn describe_missing_quorum(&self, board: &StatusBoard, view: u64, now_us: u64) -> String {
        let (committee, node) = (&self.replica.get_committee(), self.replica.node);
        let total_stake = committee.get_total_stake();
        let quorum_stake = committee.get_quorum_stake();
        let summary = format!(
            "the log has stopped in view {view}: a quorum needs stake {quorum_stake} of {total_stake}"
        );
        let (sequencer, silent_verifiers) = match &board.silence_report {
            _ if committee.is_sequencer(node) => (node, self.list_silent_verifiers(now_us)),
            Some(report)
                if now_us < report.monotonic_us + MAX_REPORT_AGE_US
                    && committee.is_member(report.sequencer) =>
            {
                (
                    report.sequencer,
                    report.verifiers.iter().copied().filter(|it| committee.is_verifier(*it)).collect(),
                )
            }
            _ => return summary,
        };
        let silent_stake: u64 = silent_verifiers.iter().map(|verifier| committee.get_stake(*verifier)).sum();
        let (live_stake, name) = (total_stake - silent_stake, &committee.get_node(sequencer).name);
        let mut message =
            format!("{summary}, and verifiers with stake {live_stake} of {total_stake} respond to {name}");
        if committee.is_quorum(live_stake) {
            message += " but do not vote for one block; compare their clocks and their status";
        }
        if silent_stake > 0 {
            let names =
                format_list(silent_verifiers.iter().map(|verifier| &committee.get_node(*verifier).name));
            message += &format!(" (down, cut off or not voting: {names})");
        }
        message
    }

    fn list_silent_verifiers(&self, now_us: u64) -> Vec<NodeIndex> {
        let verifiers = self.replica.get_committee().get_verifiers();
        verifiers.filter(|verifier| !self.liveness.is_live(*verifier, true, now_us)).collect()
    }
}
