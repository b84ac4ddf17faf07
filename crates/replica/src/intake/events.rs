//! What the consensus thread and the executor tell the origin. They only append to a queue, so neither waits for the
//! origin's lock or does work for each envelope.

use std::mem;
use std::sync::{Arc, OnceLock};
use std::task::Waker;

use attestlog_types::{Block, FinalityProof};
use parking_lot::{Mutex, MutexGuard};

use super::{HashedEnvelope, Intake, RecentBlock};
use crate::Replica;

enum Event {
    Executed { block: Arc<RecentBlock>, is_built_locally: bool },
    ExecutionTime { block_weight: usize, duration_us: u64 },
    Finalized(Arc<Block>, Box<FinalityProof>),
}

#[derive(Default)]
pub(crate) struct IntakeEvents {
    queue: Mutex<Vec<Event>>,
    waker: OnceLock<Waker>,
}

impl IntakeEvents {
    pub(super) fn set_waker(&self, waker: Waker) {
        let _ = self.waker.set(waker);
    }

    fn push_event(&self, event: Event) {
        self.queue.lock().push(event);
        self.waker.get().into_iter().for_each(Waker::wake_by_ref);
    }

    fn list_executed_blocks(&self) -> Vec<Arc<RecentBlock>> {
        let find_block = |event: &Event| match event {
            Event::Executed { block, .. } => Some(block.clone()),
            _ => None,
        };
        self.queue.lock().iter().filter_map(find_block).collect()
    }
}

impl Intake {
    fn apply_event(&mut self, event: Event) {
        match event {
            Event::Executed { block, is_built_locally } => self.record_block(block, is_built_locally),
            Event::ExecutionTime { block_weight, duration_us } => {
                self.own_stream.window.record_execution_time(block_weight, duration_us)
            }
            Event::Finalized(block, proof) => {
                let known = self.recent_blocks.find_block(block.get_height()).cloned();
                let known = known.filter(|recent| recent.get_block().get_hash() == block.get_hash());
                let recent = known.unwrap_or_else(|| RecentBlock::new(block, None));
                recent.set_finality(proof);
                self.final_blocks.push(recent);
            }
        }
    }
}

impl Replica {
    /// This sequencer has built `block` from `envelopes`. Call it, and `record_executed_block`, in the executor's order.
    pub(crate) fn record_built_block(&self, block: Arc<Block>, envelopes: &[Arc<HashedEnvelope>]) {
        self.streams.record_built_block(&block);
        let block = RecentBlock::new(block, Some(envelopes.iter().map(|hashed| hashed.hash).collect()));
        self.intake_events.push_event(Event::Executed { block, is_built_locally: true });
    }

    pub(crate) fn record_executed_block(&self, block: Arc<Block>) {
        let block = RecentBlock::new(block, None);
        self.intake_events.push_event(Event::Executed { block, is_built_locally: false });
    }

    /// The executor has built or executed a block in `duration_us`.
    pub fn record_execution_time(&self, block_weight: usize, duration_us: u64) {
        self.intake_events.queue.lock().push(Event::ExecutionTime { block_weight, duration_us });
    }

    pub(crate) fn record_finality(&self, block: Arc<Block>, proof: FinalityProof) {
        self.intake_events.push_event(Event::Finalized(block, Box::new(proof)));
    }

    /// Locks the origin's half, and applies the queued events to it.
    pub(super) fn apply_intake_events(&self) -> MutexGuard<'_, Intake> {
        // The hashes are cached, so computing them now keeps that work outside the lock.
        for block in self.intake_events.list_executed_blocks() {
            block.get_hashes();
        }
        let mut intake = self.intake.lock();
        let events = mem::take(&mut *self.intake_events.queue.lock());
        events.into_iter().for_each(|event| intake.apply_event(event));
        intake
    }
}
