//! Statements of the scheduled members that they can take over, and the rule that lets the epoch end.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{EpochConfig, EpochError, Member};
use crate::{Domain, Hash, NodeIndex, Role, Signature, SigningKey};

/// How far a statement's `timestamp_us` may lie from that of the boundary.
pub const MAX_READINESS_AGE_US: u64 = 30_000_000;

const READINESS_DOMAIN: Domain = Domain::new("attestlog/2/readiness");

/// States that `node` has the final state, speaks the scheduled protocol version and holds its scheduled key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Readiness {
    pub node: NodeIndex,
    /// The timestamp of the node's final block.
    pub timestamp_us: u64,
    /// The node holds every block that its retention keeps.
    pub holds_history: bool,
    pub signature: Signature,
}

impl Readiness {
    /// `key` is the key of `node` in the scheduled configuration, whose hash is `config_hash`.
    pub fn sign(
        config_hash: &Hash,
        node: NodeIndex,
        key: &SigningKey,
        timestamp_us: u64,
        holds_history: bool,
    ) -> Self {
        let unsigned = Self { node, timestamp_us, holds_history, signature: Signature([0; 64]) };
        Self { signature: key.sign_digest(&unsigned.compute_digest(config_hash)), ..unsigned }
    }

    /// Returns whether this statement counts for `member` in a boundary with `timestamp_us`.
    pub fn is_valid(&self, config_hash: &Hash, member: &Member, timestamp_us: u64) -> bool {
        self.node == member.id
            && self.timestamp_us.abs_diff(timestamp_us) <= MAX_READINESS_AGE_US
            && member.public_key.verify_digest(&self.compute_digest(config_hash), &self.signature).is_ok()
    }

    fn compute_digest(&self, config_hash: &Hash) -> Hash {
        READINESS_DOMAIN.hash_value(&(config_hash, self.node, self.timestamp_us, self.holds_history))
    }
}

/// Checks that `statements` let a block with `timestamp_us` hand over to `config`. Invalid ones do not count.
pub fn check_readiness(
    config: &EpochConfig,
    statements: &[Readiness],
    timestamp_us: u64,
) -> Result<(), EpochError> {
    let config_hash = config.compute_hash();
    let by_node: BTreeMap<_, _> = statements.iter().map(|statement| (statement.node, statement)).collect();
    let (mut ready_stake, mut history_stake) = (0, 0);
    let (mut sequencer_count, mut ready_sequencer_count) = (0, 0);
    let mut unready_names = Vec::new();
    for member in config.nodes.iter().filter(|member| member.role != Role::Observer) {
        let is_sequencer = member.role == Role::Sequencer;
        sequencer_count += usize::from(is_sequencer);
        match by_node.get(&member.id).filter(|it| it.is_valid(&config_hash, member, timestamp_us)) {
            Some(statement) => {
                ready_stake += u128::from(member.stake);
                history_stake += u128::from(member.stake) * u128::from(statement.holds_history);
                ready_sequencer_count += usize::from(is_sequencer);
            }
            None => unready_names.push(member.name.as_str()),
        }
    }
    let (total_stake, unready_names) = (config.sum_stake(), unready_names.join(", "));
    let required_sequencer_count = sequencer_count.min(2);
    let cause = if 6 * ready_stake < 5 * total_stake {
        format!(
            "stake {ready_stake} of {total_stake} is ready, less than five sixths; awaiting {unready_names}"
        )
    } else if ready_sequencer_count < required_sequencer_count {
        format!(
            "{ready_sequencer_count} sequencers are ready, fewer than {required_sequencer_count}; \
             awaiting {unready_names}"
        )
    } else if 2 * history_stake <= total_stake {
        format!("stake {history_stake} of {total_stake} holds the retained log, which is not more than half")
    } else {
        return Ok(());
    };
    Err(EpochError::MembersNotReady(cause))
}
