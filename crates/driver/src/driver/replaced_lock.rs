//! Finds a replaced certificate on the disk of a verifier whose final blocks a restore has kept.
//!
//! No header shows it, and the verifier would pass it on once it has caught up. But a quorum signed it, and in one log
//! some of those signers reply to the restart handshake with at least its view.

use std::collections::BTreeSet;

use attestlog_consensus::{Certificates, read_stored_certificates};
use attestlog_types::record::RecoveredState;
use attestlog_types::{Committee, NodeIndex, get_view_epoch};

/// A verifier that is not this far behind may hold blocks that a recovered cluster should keep.
const MIN_LAG_US: u64 = 1_000_000;

fn find_highest_view(certificates: &Certificates) -> u64 {
    let views = certificates.lock.iter().chain(&certificates.finality).map(|it| it.vote.view);
    views.chain(certificates.handover.as_ref().map(|it| it.timeouts.view)).max().unwrap_or(0)
}

pub(super) struct StoredLockCheck {
    view: u64,
    final_timestamp_us: u64,
    /// The verifiers that have later blocks, and know of no certificate near `view`.
    unaware_verifiers: BTreeSet<NodeIndex>,
    is_confirmed: bool,
}

impl StoredLockCheck {
    pub fn new(recovered: &RecoveredState) -> Self {
        Self::with_view(
            find_highest_view(&read_stored_certificates(&recovered.safety)),
            recovered.final_header.timestamp_us,
        )
    }

    fn with_view(view: u64, final_timestamp_us: u64) -> Self {
        Self { view, final_timestamp_us, unaware_verifiers: BTreeSet::new(), is_confirmed: false }
    }

    /// Takes the handshake reply of `peer`, whose final block has `timestamp_us`. Returns whether the stored certificate is
    /// of another log.
    pub fn record_reply(
        &mut self,
        committee: &Committee,
        node: NodeIndex,
        (peer, timestamp_us): (NodeIndex, u64),
        certificates: &Certificates,
    ) -> bool {
        self.record_view(committee, node, (peer, timestamp_us), find_highest_view(certificates))
    }

    fn record_view(
        &mut self,
        committee: &Committee,
        node: NodeIndex,
        (peer, timestamp_us): (NodeIndex, u64),
        view: u64,
    ) -> bool {
        // A signer of a view proves at least the end of the one before.
        self.is_confirmed |= view.saturating_add(2) >= self.view;
        if timestamp_us >= self.final_timestamp_us + MIN_LAG_US {
            self.unaware_verifiers.insert(peer);
        }
        let own_stake = committee.get_stake(node);
        let stake: u64 = self.unaware_verifiers.iter().map(|it| committee.get_stake(*it)).sum();
        // No quorum can have resumed the log without a blocking stake.
        !self.is_confirmed
            && get_view_epoch(self.view) == committee.epoch
            && !committee.is_blocking(own_stake)
            && committee.is_quorum(stake + own_stake)
    }
}

#[cfg(test)]
mod tests {
    use attestlog_types::testing::TestCluster;

    use super::*;

    #[test]
    fn stored_view_is_replaced_only_if_a_quorum_with_later_blocks_is_below_it() {
        let committee = TestCluster::new(&[3, 3, 3, 2, 1], 1, 1).committee;
        let is_replaced = |replies: &[(NodeIndex, u64, u64)]| {
            let mut check = StoredLockCheck::with_view(95, 5);
            replies.iter().any(|(peer, timestamp_us, view)| {
                check.record_view(&committee, 4, (*peer, *timestamp_us), *view)
            })
        };
        let later_us = 2 * MIN_LAG_US;
        assert!(is_replaced(&[(0, later_us, 20), (1, later_us, 20), (3, later_us, 20)]));
        assert!(!is_replaced(&[(0, later_us, 20), (1, later_us, 20)]));
        assert!(!is_replaced(&[(0, later_us, 94), (1, later_us, 20), (3, later_us, 20)]));
        assert!(!is_replaced(&[(0, 5, 20), (1, 5, 20), (3, 5, 20)]));
    }
}
