//! Lets an adversary see, hold and drop the frames that arrive for its own node.

use std::sync::Arc;

use attestlog_consensus::Message;
use attestlog_driver::PeerFrame;
use attestlog_replica::StreamMessage;
use attestlog_types::{NodeIndex, Role};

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
            PeerFrame::Stream(StreamMessage::Update { position, batch: Some(batch) }) => {
                world.coalition.stream_positions.insert(from, *position);
                let mut delay_us = 0;
                Arc::make_mut(batch).retain(|hashed| {
                    match adversary.treat_envelope(world, &hashed.envelope) {
                        Treatment::Admit => true,
                        Treatment::Delay(envelope_delay_us) => {
                            delay_us = delay_us.max(envelope_delay_us);
                            true
                        }
                        Treatment::Refuse(_) | Treatment::Drop => false,
                    }
                });
                if !batch.is_empty() {
                    self.schedule_task(world, delay_us, Task::HeldFrame { from, frame: Box::new(frame) });
                }
                return None;
            }
            _ => {}
        }
        Some(frame)
    }
}
