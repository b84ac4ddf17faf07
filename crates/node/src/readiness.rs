//! States whether this node can take over in the scheduled epoch.

use attestlog_types::Membership;
use attestlog_types::epoch::Readiness;
use attestlog_types::health::describe_problems;
use attestlog_types::protocol_version::{get_latest_version, get_supported_versions};

use crate::shared::Shared;

impl Shared {
    /// Returns `None` if no change is scheduled, and otherwise the statement or why there is none. It reads a file.
    pub fn state_readiness(&self) -> Option<Result<Readiness, String>> {
        let Membership { scheduled, own, committee, .. } = &*self.replica.get_membership();
        let config = scheduled.as_ref()?;
        let sign_statement = || {
            let member = config.find_member(own.id).ok_or("it is not a member of the scheduled epoch")?;
            let version = config.protocol_version;
            if !get_supported_versions().contains(&version) {
                return Err(format!(
                    "its binary lacks protocol version {version}; its latest is {}",
                    get_latest_version()
                ));
            }
            let key = self
                .directory
                .find_node_key(&own.name, &member.public_key)
                .map_err(|it| format!("{it:#}"))?;
            let key =
                key.ok_or_else(|| format!("neither its node.key nor its next.key is {}", member.public_key))?;
            let status = self.build_status();
            let Some(head) = status.head.filter(|_| status.voting || !committee.is_verifier(own.id)) else {
                return Err(describe_problems(&status.problems).unwrap_or("it is catching up".into()));
            };
            let holds_history = self.replica.chain.get_reader().count_missing_blocks() == 0;
            Ok(Readiness::sign(&config.compute_hash(), own.id, &key, head.timestamp_us, holds_history))
        };
        Some(sign_statement())
    }
}
