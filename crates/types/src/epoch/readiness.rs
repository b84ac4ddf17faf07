//! Statements of the scheduled members that they can take over, and the rule that lets the epoch end.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, PoisonError};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{EpochConfig, EpochError, Member};
use crate::{Domain, Hash, NodeIndex, Role, Signature, SigningKey};

/// How far a statement's `timestamp_us` may lie from that of the boundary.
pub const MAX_READINESS_AGE_US: u64 = 30_000_000;

const READINESS_DOMAIN: Domain = Domain::new("attestlog/2/readiness");
const MAX_CACHED_SIGNATURES: usize = 1 << 16;

/// It affects only the cost of `check_readiness`, never its result.
static SIGNATURE_CACHE: Mutex<SignatureCache> = Mutex::new(SignatureCache::new());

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
            && self.is_recent(timestamp_us)
            && self.has_valid_signature(config_hash, member)
    }

    fn is_recent(&self, timestamp_us: u64) -> bool {
        self.timestamp_us.abs_diff(timestamp_us) <= MAX_READINESS_AGE_US
    }

    fn has_valid_signature(&self, config_hash: &Hash, member: &Member) -> bool {
        member.public_key.verify_digest(&self.compute_digest(config_hash), &self.signature).is_ok()
    }

    fn compute_digest(&self, config_hash: &Hash) -> Hash {
        READINESS_DOMAIN.hash_value(&(config_hash, self.node, self.timestamp_us, self.holds_history))
    }
}

/// The statements with a valid signature, so that repeating one costs no second check.
struct SignatureCache {
    /// The digest covers the configuration and the node, and therefore the key.
    entries: BTreeSet<(Hash, [u8; 64])>,
    #[cfg(test)]
    check_count: usize,
}

impl SignatureCache {
    const fn new() -> Self {
        Self {
            entries: BTreeSet::new(),
            #[cfg(test)]
            check_count: 0,
        }
    }

    fn verify_statement(&mut self, statement: &Readiness, config_hash: &Hash, member: &Member) -> bool {
        let entry = (statement.compute_digest(config_hash), statement.signature.0);
        if self.entries.contains(&entry) {
            return true;
        }
        #[cfg(test)]
        {
            self.check_count += 1;
        }
        if !statement.has_valid_signature(config_hash, member) {
            return false;
        }
        if self.entries.len() == MAX_CACHED_SIGNATURES {
            self.entries.clear();
        }
        self.entries.insert(entry);
        true
    }
}

/// Checks that `statements` let a block with `timestamp_us` hand over to `config`. Old ones do not count.
///
/// Any signer can cause this call. It checks no signature unless the statements would suffice, checks each valid
/// one once in a process, and fails at the first invalid one.
pub fn check_readiness(
    config: &EpochConfig,
    statements: &[Readiness],
    timestamp_us: u64,
) -> Result<(), EpochError> {
    let mut cache = SIGNATURE_CACHE.lock().unwrap_or_else(PoisonError::into_inner);
    check_readiness_with_cache(config, statements, timestamp_us, &mut cache)
}

fn check_readiness_with_cache(
    config: &EpochConfig,
    statements: &[Readiness],
    timestamp_us: u64,
    cache: &mut SignatureCache,
) -> Result<(), EpochError> {
    let counted_statements = select_sufficient_statements(config, statements, timestamp_us)?;
    let config_hash = config.compute_hash();
    for (member, statement) in counted_statements {
        if !cache.verify_statement(statement, &config_hash, member) {
            let cause = format!("the statement of {} has an invalid signature", member.name);
            return Err(EpochError::MembersNotReady(cause));
        }
    }
    Ok(())
}

/// Returns the recent statements of verifiers and sequencers if they suffice, without checking a signature.
fn select_sufficient_statements<'a>(
    config: &'a EpochConfig,
    statements: &'a [Readiness],
    timestamp_us: u64,
) -> Result<Vec<(&'a Member, &'a Readiness)>, EpochError> {
    let by_node: BTreeMap<_, _> = statements.iter().map(|statement| (statement.node, statement)).collect();
    let (mut ready_stake, mut history_stake) = (0, 0);
    let (mut sequencer_count, mut ready_sequencer_count) = (0, 0);
    let (mut counted_statements, mut unready_names) = (Vec::new(), Vec::new());
    for member in config.nodes.iter().filter(|member| member.role != Role::Observer) {
        let is_sequencer = member.role == Role::Sequencer;
        sequencer_count += usize::from(is_sequencer);
        match by_node.get(&member.id).filter(|it| it.is_recent(timestamp_us)) {
            Some(statement) => {
                counted_statements.push((member, *statement));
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
        return Ok(counted_statements);
    };
    Err(EpochError::MembersNotReady(cause))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::epoch::testing::TestKeys;
    use crate::testing::TestCluster;

    #[test]
    fn rejected_activation_checks_at_most_one_signature_besides_new_valid_ones() {
        let cluster = TestCluster::new(&[1; 30], 2, 1);
        let config = cluster.committee.get_config().create_successor();
        let statements = TestKeys::new(&cluster).sign_readiness(&config, 0);
        let mut cache = SignatureCache::new();
        let mut check_statements = |statements: &[Readiness]| {
            let result = check_readiness_with_cache(&config, statements, 0, &mut cache);
            (result.is_ok(), std::mem::take(&mut cache.check_count))
        };
        let forge_statement = |index: usize| {
            let mut forged = statements.clone();
            forged[index].timestamp_us += 1;
            forged
        };
        assert_eq!(check_statements(&statements[..31]), (false, 0));
        assert_eq!(check_statements(&forge_statement(0)), (false, 1));
        assert_eq!(check_statements(&forge_statement(31)), (false, 32));
        for index in 0..32 {
            assert_eq!(check_statements(&forge_statement(index)), (false, 1));
        }
        assert_eq!(check_statements(&statements), (true, 1));
    }
}
