//! Operations that wait for credit. They are unsigned and have no retry timer, and are batched when they leave.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use attestlog_types::{ENVELOPE_WEIGHT, Envelope, MAX_ENVELOPE_OPERATIONS, Operation};
use tokio::time::Instant;

use super::router::Demand;
use super::submission::{Content, Part, push_part};

/// Exceeds the time from sending to the receipt in an overload.
const MIN_REMAINING_TIME: Duration = Duration::from_secs(1);
/// Also covers slow disks. An operation that misses its timeout still commits, but one whose id expires wastes its credit.
const MIN_REMAINING_ID_TIME: Duration = Duration::from_secs(2);

struct WaitingPart {
    part: Part,
    content: Content,
    arrival_time: Instant,
    /// The timeout or the end of the id window, whichever is earlier.
    deadline: Instant,
    min_remaining_time: Duration,
    /// See `Demand::pin`.
    pin: Option<(usize, Instant)>,
}

impl WaitingPart {
    /// Whether its receipt would probably miss `deadline` if it were sent at `now`.
    fn is_stale(&self, now: Instant) -> bool {
        self.deadline - now <= self.min_remaining_time.min(now - self.arrival_time)
    }

    /// Returns how many operations leave together next. Only a part that exceeds an envelope is split, so that a
    /// submission keeps its order.
    fn count_next_operations(&self, max_operations: usize) -> usize {
        let range = self.part.range.clone();
        if range.len() <= max_operations {
            return range.len();
        }
        let mut counts = self.content.split_units(range.clone()).map(|unit| unit.end - range.start);
        let first_count = counts.next().expect("a part is not empty");
        counts.take_while(|count| *count <= max_operations).last().unwrap_or(first_count)
    }
}

pub(super) enum Batch {
    Unsigned(Vec<Operation>),
    /// With the origin that relays it.
    Signed(Envelope, u64),
}

/// Has a queue for each origin. The one that has sent the least weight goes next, so that one token of a gateway delays
/// no other, whatever the sizes of their requests. This is start-time fair queuing.
pub(super) struct Backlog {
    max_operations: usize,
    /// None is empty.
    queues: BTreeMap<u64, VecDeque<WaitingPart>>,
    /// The weight that each origin has sent, if that exceeds `virtual_time`. It outlasts the origin's queue.
    sent_weights: BTreeMap<u64, u64>,
    /// The sent weight of the origin that was served last, before that turn. An idle origin gains no credit below it.
    virtual_time: u64,
    operation_count: usize,
}

impl Backlog {
    pub fn new(max_envelope_operations: usize) -> Self {
        Self {
            max_operations: max_envelope_operations.clamp(1, MAX_ENVELOPE_OPERATIONS),
            queues: BTreeMap::new(),
            sent_weights: BTreeMap::new(),
            virtual_time: 0,
            operation_count: 0,
        }
    }

    pub fn get_operation_count(&self) -> usize {
        self.operation_count
    }

    pub fn fills_envelope(&self) -> bool {
        self.operation_count >= self.max_operations
    }

    pub fn estimate_weight(&self) -> usize {
        self.operation_count + ENVELOPE_WEIGHT * self.operation_count.div_ceil(self.max_operations)
    }

    pub fn push_part(
        &mut self,
        part: Part,
        content: &Content,
        now: Instant,
        timeout: Instant,
        id_expiry: Instant,
    ) {
        let deadline = timeout.min(id_expiry);
        self.operation_count += part.range.len();
        let queue = self.queues.entry(content.get_origin(part.range.start)).or_default();
        match queue.back_mut() {
            Some(last) if last.part.is_continued_by(&part) => {
                (last.part.range.end, last.deadline) = (part.range.end, last.deadline.max(deadline))
            }
            _ => queue.push_back(WaitingPart {
                part,
                content: content.clone(),
                arrival_time: now,
                deadline,
                min_remaining_time: if id_expiry < timeout {
                    MIN_REMAINING_ID_TIME
                } else {
                    MIN_REMAINING_TIME
                },
                pin: None,
            }),
        }
    }

    /// Removes the leading parts that are past their deadline, or are stale while a later one is not. In a long overload,
    /// every operation would otherwise leave just before its deadline, and none would get a receipt.
    /// Returns each with its deadline.
    pub fn take_stale_parts(&mut self, now: Instant) -> Vec<(Part, Instant)> {
        let mut parts = Vec::new();
        self.queues.retain(|_, queue| {
            let has_fresh_part = queue.back().is_some_and(|last| !last.is_stale(now));
            let is_removed = |waiting: &mut WaitingPart| {
                waiting.deadline <= now || (has_fresh_part && waiting.is_stale(now))
            };
            while let Some(waiting) = queue.pop_front_if(is_removed) {
                self.operation_count -= waiting.part.range.len();
                parts.push((waiting.part, waiting.deadline));
            }
            !queue.is_empty()
        });
        parts
    }

    pub fn take_parts_of_origins(&mut self, origins: &BTreeSet<u64>) -> Vec<Part> {
        let queues = origins.iter().filter_map(|origin| self.queues.remove(origin));
        let parts = Vec::from_iter(queues.flatten().map(|waiting| waiting.part));
        self.operation_count -= parts.iter().map(|part| part.range.len()).sum::<usize>();
        parts
    }

    fn get_sent_weight(&self, origin: u64) -> u64 {
        self.sent_weights.get(&origin).copied().unwrap_or(self.virtual_time)
    }

    fn peek_part(&self) -> Option<(u64, &WaitingPart)> {
        let queues = self.queues.iter().map(|(origin, queue)| (*origin, &queue[0]));
        queues.min_by_key(|(origin, waiting)| (self.get_sent_weight(*origin), waiting.arrival_time))
    }

    pub fn find_demand(&self) -> Option<Demand> {
        let (_, waiting) = self.peek_part()?;
        let (min_weight, max_weight) = match &waiting.content {
            Content::Signed(envelope, _) => (envelope.get_weight(), 0),
            Content::Unsigned(_) => (
                ENVELOPE_WEIGHT + waiting.count_next_operations(self.max_operations),
                ENVELOPE_WEIGHT + self.operation_count.min(self.max_operations),
            ),
        };
        Some(Demand {
            min_weight,
            max_weight: max_weight.max(min_weight),
            waiting_since: waiting.arrival_time,
            pin: waiting.pin,
        })
    }

    /// Takes the next envelope for sequencer `index`. `max_weight` is within the last `Demand`.
    pub fn take_batch(&mut self, index: usize, max_weight: usize, now: Instant) -> (Batch, Vec<Part>) {
        let (mut operations, mut parts) = (Vec::new(), Vec::new());
        while let Some((origin, waiting)) = self.peek_part() {
            let count = waiting.count_next_operations(self.max_operations);
            let is_alone = matches!(waiting.content, Content::Signed(..)) || waiting.pin.is_some();
            if !parts.is_empty() && (is_alone || ENVELOPE_WEIGHT + operations.len() + count > max_weight) {
                break;
            }
            let (part, content) = self.pop_operations(origin, count, (index, now));
            match content {
                Content::Signed(envelope, origin) => return (Batch::Signed(envelope, origin), vec![part]),
                Content::Unsigned(content) => operations.extend_from_slice(&content[part.range.clone()]),
            }
            push_part(&mut parts, part);
        }
        (Batch::Unsigned(operations), parts)
    }

    fn pop_operations(&mut self, origin: u64, count: usize, pin: (usize, Instant)) -> (Part, Content) {
        let queue = self.queues.get_mut(&origin).expect("the origin has a queue");
        let waiting = &mut queue[0];
        let start = waiting.part.range.start;
        let taken = (Part { range: start..start + count, ..waiting.part }, waiting.content.clone());
        waiting.part.range.start += count;
        waiting.pin.get_or_insert(pin);
        queue.pop_front_if(|waiting| waiting.part.range.is_empty());
        if queue.is_empty() {
            self.queues.remove(&origin);
        }
        let weight = if let Content::Signed(envelope, _) = &taken.1 { envelope.get_weight() } else { count };
        self.virtual_time = self.get_sent_weight(origin);
        self.sent_weights.insert(origin, self.virtual_time + weight as u64);
        self.operation_count -= count;
        // Nobody has waited for an origin's turns if the backlog is empty.
        self.sent_weights.retain(|_, weight| *weight > self.virtual_time && self.operation_count > 0);
        taken
    }
}

#[cfg(test)]
mod tests {
    use attestlog_types::testing::TestCluster;

    use super::*;
    use crate::generate_id;

    const MAX_OPERATIONS: usize = 100;

    fn create_operations(origin: u64, count: usize) -> Vec<Operation> {
        Vec::from_iter(
            (0..count).map(|_| Operation { origin, ..Operation::new_transfer(generate_id(), 1, 2, 5) }),
        )
    }

    /// Queues `contents`, and returns the weight of each origin in the first `batch_count` envelopes.
    fn measure_shares(contents: &[Content], batch_count: usize) -> BTreeMap<u64, usize> {
        let (mut backlog, now, mut shares) = (Backlog::new(MAX_OPERATIONS), Instant::now(), BTreeMap::new());
        for (submission_id, content) in (0..).zip(contents) {
            let part = Part { submission_id, range: 0..content.get_operations().len(), lookup_count: 0 };
            backlog.push_part(
                part,
                content,
                now,
                now + Duration::from_secs(10),
                now + Duration::from_secs(60),
            );
        }
        for _ in 0..batch_count {
            let (batch, parts) = backlog.take_batch(0, backlog.find_demand().unwrap().max_weight, now);
            for part in parts {
                *shares.entry(contents[part.submission_id as usize].get_origin(0)).or_default() +=
                    if let Batch::Signed(envelope, _) = &batch {
                        envelope.get_weight()
                    } else {
                        part.range.len()
                    };
            }
        }
        shares
    }

    #[test]
    fn origins_get_equal_weight_whatever_the_size_of_their_requests() {
        let large = (0..10).map(|_| create_operations(1, 4 * MAX_OPERATIONS));
        let small = (0..20 * MAX_OPERATIONS).map(|_| create_operations(2, 1));
        let shares =
            measure_shares(&Vec::from_iter(large.chain(small).map(|it| Content::Unsigned(it.into()))), 20);
        assert!(shares[&1].abs_diff(shares[&2]) <= MAX_OPERATIONS, "{shares:?}");
    }

    #[test]
    fn relayed_envelopes_use_the_share_of_their_token_whatever_origins_they_name() {
        let keys = TestCluster::with_changes(&[1], 1, 10, |_| {});
        let relay = |token, origin| Content::Signed(keys.sign_envelope(create_operations(origin, 1)), token);
        let contents =
            Vec::from_iter((0..40).map(|index| if index < 30 { relay(1, index) } else { relay(2, 0) }));
        let shares = measure_shares(&contents, 20);
        assert_eq!(shares[&1], shares[&2]);
    }
}
