//! Mirrors the executor: its unanswered requests, and the chain that it holds once they succeed.

use std::collections::VecDeque;

use attestlog_types::NodeIndex;

use crate::block_tree::BlockId;

/// Why an envelope is checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct EnvelopeCheck {
    pub view: u64,
    pub sender: NodeIndex,
    pub blames_leader: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Request {
    Execute {
        id: BlockId,
        was_certified: bool,
    },
    Build {
        view: u64,
    },
    Trace {
        id: BlockId,
    },
    Load,
    Check(EnvelopeCheck),
    Search {
        view: u64,
    },
    /// Issued before a state sync, so its result means nothing.
    Abandoned,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Link {
    pub id: BlockId,
    pub checks_signatures: bool,
    /// The 1-based number of the request that executes the block.
    request_number: u64,
}

#[derive(Debug, Default)]
pub(crate) struct ExecutorQueue {
    /// Consecutive blocks, starting right above the final one.
    chain: VecDeque<Link>,
    requests: VecDeque<Request>,
    answered_count: u64,
}

impl ExecutorQueue {
    pub fn get_chain_length(&self) -> usize {
        self.chain.len()
    }

    pub fn iter_chain(&self) -> impl Iterator<Item = BlockId> {
        self.chain.iter().map(|link| link.id)
    }

    pub fn get_request_count(&self) -> usize {
        self.requests.len()
    }

    /// Whether a block awaits execution. Peers can cause the other requests without any load.
    pub fn is_executing(&self) -> bool {
        self.requests.iter().any(|request| matches!(request, Request::Execute { .. }))
    }

    pub fn is_building(&self) -> bool {
        self.requests.iter().any(|request| matches!(request, Request::Build { .. }))
    }

    pub fn count_uncertified_requests(&self) -> usize {
        self.requests
            .iter()
            .filter(|request| matches!(request, Request::Execute { was_certified: false, .. }))
            .count()
    }

    pub fn is_loading(&self) -> bool {
        self.requests.contains(&Request::Load)
    }

    pub fn is_checking(&self) -> bool {
        self.requests.iter().any(|request| matches!(request, Request::Check(_)))
    }

    pub fn count_checks(&self, peer: NodeIndex) -> usize {
        self.requests
            .iter()
            .filter(|request| matches!(request, Request::Check(check) if check.sender == peer))
            .count()
    }

    pub fn is_searching(&self) -> bool {
        self.requests.iter().any(|request| matches!(request, Request::Search { .. }))
    }

    pub fn is_tracing(&self) -> bool {
        self.requests.iter().any(|request| matches!(request, Request::Trace { .. }))
    }

    pub fn find_link(&self, id: BlockId) -> Option<&Link> {
        let index = id.height.checked_sub(self.chain.front()?.id.height)?;
        self.chain.get(index as usize).filter(|link| link.id == id)
    }

    /// Whether the executor has applied `id`, and no later request rolls it back.
    pub fn is_applied(&self, id: BlockId) -> bool {
        self.find_link(id).is_some_and(|link| link.request_number <= self.answered_count)
    }

    pub fn push_execute(&mut self, id: BlockId, was_certified: bool, checks_signatures: bool) {
        self.requests.push_back(Request::Execute { id, was_certified });
        self.remove_links_above(id.height - 1);
        let request_number = self.answered_count + self.requests.len() as u64;
        self.chain.push_back(Link { id, checks_signatures, request_number });
    }

    /// No `push_execute` may follow until the result arrives, because the new block's hash is unknown. `ancestor` is
    /// the parent, or that of the oldest unanswered build.
    pub fn push_build(&mut self, view: u64, ancestor: BlockId) {
        self.requests.push_back(Request::Build { view });
        self.remove_links_above(ancestor.height);
    }

    pub fn push_trace(&mut self, id: BlockId) {
        self.requests.push_back(Request::Trace { id });
    }

    pub fn push_load(&mut self) {
        self.requests.push_back(Request::Load);
    }

    pub fn push_check(&mut self, check: EnvelopeCheck) {
        self.requests.push_back(Request::Check(check));
    }

    pub fn push_search(&mut self, view: u64) {
        self.requests.push_back(Request::Search { view });
    }

    pub fn pop_request(&mut self) -> Option<Request> {
        let request = self.requests.pop_front()?;
        self.answered_count += 1;
        Some(request)
    }

    /// Records the block of the `Build` that was just popped.
    pub fn append_built_block(&mut self, id: BlockId) {
        self.chain.push_back(Link { id, checks_signatures: true, request_number: self.answered_count });
    }

    /// Records that the `Execute` of `id` that was just popped failed. Returns whether the chain still
    /// relied on it, which it does not after the failure of an ancestor or a switch to another fork.
    pub fn remove_failed_block(&mut self, id: BlockId) -> bool {
        let is_current = self.find_link(id).is_some_and(|link| link.request_number == self.answered_count);
        if is_current {
            self.remove_links_above(id.height - 1);
        }
        is_current
    }

    pub fn remove_final_links(&mut self, final_height: u64) {
        while self.chain.pop_front_if(|link| link.id.height <= final_height).is_some() {}
    }

    pub fn abandon_requests(&mut self) {
        self.chain.clear();
        self.requests.iter_mut().for_each(|request| *request = Request::Abandoned);
    }

    fn remove_links_above(&mut self, height: u64) {
        while self.chain.pop_back_if(|link| link.id.height > height).is_some() {}
    }
}
