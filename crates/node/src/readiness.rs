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
        let health = MemberHealth { is_ready: status.head.is_some(), is_voting: status.voting, problem };
        let board = self.status.lock();
        let survey = board.holdings_survey.as_deref().cloned().map(|mut survey| {
            survey.lifetimes_ms =
                board.peer_lifetimes_ms.clone().into_iter().chain(survey.lifetimes_ms).collect();
            survey
        });
        drop(board);
        state_readiness(&self.replica, health, survey.as_ref(), |public_key| {
            let key = self.directory.find_node_key(&membership.own.name, public_key);
            key.map_err(|error| format!("{error:#}"))?
                .ok_or_else(|| format!("neither its node.key nor its next.key is {public_key}"))
        })
    }
}
