//! States whether this node can take over in the scheduled epoch.

use attestlog_catchup::{MemberHealth, state_readiness};
use attestlog_types::epoch::Readiness;
use attestlog_types::health::describe_problems;

use crate::shared::Shared;

impl Shared {
    /// Returns `None` if no change is scheduled, and otherwise the statement or why there is none. It reads a file.
    pub fn state_readiness(&self) -> Option<Result<Readiness, String>> {
        let (membership, status) = (self.replica.get_membership(), self.build_status());
        let problem = describe_problems(&status.problems);
        let is_own_gap_safe = self.status.lock().is_own_gap_safe;
        let health = MemberHealth {
            is_ready: status.head.is_some(),
            is_voting: status.voting,
            is_own_gap_safe,
            problem,
        };
        state_readiness(&self.replica, health, |public_key| {
            let key = self.directory.find_node_key(&membership.own.name, public_key);
            key.map_err(|error| format!("{error:#}"))?
                .ok_or_else(|| format!("neither its node.key nor its next.key is {public_key}"))
        })
    }
}
