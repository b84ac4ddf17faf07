//! Lets an adversary see, hold and drop the frames that arrive for its own node.

use attestlog_consensus::Message;
use attestlog_driver::PeerFrame;
use attestlog_replica::ForwardedBatch;
use attestlog_types::wire::Refusal;
use attestlog_types::{Hash, NodeIndex, Role};

use super::Machine;
use crate::adversaries::Treatment;
use crate::world::{Task, World};

impl Machine {
    /// Returns what the node gets now.
    pub(super) fn intercept_frame(
        &mut self,
        world: &mut World,
        from: NodeIndex,
        mut frame: PeerFrame,
    ) -> Option<PeerFrame> {
        let Some(adversary) = &self.adversary else { return Some(frame) };
        match &mut frame {
            PeerFrame::Consensus(Message::Overdue { .. }) if world.get_role(self.node) == Role::Sequencer => {
                let delay_us = adversary.get_overdue_delay_us(world)?;
                self.schedule_task(world, delay_us, Task::HeldFrame { from, frame: Box::new(frame) });
                return None;
            }
            PeerFrame::Consensus(message) => self
                .run_adversary(world, |adversary, context| adversary.observe_message(context, from, message)),
            PeerFrame::Forwarded(batch) => self.intercept_batch(world, from, batch),
            _ => {}
        }
        Some(frame)
    }

    fn send_refusal(&self, world: &mut World, standby: NodeIndex, hash: Hash, refusal: Refusal) {
        let batch = ForwardedBatch { envelopes: Vec::new(), refusals: vec![(hash, refusal)] };
        world.send_frame(self.index, standby, PeerFrame::Forwarded(batch), 0);
    }

    fn intercept_batch(&self, world: &mut World, from: NodeIndex, batch: &mut ForwardedBatch) {
        for (client, pooled) in std::mem::take(&mut batch.envelopes) {
            match self.treat_envelope(world, &pooled.envelope) {
                Treatment::Admit => batch.envelopes.push((client, pooled)),
                Treatment::Delay(delay_us) => {
                    let held = ForwardedBatch { envelopes: vec![(client, pooled)], refusals: Vec::new() };
                    let frame = Box::new(PeerFrame::Forwarded(held));
                    self.schedule_task(world, delay_us, Task::HeldFrame { from, frame });
                }
                Treatment::Refuse(refusal) => self.send_refusal(world, from, pooled.hash, refusal),
                Treatment::Throttle(refusal) => {
                    self.send_refusal(world, from, pooled.hash, refusal);
                    batch.envelopes.push((client, pooled));
                }
                Treatment::Drop => {}
            }
        }
    }
}
