//! Finds a replaced certificate on the disk of a verifier whose final blocks a restore has kept.
//!
//! No header shows it, and the verifier would pass it on once it has caught up. But a quorum signed it, and in one log
//! some of those signers reply to the restart handshake with about its view and height, or more.
//! A node that kept running out of reach can hold such a certificate in memory, and asks for the same replies.

use std::collections::BTreeSet;

use attestlog_consensus::rules::Rank;
use attestlog_consensus::{Certificates, Core, read_stored_certificates};
use attestlog_types::record::RecoveredState;
use attestlog_types::{Certificate, Committee, Domain, FinalityProof, NodeIndex, get_view_epoch};

const NONCE_DOMAIN: Domain = Domain::new("attestlog/1/lock-check-nonce");
/// A verifier that is not this far behind may hold blocks that a recovered cluster should keep.
const MIN_LAG_US: u64 = 1_000_000;

/// A lock is at most this far above the highest lock that each of its signers has stored.
const MAX_LOCK_LEAD: u64 = Core::MAX_UNCERTIFIED_DEPTH;

/// The highest view and the highest height of some certificates.
#[derive(Clone, Copy, Default)]
struct Progress {
    view: u64,
    height: u64,
}

impl Progress {
    fn from_certificates(certificates: &Certificates) -> Self {
        let view = certificates.handover.as_ref().map_or(0, |it| it.timeouts.view);
        let locks = certificates.lock.iter().chain(&certificates.finality);
        locks.map(Self::from_certificate).fold(Self { view, height: 0 }, Self::merge)
    }

    fn from_certificate(certificate: &Certificate) -> Self {
        Self { view: certificate.vote.view, height: certificate.vote.height }
    }

    fn merge(self, other: Self) -> Self {
        Self { view: self.view.max(other.view), height: self.height.max(other.height) }
    }

    /// A signer of a view proves at least the end of the one before.
    fn is_near(self, stored: Self) -> bool {
        self.view.saturating_add(2) >= stored.view
            && self.height.saturating_add(MAX_LOCK_LEAD) >= stored.height
    }
}

pub(super) struct StoredLockCheck {
    stored: Progress,
    epoch: u64,
    final_timestamp_us: u64,
    /// The verifiers that have replied, and have later blocks.
    later_verifiers: BTreeSet<NodeIndex>,
    /// Of all handshake replies together, because the stored view and height can have different signers.
    replied: Progress,
    /// A peer has announced a later final block with a certificate far below `stored`.
    is_suspected: bool,
}

impl StoredLockCheck {
    pub fn new(recovered: &RecoveredState) -> Self {
        let stored = Progress::from_certificates(&read_stored_certificates(&recovered.safety));
        Self::with_progress(stored, recovered.final_header.timestamp_us)
    }

    /// For the lock of a running node. Only its height counts, because liars can keep a live peer some views behind.
    pub fn from_lock(lock: Rank, final_timestamp_us: u64) -> Self {
        let check = Self::with_progress(Progress { view: 0, height: lock.height }, final_timestamp_us);
        Self { epoch: get_view_epoch(lock.view), ..check }
    }

    /// Returns a nonce for handshake requests, which no request had before this node held the lock.
    pub fn create_nonce(&self) -> [u8; 32] {
        NONCE_DOMAIN.hash_value(&(self.epoch, self.stored.height)).0
    }

    fn with_progress(stored: Progress, final_timestamp_us: u64) -> Self {
        let (later_verifiers, replied) = Default::default();
        Self {
            stored,
            epoch: get_view_epoch(stored.view),
            final_timestamp_us,
            later_verifiers,
            replied,
            is_suspected: false,
        }
    }

    /// Takes a peer's announced head, which needs no verification: a false one delays blocks only until a handshake reply.
    pub fn record_head(&mut self, proof: &FinalityProof) {
        let progress = proof.certificate.as_ref().map(Progress::from_certificate);
        self.is_suspected |= progress.is_some_and(|it| !it.is_near(self.stored))
            && self.is_later_block(proof.header.timestamp_us);
    }

    /// Whether the verifier must take no block while its handshake lasts. With a block of the new log, its peers would
    /// accept its certificates, and this check would not expose them after a restart.
    pub fn is_pending(&self) -> bool {
        self.is_suspected && !self.replied.is_near(self.stored)
    }

    fn is_later_block(&self, timestamp_us: u64) -> bool {
        timestamp_us >= self.final_timestamp_us + MIN_LAG_US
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
        self.record_progress(committee, node, (peer, timestamp_us), Progress::from_certificates(certificates))
    }

    fn record_progress(
        &mut self,
        committee: &Committee,
        node: NodeIndex,
        (peer, timestamp_us): (NodeIndex, u64),
        progress: Progress,
    ) -> bool {
        self.replied = self.replied.merge(progress);
        if self.is_later_block(timestamp_us) {
            self.later_verifiers.insert(peer);
        }
        let own_stake = committee.get_stake(node);
        let stake: u64 = self.later_verifiers.iter().map(|it| committee.get_stake(*it)).sum();
        // No quorum can have resumed the log without a blocking stake.
        !self.replied.is_near(self.stored)
            && self.epoch == committee.epoch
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
            let mut check = StoredLockCheck::with_progress(Progress { view: 95, height: 0 }, 5);
            replies.iter().any(|(peer, timestamp_us, view)| {
                check.record_progress(
                    &committee,
                    4,
                    (*peer, *timestamp_us),
                    Progress { view: *view, height: 0 },
                )
            })
        };
        let later_us = 2 * MIN_LAG_US;
        assert!(is_replaced(&[(0, later_us, 20), (1, later_us, 20), (3, later_us, 20)]));
        assert!(!is_replaced(&[(0, later_us, 20), (1, later_us, 20)]));
        assert!(!is_replaced(&[(0, later_us, 94), (1, later_us, 20), (3, later_us, 20)]));
        assert!(!is_replaced(&[(0, 5, 20), (1, 5, 20), (3, 5, 20)]));
    }

    /// Returns whether replies of a quorum with these views and heights expose a lock of view 95 at height 1,700.
    fn is_lock_exposed(replies: [(u64, u64); 3]) -> bool {
        let committee = TestCluster::new(&[3, 3, 3, 2, 1], 1, 1).committee;
        let mut check = StoredLockCheck::with_progress(Progress { view: 95, height: 1_700 }, 5);
        (0..).zip(replies).any(|(peer, (view, height))| {
            check.record_progress(&committee, 4, (peer, 2 * MIN_LAG_US), Progress { view, height })
        })
    }

    #[test]
    fn stored_lock_far_above_the_heights_of_a_quorum_is_replaced_whatever_their_views() {
        assert!(is_lock_exposed([(93, 377); 3]) && is_lock_exposed([(200, 377); 3]));
        assert!(!is_lock_exposed([(94, 377), (20, 1_690), (20, 377)]));
    }

    #[test]
    fn lock_of_a_running_node_is_replaced_only_by_its_height_and_only_in_its_epoch() {
        let committee = TestCluster::new(&[3, 3, 3, 2, 1], 1, 1).committee;
        let is_replaced = |view, height| {
            let mut check = StoredLockCheck::from_lock(Rank { view, height: 1_700 }, 5);
            let progress = Progress { view: 20, height };
            (0..3).any(|peer| check.record_progress(&committee, 4, (peer, 2 * MIN_LAG_US), progress))
        };
        assert!(is_replaced(95, 377) && !is_replaced(95, 1_690) && !is_replaced(u64::MAX, 377));
    }

    /// Known issue: the replies are the same as when that lock is of this log, and only its signers have not replied.
    #[test]
    #[should_panic(expected = "the replaced lock is confirmed")]
    fn replaced_lock_just_above_the_new_log_is_exposed() {
        assert!(is_lock_exposed([(94, 1_690); 3]), "the replaced lock is confirmed");
    }
}
