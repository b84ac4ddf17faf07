//! Chooses verifiers to ask, so that faulty ones cannot take several turns in a row.

use attestlog_types::{Committee, Domain, Hash, NodeIndex};

const SECRET_DOMAIN: Domain = Domain::new("attestlog/1/sampler");
/// 2^64 divided by the golden ratio. Its multiples are spread evenly, and consecutive ones are over a third apart.
const GOLDEN_STEP: u64 = 0x9e37_79b9_7f4a_7c15;

/// Round-robin order would ask ten adjacent faulty verifiers, or any number with a tiny stake, one after another.
#[derive(Debug)]
pub(super) struct VerifierSampler {
    /// A fraction of the total stake, in units of 2^-64.
    position: u64,
}

fn read_number(hash: &Hash) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
}

impl VerifierSampler {
    pub fn new(secret: Hash) -> Self {
        Self { position: read_number(&SECRET_DOMAIN.hash_bytes(&secret.0)) }
    }

    /// Returns each verifier with a frequency in proportion to its stake.
    pub fn draw_verifier(&mut self, committee: &Committee) -> NodeIndex {
        self.position = self.position.wrapping_add(GOLDEN_STEP);
        let offset = ((u128::from(self.position) * u128::from(committee.get_total_stake())) >> 64) as u64;
        let mut stake = 0;
        let verifier = committee.get_verifiers().find(|verifier| {
            stake += committee.get_stake(*verifier);
            stake > offset
        });
        verifier.expect("the offset is below the total stake")
    }
}

#[cfg(test)]
mod tests {
    use attestlog_types::testing::TestCluster;

    use super::*;

    #[test]
    fn adjacent_minority_is_never_drawn_twice_in_a_row() {
        let committee = TestCluster::new(&[[1; 30].as_slice(), &[20, 20, 21]].concat(), 1, 0).committee;
        let mut sampler = VerifierSampler::new(Hash::ZERO);
        let draws: Vec<_> = (0..1_000).map(|_| sampler.draw_verifier(&committee)).collect();
        assert!(draws.windows(2).all(|pair| pair.iter().any(|verifier| *verifier >= 30)));
        assert!(committee.get_verifiers().all(|verifier| draws.contains(&verifier)));
    }
}
