//! Operations that wait for credit. They are unsigned and have no retry timer, and are batched when they leave.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use attestlog_types::{ENVELOPE_WEIGHT, Envelope, MAX_ENVELOPE_OPERATIONS, Operation};
use tokio::time::Instant;

use super::router::Demand;
use super::submission::{Content, Part, push_part};

/// Exceeds the time from sending to the receipt in an overload.
const MIN_REMAINING_TIME: Duration = Duration::from_secs(1);

struct WaitingPart {
    part: Part,
    content: Content,
    arrival_time: Instant,
    /// The timeout or the end of the id window, whichever is earlier.
    deadline: Instant,
    /// See `Demand::pin`.
    pin: Option<(usize, Instant)>,
}

impl WaitingPart {
    /// Whether its receipt would probably miss `deadline` if it were sent at `now`.
    fn is_stale(&self, now: Instant) -> bool {
        self.deadline - now <= MIN_REMAINING_TIME.min(now - self.arrival_time)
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
    Signed(Envelope),
}

/// Has a queue for each `Operation::origin`, and serves them in turn, so that one token of a gateway delays no other.
pub(super) struct Backlog {
    max_operations: usize,
    /// None is empty.
    queues: BTreeMap<u64, VecDeque<WaitingPart>>,
    last_origin: u64,
    operation_count: usize,
}

impl Backlog {
    pub fn new(max_envelope_operations: usize) -> Self {
        let max_operations = max_envelope_operations.clamp(1, MAX_ENVELOPE_OPERATIONS);
        Self { max_operations, queues: BTreeMap::new(), last_origin: 0, operation_count: 0 }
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

    pub fn push_part(&mut self, part: Part, content: &Content, now: Instant, deadline: Instant) {
        self.operation_count += part.range.len();
        let queue = self.queues.entry(content.get_operations()[part.range.start].origin).or_default();
        match queue.back_mut() {
            Some(last) if last.part.is_continued_by(&part) => {
                (last.part.range.end, last.deadline) = (part.range.end, last.deadline.max(deadline))
            }
            _ => queue.push_back(WaitingPart {
                part,
                content: content.clone(),
                arrival_time: now,
                deadline,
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

    pub fn take_unsigned_parts(&mut self, origins: &BTreeSet<u64>) -> Vec<Part> {
        let mut parts = Vec::new();
        self.queues.retain(|origin, queue| {
            if origins.contains(origin) {
                let is_signed = |waiting: &WaitingPart| matches!(waiting.content, Content::Signed(_));
                parts.extend(
                    queue.iter().filter(|waiting| !is_signed(waiting)).map(|waiting| waiting.part.clone()),
                );
                queue.retain(is_signed);
            }
            !queue.is_empty()
        });
        self.operation_count -= parts.iter().map(|part| part.range.len()).sum::<usize>();
        parts
    }

    fn peek_part(&self) -> Option<(u64, &WaitingPart)> {
        let mut queues =
            self.queues.range((Bound::Excluded(self.last_origin), Bound::Unbounded)).chain(&self.queues);
        queues.next().map(|(origin, queue)| (*origin, &queue[0]))
    }

    pub fn find_demand(&self) -> Option<Demand> {
        let (_, waiting) = self.peek_part()?;
        let (min_weight, max_weight) = match &waiting.content {
            Content::Signed(envelope) => (envelope.get_weight(), 0),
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
            let is_alone = matches!(waiting.content, Content::Signed(_)) || waiting.pin.is_some();
            if !parts.is_empty() && (is_alone || ENVELOPE_WEIGHT + operations.len() + count > max_weight) {
                break;
            }
            let (part, content) = self.pop_operations(origin, count, (index, now));
            match content {
                Content::Signed(envelope) => return (Batch::Signed(envelope), vec![part]),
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
        (self.last_origin, self.operation_count) = (origin, self.operation_count - count);
        taken
    }
}
