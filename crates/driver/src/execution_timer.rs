//! Measures how fast the executor builds and executes blocks. The intake derives its window from that.

use std::collections::VecDeque;

use attestlog_consensus::{ExecutionOutcome, ExecutionRequest, ExecutionResult};

#[derive(Default)]
pub(crate) struct ExecutionTimer {
    /// The time of each unanswered request, and the weight of its block. The executor answers them in order.
    requests: VecDeque<(u64, usize)>,
    last_result_us: u64,
}

impl ExecutionTimer {
    pub fn record_request(&mut self, request: &ExecutionRequest, now_us: u64) {
        let weight =
            if let ExecutionRequest::Execute { block, .. } = request { block.get_weight() } else { 0 };
        self.requests.push_back((now_us, weight));
    }

    /// Returns the weight of a valid block, and the time that it took without the wait for earlier requests.
    pub fn record_result(&mut self, result: &ExecutionResult, now_us: u64) -> Option<(usize, u64)> {
        let (request_us, weight) = self.requests.pop_front()?;
        let duration_us = now_us - request_us.max(std::mem::replace(&mut self.last_result_us, now_us));
        match result {
            ExecutionResult::Executed(ExecutionOutcome::Matched) => Some((weight, duration_us)),
            ExecutionResult::Built(Some(block)) => Some((block.get_weight(), duration_us)),
            _ => None,
        }
    }
}
