//! Reads of the scheduled epoch change.

use attestlog_types::epoch::{EpochState, Member, Readiness};
use attestlog_types::wire::{Answer, Query};
use tokio::time::timeout;

use super::{Reader, make_mismatch_error};
use crate::cluster::send_single_query;
use crate::{NodeError, ReadError};

impl Reader {
    /// Returns the current and the scheduled configuration, as a certified state root proves them.
    pub async fn read_epoch_state(&self) -> Result<EpochState, ReadError> {
        let state = self.read_manifest(None).await?;
        let result = EpochState::decode(self.get_genesis(), &state.manifest.tables.membership);
        result.map_err(|error| self.make_node_error(state.node, error.into()))
    }

    /// Returns the **unverified** statement of the scheduled `member`, or why it has none.
    pub async fn read_readiness(&self, member: &Member) -> Result<Readiness, String> {
        let read_answer = async {
            // Until the boundary, a current member proves its current key.
            if self.get_committee().is_member(member.id) {
                return Ok(self.get_connections().send_query(member.id, 0, Query::Readiness).await?.answer);
            }
            let (address, key) = self.get_cluster().find_member_address(member)?;
            let connection = self.get_cluster().connect_address(&address, key).await;
            let connection = connection.map_err(|error| NodeError::from_connect_error(&address, &error))?;
            Ok::<_, NodeError>(send_single_query(connection, Query::Readiness).await?.answer)
        };
        match timeout(self.timeout, read_answer).await {
            Ok(Ok(Answer::Readiness(Some(result)))) => result,
            Ok(Ok(Answer::Readiness(None))) => Err("it has not seen the scheduled change yet".into()),
            Ok(Ok(_)) => Err(make_mismatch_error().to_string()),
            Ok(Err(error)) => Err(error.to_string()),
            Err(_) => Err(format!("it did not answer within {:?}", self.timeout)),
        }
    }
}
