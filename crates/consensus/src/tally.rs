//! Gathers signatures by stake, and verifies them as one batch.

use std::collections::BTreeMap;

use attestlog_types::{Committee, NodeIndex, SignatureBatch};

/// Returns the shortest duration that a quorum does not exceed, or 0 if the verifiers of `durations` are no quorum.
pub(crate) fn find_quorum_duration_us(
    committee: &Committee,
    durations: impl Iterator<Item = (u64, NodeIndex)>,
) -> u64 {
    let mut durations = Vec::from_iter(durations);
    durations.sort_unstable();
    let mut stake = 0;
    let completes_quorum = |(_, verifier): &(u64, NodeIndex)| {
        stake += committee.get_stake(*verifier);
        committee.is_quorum(stake)
    };
    durations.into_iter().find(completes_quorum).map_or(0, |(duration_us, _)| duration_us)
}

#[derive(Debug)]
pub(crate) struct Tally<T> {
    signatures: BTreeMap<NodeIndex, T>,
    unverified: Vec<NodeIndex>,
    stake: u64,
}

impl<T> Default for Tally<T> {
    fn default() -> Self {
        Self { signatures: BTreeMap::new(), unverified: Vec::new(), stake: 0 }
    }
}

impl<T: Copy> Tally<T> {
    /// Includes the stake of unverified signatures.
    pub fn get_stake(&self) -> u64 {
        self.stake
    }

    pub fn has_signature(&self, verifier: NodeIndex) -> bool {
        self.signatures.contains_key(&verifier)
    }

    /// Iterates in ascending order of verifier.
    pub fn iter_signatures(&self) -> impl Iterator<Item = (NodeIndex, T)> {
        self.signatures.iter().map(|(verifier, signature)| (*verifier, *signature))
    }

    /// Keeps the first signature of each verifier, so that a corrupt copy cannot replace a valid one.
    pub fn add_signature(&mut self, committee: &Committee, verifier: NodeIndex, signature: T) {
        if !self.has_signature(verifier) {
            self.signatures.insert(verifier, signature);
            self.unverified.push(verifier);
            self.stake += committee.get_stake(verifier);
        }
    }

    /// Verifies the new signatures, removes the invalid ones and returns their senders.
    pub fn remove_invalid_signatures(
        &mut self,
        committee: &Committee,
        add_to_batch: impl Fn(NodeIndex, &T, &mut SignatureBatch),
    ) -> Vec<NodeIndex> {
        let verifiers = std::mem::take(&mut self.unverified);
        let mut batch = SignatureBatch::default();
        for verifier in &verifiers {
            add_to_batch(*verifier, &self.signatures[verifier], &mut batch);
        }
        let offenders: Vec<_> = batch.find_invalid().into_iter().map(|index| verifiers[index]).collect();
        for offender in &offenders {
            self.signatures.remove(offender);
            self.stake -= committee.get_stake(*offender);
        }
        offenders
    }
}
