//! Whether the verifiers hold the same blocks as a local log.

use attestlog_types::{Committee, NodeIndex};

#[derive(Clone, Copy, PartialEq)]
pub enum Agreement {
    Confirmed,
    Contradicted,
    Unconfirmed,
}

pub struct AgreementTally<'a> {
    committee: &'a Committee,
    equal_stake: u64,
    different_stake: u64,
}

impl<'a> AgreementTally<'a> {
    pub fn new(committee: &'a Committee) -> Self {
        Self { committee, equal_stake: 0, different_stake: 0 }
    }

    /// Returns the result once a blocking set has given the same answer.
    pub fn add_answer(&mut self, verifier: NodeIndex, is_equal: bool) -> Option<Agreement> {
        let (stake, agreement) = match is_equal {
            true => (&mut self.equal_stake, Agreement::Confirmed),
            false => (&mut self.different_stake, Agreement::Contradicted),
        };
        *stake += self.committee.get_stake(verifier);
        self.committee.is_blocking(*stake).then_some(agreement)
    }
}
