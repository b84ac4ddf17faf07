//! The rules for approving a recovery and for entering an incarnation. They are generic over the id and the nonce, so
//! that a model checker can drive them. `journal/incarnations.md` says what goes wrong without each.

use borsh::{BorshDeserialize, BorshSerialize};

/// The rule that forbids an approval.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ApprovalRefusal {
    /// R1: the proposal does not list the nonce that the disk has now.
    UnlistedDisk,
    /// R2: the proposal drops the verifier's final block, or a lock that may be final.
    DropsHead,
}

/// A node's durable state across incarnations. A restore resets it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct IncarnationRecord<I, N> {
    /// The incarnation of the vote record.
    pub incarnation: I,
    pub disk_nonce: Option<N>,
    /// The last proposal that the verifier has approved since it entered `incarnation`.
    pub approved: Option<I>,
    pub left_incarnations: Vec<I>,
}

impl<I: Copy + Eq, N: Eq> IncarnationRecord<I, N> {
    /// R3: whether the verifier must neither vote nor answer a freshness round.
    pub fn is_stopped(&self) -> bool {
        self.approved.is_some()
    }

    /// Permits and records the approval of the proposal `id`, which lists `listed_nonce` for this verifier.
    pub fn record_approval(
        &mut self,
        id: I,
        listed_nonce: Option<N>,
        keeps_head: bool,
    ) -> Result<(), ApprovalRefusal> {
        if listed_nonce.is_none() || listed_nonce != self.disk_nonce {
            return Err(ApprovalRefusal::UnlistedDisk);
        }
        if !keeps_head {
            return Err(ApprovalRefusal::DropsHead);
        }
        (self.disk_nonce, self.approved) = (None, Some(id));
        Ok(())
    }

    /// R4: whether the proof of `id` alone moves this verifier.
    pub fn awaits_proof(&self, id: I) -> bool {
        self.approved == Some(id)
    }

    /// R6: whether a freshness round of a quorum in `id` moves this node.
    pub fn may_follow(&self, id: I) -> bool {
        id != self.incarnation && !self.left_incarnations.contains(&id)
    }

    /// Records the entry into `id`. Returns whether a verifier is amnesiac there (R4, R8).
    pub fn enter_incarnation(&mut self, id: I) -> bool {
        let previous = std::mem::replace(&mut self.incarnation, id);
        self.left_incarnations.push(previous);
        self.approved.take() != Some(id)
    }
}
