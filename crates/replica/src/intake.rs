//! A sequencer's intake: from a client's submission to its answer. `docs/intake.md` follows one payment through it.
//!
//! An envelope is admitted within its connection's credit, waits in the fair queue, and enters this sequencer's stream
//! when the window has room. Whoever leads takes it from there, and this sequencer sends the receipt.

mod credits;
mod envelope;
mod limits;
mod message;
mod own_stream;
mod queue;
mod recent_blocks;
mod review;
mod step;
mod streams;
#[cfg(test)]
mod tests;
mod window;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::task::Waker;

use attestlog_types::wire::{Availability, Refusal};
use attestlog_types::{Block, Envelope, FinalityProof, Hash, NodeIndex};

use credits::Credits;
pub use credits::{ClientId, ClientSink, TokenId};
pub use envelope::HashedEnvelope;
pub(crate) use envelope::verify_envelopes;
pub use limits::IntakeLimits;
pub use message::{StreamMessage, StreamPosition};
use own_stream::OwnStream;
use queue::{FairQueue, QueueKey};
pub(crate) use recent_blocks::RecentBlock;
use recent_blocks::RecentBlocks;
use review::ReviewState;
pub use step::IntakeStep;
pub(crate) use streams::BlockSpace;
use streams::Streams;

/// The core is told the untaken weight whenever it passes a multiple of this, or stops being zero.
const REPORT_STEP_WEIGHT: usize = 2048;

/// One `ClientRequest::Submit` that awaits its answer.
#[derive(Clone, Copy)]
struct Request {
    client: ClientId,
    token: TokenId,
    request_id: u64,
    weight: usize,
    /// More waited in the client than its remaining credit.
    is_backlogged: bool,
}

struct OpenEnvelope {
    hashed: Arc<HashedEnvelope>,
    requests: Vec<Request>,
    /// `None` once it has left the queue.
    queue_key: Option<QueueKey>,
}

enum Answer {
    Receipt { block: Arc<RecentBlock>, envelope_index: usize },
    Refusal(Refusal),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IntakeStatistics {
    /// In the fair queue.
    pub queued_operations: usize,
    /// Of this sequencer's stream, and the limit on that.
    pub stream_weight: usize,
    pub window_weight: usize,
}

/// Every time is monotonic.
pub struct Intake {
    node: NodeIndex,
    limits: IntakeLimits,
    credits: Credits,
    /// The lowest sum of the credits since all waiting clients were last granted theirs.
    announced_credit: usize,
    /// By hash, the envelopes of this sequencer's clients that lack an answer.
    open_envelopes: HashMap<Hash, OpenEnvelope>,
    queue: FairQueue,
    own_stream: OwnStream,
    streams: Streams,
    recent_blocks: RecentBlocks,
    review: ReviewState,
    /// The sequencers that are building blocks, or are about to.
    builders: Vec<NodeIndex>,
    /// The sequencer that is expected to lead after them.
    successor: Option<NodeIndex>,
    last_built_hash: Option<Hash>,
    has_built_block: bool,
    /// One block that is not final, and the time of the first step after its execution.
    timed_block: Option<(Arc<RecentBlock>, Option<u64>)>,
    /// The work of the next step: blocks whose receipts are due, and the clients that get answers or more credit.
    final_blocks: Vec<(Arc<Block>, FinalityProof)>,
    answers: BTreeMap<ClientId, Vec<(Request, Answer)>>,
    messages: Vec<(NodeIndex, StreamMessage)>,
    waker: Option<Waker>,
    /// The time of the last step, and the earliest times of the next batch and the next repair.
    now_us: u64,
    next_batch_us: u64,
    next_repair_us: u64,
    /// When the last block became final.
    finality_us: u64,
    /// Since then, a sequencer has become the leader without having been among `builders`.
    has_unannounced_leader: bool,
}

impl Intake {
    /// `session` must differ between the starts of a node.
    pub fn new(node: NodeIndex, limits: IntakeLimits, session: u64) -> Self {
        Self {
            node,
            limits,
            credits: Credits::new(limits),
            announced_credit: 0,
            open_envelopes: HashMap::new(),
            queue: FairQueue::default(),
            own_stream: OwnStream::new(limits, session),
            streams: Streams::new(limits),
            recent_blocks: RecentBlocks::default(),
            review: ReviewState::default(),
            builders: Vec::new(),
            successor: None,
            last_built_hash: None,
            has_built_block: false,
            timed_block: None,
            final_blocks: Vec::new(),
            answers: BTreeMap::new(),
            messages: Vec::new(),
            waker: None,
            now_us: 0,
            next_batch_us: 0,
            next_repair_us: 0,
            finality_us: 0,
            has_unannounced_leader: false,
        }
    }

    /// `waker` is called whenever `Replica::run_intake_step` has work before its last deadline.
    pub fn set_waker(&mut self, waker: Waker) {
        self.waker = Some(waker);
    }

    fn request_step(&self) {
        self.waker.iter().for_each(Waker::wake_by_ref);
    }

    fn get_total_credit(&self) -> usize {
        IntakeLimits::get_total_credit(self.own_stream.get_term_window())
    }

    pub fn add_client(&mut self, sink: Arc<dyn ClientSink>, token: TokenId) -> ClientId {
        self.credits.add_client(sink, token, self.get_total_credit())
    }

    /// Its envelopes stay.
    pub fn remove_client(&mut self, client: ClientId) {
        self.credits.remove_client(client);
    }

    /// The next step tells every client about a change, idle ones too.
    pub fn set_availability(&mut self, availability: Availability) {
        for client in self.credits.set_availability(availability) {
            self.list_answers(client);
        }
    }

    pub fn get_statistics(&self) -> IntakeStatistics {
        IntakeStatistics {
            queued_operations: self.queue.get_operation_count(),
            stream_weight: self.own_stream.get_weight(),
            window_weight: self.own_stream.window.size,
        }
    }

    /// Admits an envelope, whose signature need not be verified yet. Unless this fails, a step answers it.
    pub fn submit_envelope(
        &mut self,
        client: ClientId,
        request_id: u64,
        backlog_weight: u32,
        mut hashed: Arc<HashedEnvelope>,
    ) -> Result<(), Refusal> {
        let (weight, was_queue_empty) = (hashed.get_weight(), self.queue.is_empty());
        let (request, is_bulk) =
            self.credits.admit_request(client, request_id, weight, backlog_weight as usize)?;
        Arc::make_mut(&mut hashed).is_bulk = is_bulk;
        if self.credits.needs_credit(client) {
            self.list_answers(client);
        }
        if let Some((block, envelope_index)) = self.recent_blocks.find_final_envelope(&hashed.hash) {
            self.list_answers(client).push((request, Answer::Receipt { block, envelope_index }));
        } else if let Some(open) = self.open_envelopes.get_mut(&hashed.hash) {
            open.requests.push(request);
        } else {
            let queue_key = Some(self.queue.push_envelope(request.token, hashed.clone()));
            self.review.add_envelope(hashed.hash);
            self.open_envelopes
                .insert(hashed.hash, OpenEnvelope { hashed, requests: vec![request], queue_key });
            if was_queue_empty {
                self.request_step();
            }
        }
        Ok(())
    }

    /// The next step sends `client` the returned answers, any further credit and any new availability.
    fn list_answers(&mut self, client: ClientId) -> &mut Vec<(Request, Answer)> {
        if self.answers.is_empty() {
            self.request_step();
        }
        self.answers.entry(client).or_default()
    }

    fn answer_envelope(&mut self, hash: &Hash, create_answer: impl Fn() -> Answer) {
        let Some(OpenEnvelope { requests, queue_key, .. }) = self.open_envelopes.remove(hash) else { return };
        queue_key.and_then(|key| self.queue.remove_envelope(key));
        for request in requests {
            self.list_answers(request.client).push((request, create_answer()));
        }
    }

    fn refuse_envelope(&mut self, hash: &Hash, refusal: Refusal) {
        self.answer_envelope(hash, || Answer::Refusal(refusal.clone()));
    }

    /// `builders` are sent the stream, and the leader comes first. `successor` is sent it while the leader is stalled.
    pub fn set_builders(&mut self, mut builders: Vec<NodeIndex>, successor: Option<NodeIndex>) {
        builders.dedup();
        if builders != self.builders || successor != self.successor {
            if builders.contains(&self.node) && !self.is_builder() {
                self.streams.rewind_streams();
            }
            let is_new = |leader| !self.builders.is_empty() && !self.builders.contains(leader);
            self.has_unannounced_leader |= builders.first().is_some_and(is_new);
            self.own_stream.is_leading = builders.first() == Some(&self.node);
            (self.builders, self.successor) = (builders, successor);
            self.request_step();
        }
    }

    fn is_builder(&self) -> bool {
        self.builders.contains(&self.node)
    }

    /// Returns what the core gets as its pending operations.
    pub fn get_untaken_weight(&self) -> usize {
        self.streams.get_untaken_weight()
    }

    /// Returns whether the core should be told the untaken weight.
    fn apply_update(
        &mut self,
        origin: NodeIndex,
        position: StreamPosition,
        batch: Option<&message::Batch>,
    ) -> bool {
        let count_steps = |streams: &Streams| streams.get_untaken_weight().div_ceil(REPORT_STEP_WEIGHT);
        // Closed batches go first, so that they cannot hide the arrival of a new one.
        self.streams.apply_update(origin, position, None, self.now_us);
        let previous_steps = count_steps(&self.streams);
        self.streams.apply_update(origin, position, batch, self.now_us);
        self.is_builder() && count_steps(&self.streams) > previous_steps
    }

    /// Returns the envelopes for a child of the parent, each with its origin. `excluded` holds those that it has already.
    /// An envelope for which `is_current` is false takes no space.
    pub(crate) fn take_envelopes(
        &mut self,
        (parent_height, parent_hash): (u64, Hash),
        space: BlockSpace,
        mut excluded: HashSet<Hash>,
        is_current: impl Fn(&Envelope) -> bool,
    ) -> Vec<(NodeIndex, Arc<HashedEnvelope>)> {
        self.recent_blocks.roll_back(parent_height, parent_hash);
        if self.last_built_hash.take() != Some(parent_hash) {
            self.streams.rewind_streams();
        }
        let preferred_origin = self.review.has_priority(self.now_us).then_some(self.node);
        self.streams.take_envelopes(space, preferred_origin, |hashed| {
            !self.recent_blocks.contains_envelope(&hashed.hash)
                && is_current(&hashed.envelope)
                && excluded.insert(hashed.hash)
        })
    }

    pub(crate) fn record_forgery(&mut self, origin: NodeIndex) {
        if origin != self.node {
            tracing::warn!(origin, "ignoring the stream of a sequencer that sent a forged envelope");
            self.streams.ignore_origin(origin, self.now_us);
        }
    }

    /// Follows the executor, whose tip is now `recent`.
    pub(crate) fn record_block(&mut self, recent: Arc<RecentBlock>, is_built_locally: bool) {
        self.last_built_hash = is_built_locally.then(|| recent.get_block().get_hash());
        // A liar could show a block just before its certificate, so other leaders' count only until the first own term.
        self.has_built_block |= is_built_locally;
        if is_built_locally == self.has_built_block && self.timed_block.is_none() {
            self.timed_block = Some((recent.clone(), None));
            self.request_step();
        }
        self.record_tip_weights(&recent);
        self.recent_blocks.push_block(recent);
    }

    /// The executor has built or executed a block in `duration_us`.
    pub fn record_execution_time(&mut self, block_weight: usize, duration_us: u64) {
        self.own_stream.window.record_execution_time(block_weight, duration_us);
    }

    /// Receipts would bring it too late: a stalled stream gets none until the end of the honest term.
    fn announce_larger_credit(&mut self) {
        let total_credit = self.get_total_credit();
        self.announced_credit = self.announced_credit.min(total_credit);
        if total_credit > self.announced_credit * 9 / 8 {
            self.announced_credit = total_credit;
            for client in self.credits.list_waiting_clients() {
                self.list_answers(client);
            }
        }
    }

    pub(crate) fn record_finality(&mut self, block: Arc<Block>, proof: FinalityProof) {
        self.final_blocks.push((block, proof));
        self.request_step();
    }
}
