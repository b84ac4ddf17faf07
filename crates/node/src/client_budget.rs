//! Bounds the memory that clients hold with waiting queries and unread replies.

use std::sync::Arc;

use attestlog_api::attach_permit;
use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const MAX_NODE_BYTES: usize = 512 << 20;
const MAX_CONNECTION_BYTES: usize = 64 << 20;
/// What a small query or reply counts for, which limits a connection to 4,096 of them.
const MIN_COST_BYTES: usize = 16 << 10;
const MAX_UNSENT_REFUSALS: usize = 1024;

/// Shared by all connections.
pub struct NodeBudget(Arc<Semaphore>);

pub struct ConnectionBudget {
    node_bytes: Arc<Semaphore>,
    connection_bytes: Arc<Semaphore>,
    refusal_slots: Arc<Semaphore>,
}

/// Dropping it returns the bytes to both budgets.
pub type Reservation = [OwnedSemaphorePermit; 2];

impl NodeBudget {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(MAX_NODE_BYTES)))
    }

    pub fn create_connection_budget(&self) -> ConnectionBudget {
        ConnectionBudget {
            node_bytes: self.0.clone(),
            connection_bytes: Arc::new(Semaphore::new(MAX_CONNECTION_BYTES)),
            refusal_slots: Arc::new(Semaphore::new(MAX_UNSENT_REFUSALS)),
        }
    }
}

impl ConnectionBudget {
    /// Returns `None` if the connection or the node is at its limit.
    pub fn reserve_bytes(&self, byte_count: usize) -> Option<Reservation> {
        let cost = u32::try_from(byte_count.max(MIN_COST_BYTES)).ok()?;
        let acquire = |budget: &Arc<Semaphore>| budget.clone().try_acquire_many_owned(cost).ok();
        Some([acquire(&self.connection_bytes)?, acquire(&self.node_bytes)?])
    }

    /// Counts `frame` against the budgets until it is written or discarded.
    pub fn charge_reply(&self, frame: Bytes) -> Option<Bytes> {
        self.reserve_bytes(frame.len()).map(|reservation| attach_permit(frame, reservation))
    }

    /// Waits while the client has not read its earlier refusals.
    pub async fn charge_refusal(&self, frame: Bytes) -> Bytes {
        let permit = self.refusal_slots.clone().acquire_owned().await;
        attach_permit(frame, permit.expect("the semaphore is never closed"))
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use super::*;

    #[test]
    fn unread_replies_are_bounded_for_each_connection_and_for_the_node() {
        let (node, reply) = (NodeBudget::new(), Bytes::from(vec![7; 1 << 20]));
        let fill_connection = || {
            let budget = node.create_connection_budget();
            std::iter::from_fn(|| budget.charge_reply(reply.clone())).collect::<Vec<_>>()
        };
        let mut unread: Vec<_> = (0..9).map(|_| fill_connection()).collect();
        assert_eq!(unread.iter().map(Vec::len).collect::<Vec<_>>(), [64, 64, 64, 64, 64, 64, 64, 64, 0]);
        assert_eq!(unread[0].pop(), Some(reply.clone()));
        assert_eq!(fill_connection().len(), 1);
    }

    #[test]
    fn refusal_waits_until_an_earlier_one_is_written() {
        let budget = NodeBudget::new().create_connection_budget();
        let charge_refusal = || {
            let charge = std::pin::pin!(budget.charge_refusal(Bytes::from_static(b"refusal")));
            charge.poll(&mut Context::from_waker(Waker::noop()))
        };
        let mut unsent: Vec<_> = (0..MAX_UNSENT_REFUSALS).map(|_| charge_refusal()).collect();
        assert!(unsent.iter().all(|frame| frame.is_ready()) && charge_refusal().is_pending());
        unsent.pop();
        assert!(charge_refusal().is_ready());
    }
}
