//! A member's conditions for the scheduled epoch. The ledger activates it only with the statements of five sixths of
//! the new stake, so correct members enforce what no block can show, such as whether a node has caught up.

use attestlog_replica::Replica;
use attestlog_types::epoch::Readiness;
use attestlog_types::protocol_version::{get_latest_version, get_supported_versions};
use attestlog_types::{PublicKey, SigningKey};

/// From the node's status.
pub struct MemberHealth {
    pub is_ready: bool,
    pub is_voting: bool,
    /// See `CatchUp::is_own_gap_safe`.
    pub is_own_gap_safe: bool,
    pub problem: Option<String>,
}

/// Returns `None` if no change is scheduled, and otherwise the statement of `replica` or why there is none.
///
/// `load_key` returns the private key of the node's scheduled public key.
pub fn state_readiness(
    replica: &Replica,
    health: MemberHealth,
    load_key: impl FnOnce(&PublicKey) -> Result<SigningKey, String>,
) -> Option<Result<Readiness, String>> {
    let membership = replica.get_membership();
    let (config, epochs) = (membership.scheduled.as_ref()?, &membership.epochs);
    let sign_statement = || {
        let member = config.find_member(replica.node).ok_or("it is not a member of the scheduled epoch")?;
        let version = config.protocol_version;
        if !get_supported_versions().contains(&version) {
            let latest_version = get_latest_version();
            return Err(format!(
                "its binary lacks protocol version {version}; its latest is {latest_version}"
            ));
        }
        epochs.check_successor(config).map_err(|error| error.to_string())?;
        let key = load_key(&member.public_key)?;
        if !health.is_ready || (!health.is_voting && membership.committee.is_verifier(member.id)) {
            return Err(health.problem.unwrap_or("it is catching up".into()));
        }
        let holds_history = health.is_own_gap_safe && replica.chain.get_reader().count_missing_blocks() == 0;
        let timestamp_us = replica.chain.get_head().timestamp_us;
        Ok(Readiness::sign(&config.compute_hash(), member.id, &key, timestamp_us, holds_history))
    };
    Some(sign_statement())
}
