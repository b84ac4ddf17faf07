//! Statements of the scheduled members that they can take over, and the rule that lets the epoch end.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, PoisonError};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{EpochConfig, EpochError, Member};
use crate::{Domain, Hash, NodeIndex, Role, Signature, SigningKey};

/// How far a statement's `timestamp_us` may lie from that of the boundary.
pub const MAX_READINESS_AGE_US: u64 = 30_000_000;

const READINESS_DOMAIN: Domain = Domain::new("attestlog/2/takeover");
/// No node signs in this domain, so `check_stored_readiness` accepts only activations that a log already holds.
const STORED_READINESS_DOMAIN: Domain = Domain::new("attestlog/2/readiness");
const MAX_CACHED_SIGNATURES: usize = 1 << 16;

/// It affects only the cost of `check_readiness`, never its result.
static SIGNATURE_CACHE: Mutex<SignatureCache> = Mutex::new(SignatureCache::new());

/// States that `node` has the final state, speaks the scheduled protocol version and holds its scheduled key, that
/// the configuration reuses nothing of an earlier epoch, and that no block depends on a node that leaves.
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
        Self {
            signature: key.sign_digest(&unsigned.compute_digest(&READINESS_DOMAIN, config_hash)),
            ..unsigned
        }
    }

    /// Returns whether this statement counts for `member` in a boundary with `timestamp_us`.
    pub fn is_valid(&self, config_hash: &Hash, member: &Member, timestamp_us: u64) -> bool {
        let digest = self.compute_digest(&READINESS_DOMAIN, config_hash);
        self.node == member.id
            && self.is_recent(timestamp_us)
            && member.public_key.verify_digest(&digest, &self.signature).is_ok()
    }

    fn is_recent(&self, timestamp_us: u64) -> bool {
        self.timestamp_us.abs_diff(timestamp_us) <= MAX_READINESS_AGE_US
    }

    fn compute_digest(&self, domain: &Domain, config_hash: &Hash) -> Hash {
        domain.hash_value(&(config_hash, self.node, self.timestamp_us, self.holds_history))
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

    /// Fails at the first invalid signature.
    fn verify_statements<'a>(
        &mut self,
        domain: &Domain,
        config: &EpochConfig,
        statements: impl IntoIterator<Item = (&'a Member, &'a Readiness)>,
    ) -> Result<(), EpochError> {
        let config_hash = config.compute_hash();
        for (member, statement) in statements {
            let digest = statement.compute_digest(domain, &config_hash);
            if !self.verify_signature(member, digest, &statement.signature) {
                let cause = format!("the statement of {} has an invalid signature", member.name);
                return Err(EpochError::MembersNotReady(cause));
            }
        }
        Ok(())
    }

    fn verify_signature(&mut self, member: &Member, digest: Hash, signature: &Signature) -> bool {
        let entry = (digest, signature.0);
        if self.entries.contains(&entry) {
            return true;
        }
        #[cfg(test)]
        {
            self.check_count += 1;
        }
        if member.public_key.verify_digest(&digest, signature).is_err() {
            return false;
        }
        if self.entries.len() == MAX_CACHED_SIGNATURES {
            self.entries.clear();
        }
        self.entries.insert(entry);
        true
    }
}

/// Checks that `statements` let a block with `timestamp_us` hand over from `current` to `config`. Old ones do not count.
///
/// Any signer can cause this call. It checks no signature unless the statements would suffice, checks each valid
/// one once in a process, and fails at the first invalid one.
pub fn check_readiness(
    current: &EpochConfig,
    config: &EpochConfig,
    statements: &[Readiness],
    timestamp_us: u64,
) -> Result<(), EpochError> {
    let mut cache = SIGNATURE_CACHE.lock().unwrap_or_else(PoisonError::into_inner);
    check_readiness_with_cache(current, config, statements, timestamp_us, &mut cache)
}

fn check_readiness_with_cache(
    current: &EpochConfig,
    config: &EpochConfig,
    statements: &[Readiness],
    timestamp_us: u64,
    cache: &mut SignatureCache,
) -> Result<(), EpochError> {
    let recent_statements = index_recent_statements(statements, timestamp_us);
    let mut counted_statements = select_sufficient_statements(config, &recent_statements)?;
    // A new verifier that does not run is faulty stake from the epoch's first block on.
    for member in config.iter_new_keys(current) {
        let Some(statement) = recent_statements.get(&member.id) else {
            let cause = format!("{} has a new key, and has not stated that it is ready", member.name);
            return Err(EpochError::MembersNotReady(cause));
        };
        counted_statements.push((member, statement));
    }
    cache.verify_statements(&READINESS_DOMAIN, config, counted_statements)
}

/// The rule for statements in `STORED_READINESS_DOMAIN`, under which the activations in older logs replay.
pub(super) fn check_stored_readiness(
    config: &EpochConfig,
    statements: &[Readiness],
    timestamp_us: u64,
) -> Result<(), EpochError> {
    let counted_statements =
        select_sufficient_statements(config, &index_recent_statements(statements, timestamp_us))?;
    let mut cache = SIGNATURE_CACHE.lock().unwrap_or_else(PoisonError::into_inner);
    cache.verify_statements(&STORED_READINESS_DOMAIN, config, counted_statements)
}

/// Only a node's last statement counts.
fn index_recent_statements(statements: &[Readiness], timestamp_us: u64) -> BTreeMap<NodeIndex, &Readiness> {
    let mut by_node = BTreeMap::new();
    by_node.extend(statements.iter().map(|statement| (statement.node, statement)));
    by_node.retain(|_, statement| statement.is_recent(timestamp_us));
    by_node
}

/// Returns the statements of verifiers and sequencers if they suffice, without checking a signature.
fn select_sufficient_statements<'a>(
    config: &'a EpochConfig,
    statements: &BTreeMap<NodeIndex, &'a Readiness>,
) -> Result<Vec<(&'a Member, &'a Readiness)>, EpochError> {
    let (mut ready_stake, mut history_stake) = (0, 0);
    let (mut sequencer_count, mut ready_sequencer_count) = (0, 0);
    let (mut counted_statements, mut unready_names) = (Vec::new(), Vec::new());
    for member in config.nodes.iter().filter(|member| member.role != Role::Observer) {
        let is_sequencer = member.role == Role::Sequencer;
        sequencer_count += usize::from(is_sequencer);
        match statements.get(&member.id) {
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
    use crate::epoch::EpochState;
    use crate::epoch::testing::TestKeys;
    use crate::testing::TestCluster;

    #[test]
    fn rejected_activation_checks_at_most_one_signature_besides_new_valid_ones() {
        let cluster = TestCluster::new(&[1; 30], 2, 1);
        let config = cluster.committee.get_config().create_successor();
        let statements = TestKeys::new(&cluster).sign_readiness(&config, 0);
        let mut cache = SignatureCache::new();
        let mut check_statements = |statements: &[Readiness]| {
            let result = check_readiness_with_cache(&config, &config, statements, 0, &mut cache);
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

    #[test]
    fn stored_activation_needs_no_new_key_and_no_current_statement_passes_for_one() {
        let cluster = TestCluster::new(&[1; 5], 2, 1);
        let (current, mut keys) = (cluster.committee.get_config(), TestKeys::new(&cluster));
        let mut config = current.create_successor();
        config.add_member("verifier-5", Role::Verifier, 1, keys.add_key("verifier-5"));
        let mut statements = keys.sign_readiness(&config, 0);
        statements.pop();
        let state = EpochState {
            scheduled: Some(config.clone().into()),
            ..EpochState::from_genesis(&cluster.genesis)
        };
        let error = state.clone().activate_change(&statements, 0).unwrap_err();
        assert!(error.to_string().contains("verifier-5 has a new key"), "{error}");

        for (statement, member) in statements.iter_mut().zip(&config.nodes) {
            let fields = (config.compute_hash(), member.id, 0u64, true);
            let digest = Domain::new("attestlog/2/readiness").hash_value(&fields);
            statement.signature = keys.get_key(&member.public_key).sign_digest(&digest);
        }
        assert_eq!(state.clone().activate_change(&statements, 0), Ok(()));
    }
}
