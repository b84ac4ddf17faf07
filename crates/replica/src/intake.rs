//! A sequencer's intake: from a client's submission to its answer. `docs/intake.md` follows one payment through it.
//!
//! An envelope is admitted within its connection's credit, waits in the fair queue, and enters this sequencer's stream
//! when the window has room. Whoever leads takes it from there, and this sequencer sends the receipt.
//!
//! The state has three locks, and no thread holds two of them for long. `Intake` is the origin's half, `SharedStreams` is
//! the builder's, and `IntakeEvents` is the queue through which the consensus thread and the executor reach the origin.

mod credits;
mod envelope;
mod events;
mod lag;
mod limits;
mod message;
mod own_stream;
mod queue;
mod recent_blocks;
mod review;
mod shared_streams;
mod step;
mod streams;
#[cfg(test)]
mod tests;
mod window;

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::task::Waker;

use attestlog_types::wire::{Availability, ClientBacklog, Refusal};
use attestlog_types::{Hash, NodeIndex};
use foldhash::HashMap;
use smallvec::SmallVec;

use crate::Replica;
use credits::Credits;
pub use credits::{ClientId, ClientSink, TokenId};
pub use envelope::HashedEnvelope;
pub(crate) use envelope::verify_envelopes;
pub(crate) use events::IntakeEvents;
pub use limits::IntakeLimits;
pub use message::{StreamMessage, StreamPosition};
use own_stream::OwnStream;
use queue::{FairQueue, QueueKey};
use recent_blocks::{RecentBlock, RecentBlocks};
use review::ReviewState;
pub(crate) use shared_streams::SharedStreams;
pub use step::IntakeStep;
pub(crate) use streams::BlockSpace;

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
    requests: SmallVec<[Request; 1]>,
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

/// The envelopes of this sequencer's own clients. Every time is monotonic.
pub struct Intake {
    node: NodeIndex,
    limits: IntakeLimits,
    credits: Credits,
    /// As the driver has set it.
    availability: Availability,
    is_busy_leader: bool,
    /// The lowest sum of the credits since all waiting clients were last granted theirs.
    announced_credit: usize,
    /// By hash, the envelopes of this sequencer's clients that lack an answer.
    open_envelopes: HashMap<Hash, OpenEnvelope>,
    queue: FairQueue,
    own_stream: OwnStream,
    recent_blocks: RecentBlocks,
    review: ReviewState,
    /// The sequencers that are building blocks, or are about to.
    builders: Vec<NodeIndex>,
    /// The sequencer that is expected to lead after them.
    successor: Option<NodeIndex>,
    has_built_block: bool,
    /// One block that is not final, and the time of the first step after its execution.
    timed_block: Option<(Arc<RecentBlock>, Option<u64>)>,
    /// The work of the next step: blocks whose receipts are due, and the clients that get answers or more credit.
    final_blocks: Vec<Arc<RecentBlock>>,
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
            availability: Availability::default(),
            is_busy_leader: false,
            announced_credit: 0,
            open_envelopes: HashMap::default(),
            queue: FairQueue::default(),
            own_stream: OwnStream::new(limits, session),
            recent_blocks: RecentBlocks::default(),
            review: ReviewState::default(),
            builders: Vec::new(),
            successor: None,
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
        self.availability = availability;
        self.update_availability();
    }

    /// A leader whose stream has filled is `Busy` until its term ends, so that standbys of its site take its clients.
    fn update_availability(&mut self) {
        let is_loaded = self.own_stream.get_weight() >= self.limits.get_busy_stream_weight();
        self.is_busy_leader = self.own_stream.is_leading && (self.is_busy_leader || is_loaded);
        let is_busy = self.is_busy_leader && self.availability == Availability::Normal;
        for client in
            self.credits.set_availability(if is_busy { Availability::Busy } else { self.availability })
        {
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
        backlog: impl Into<ClientBacklog>,
        mut hashed: Arc<HashedEnvelope>,
    ) -> Result<(), Refusal> {
        let (weight, was_queue_empty) = (hashed.get_weight(), self.queue.is_empty());
        let (request, is_bulk) = self.credits.admit_request(client, request_id, weight, backlog.into())?;
        Arc::make_mut(&mut hashed).is_bulk = is_bulk;
        if self.credits.needs_credit(client) {
            self.list_answers(client);
        }
        if let Some((block, envelope_index)) = self.recent_blocks.find_final_envelope(&hashed.hash) {
            self.list_answers(client).push((request, Answer::Receipt { block, envelope_index }));
            return Ok(());
        }
        match self.open_envelopes.entry(hashed.hash) {
            Entry::Occupied(entry) => entry.into_mut().requests.push(request),
            Entry::Vacant(entry) => {
                let queue_key = Some(self.queue.push_envelope(request.token, hashed.clone()));
                self.review.add_envelope(hashed.hash);
                entry.insert(OpenEnvelope { hashed, requests: [request].into(), queue_key });
                if was_queue_empty {
                    self.request_step();
                }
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

    pub(crate) fn refuse_envelope(&mut self, hash: &Hash, refusal: Refusal) {
        self.answer_envelope(hash, || Answer::Refusal(refusal.clone()));
    }

    fn set_builders(&mut self, mut builders: Vec<NodeIndex>, successor: Option<NodeIndex>) {
        builders.dedup();
        if builders != self.builders || successor != self.successor {
            let is_new = |leader| !self.builders.is_empty() && !self.builders.contains(leader);
            self.has_unannounced_leader |= builders.first().is_some_and(is_new);
            self.own_stream.is_leading = builders.first() == Some(&self.node);
            (self.builders, self.successor) = (builders, successor);
            self.request_step();
        }
    }

    /// Follows the executor, whose tip is now `recent`.
    fn record_block(&mut self, recent: Arc<RecentBlock>, is_built_locally: bool) {
        // A liar could show a block just before its certificate, so other leaders' count only until the first own term.
        self.has_built_block |= is_built_locally;
        if is_built_locally == self.has_built_block && self.timed_block.is_none() {
            self.timed_block = Some((recent.clone(), None));
        }
        self.record_tip_weights(&recent);
        self.recent_blocks.push_block(recent);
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
}

impl Replica {
    /// A sequencer calls it once, before its first client connects. `session` must differ between its starts.
    pub fn configure_intake(&self, limits: IntakeLimits, session: u64) {
        *self.intake.lock() = Intake::new(self.node, limits, session);
        self.streams.reset_streams(limits);
    }

    /// `waker` is called whenever `run_intake_step` has work before its last deadline. Call it once.
    pub fn set_intake_waker(&self, waker: Waker) {
        self.intake.lock().waker = Some(waker.clone());
        self.intake_events.set_waker(waker);
    }

    /// `builders` are sent the stream, and the leader comes first. `successor` is sent it while the leader is stalled.
    pub fn set_builders(&self, builders: Vec<NodeIndex>, successor: Option<NodeIndex>) {
        self.streams.set_builder_role(builders.contains(&self.node));
        self.intake.lock().set_builders(builders, successor);
    }

    /// Returns what the core gets as its pending operations. It takes no lock.
    pub fn get_untaken_weight(&self) -> usize {
        self.streams.get_untaken_weight()
    }
}
