//! Lets concurrent reads share queries, limits the queries in progress, and refuses the reads that exceed the nodes'
//! or this process's capacity. See `journal/read-floods.md`.

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
// Not `parking_lot`, whose process-wide table a child of `fork` could inherit while it is locked.
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use attestlog_types::wire::{MAX_ACCOUNT_IDS, QueryError};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout};

use super::fresh::JoinedRound;
use super::{Reader, Transport};
use crate::ReadError;

pub(super) const MAX_BATCH_SIZE: usize = MAX_ACCOUNT_IDS;
/// The shortest time between two batches that are not full. See `journal/balance-reads.md`.
const BATCH_INTERVAL: Duration = Duration::from_millis(1);
/// Allows 270,000 reads/s at a round trip of 30 ms.
const MAX_RUNNING_BATCHES: usize = 32;
/// A batch that takes longer waits for a height or a silent node, and must not delay the others.
const MAX_SLOT_DURATION: Duration = Duration::from_millis(250);
/// A read that waits this long for its batch shows an overload. A burst is queued in full before that.
const OVERLOAD_DELAY: Duration = Duration::from_millis(500);
/// An overload ends this long after its last refusal.
const OVERLOAD_DURATION: Duration = Duration::from_secs(1);
/// During an overload, only this many reads wait for a slot, and the others are refused.
const MAX_OVERLOAD_QUEUE_LENGTH: usize = 4096;

type ResultSender<V> = oneshot::Sender<Result<V, ReadError>>;
type Read<K, V> = (K, ResultSender<V>);
/// With the time at which it began to wait for a batch.
type QueuedRead<K, V> = (Instant, Read<K, V>);

/// A kind of read with a queue of its own in each reader.
pub(super) trait BatchedRead<T: Transport>: Copy + Send + Sync + 'static {
    type Key: Copy + Ord + Send;
    type Value: Clone + Send;

    fn get_queue(self, reader: &Reader<T>) -> &ReadQueue<Self::Key, Self::Value>;

    /// Answers every read of `batch`, or returns the error of the remaining ones. A fresh reader's round has ended.
    fn answer_batch(
        self,
        reader: &Reader<T>,
        batch: &mut Batch<Self::Key, Self::Value>,
    ) -> impl Future<Output = Result<(), ReadError>> + Send;
}

/// The callers that share a query.
pub(super) struct Batch<K, V> {
    /// Sorted by key. An answered read has no sender.
    reads: Vec<(K, Option<ResultSender<V>>)>,
}

impl<K: Copy + Ord, V: Clone> Batch<K, V> {
    pub fn new(reads: impl IntoIterator<Item = Read<K, V>>) -> Self {
        let mut reads = Vec::from_iter(reads.into_iter().map(|(key, sender)| (key, Some(sender))));
        reads.sort_unstable_by_key(|(key, _)| *key);
        Self { reads }
    }

    /// Returns the distinct keys, in ascending order, for which a caller still waits.
    pub fn list_open_keys(&self) -> Vec<K> {
        let open_reads =
            self.reads.iter().filter(|(_, sender)| sender.as_ref().is_some_and(|it| !it.is_closed()));
        let mut keys = Vec::from_iter(open_reads.map(|(key, _)| *key));
        keys.dedup();
        keys
    }

    pub fn answer_key(&mut self, key: K, result: Result<V, ReadError>) {
        let start = self.reads.partition_point(|(other_key, _)| *other_key < key);
        let count = self.reads[start..].iter().take_while(|(other_key, _)| *other_key == key).count();
        for ((_, sender), result) in self.reads[start..].iter_mut().zip(std::iter::repeat_n(result, count)) {
            // The caller may have been cancelled.
            let _ = sender.take().map(|sender| sender.send(result));
        }
    }
}

fn fail_reads<V>(senders: impl IntoIterator<Item = ResultSender<V>>, error: &ReadError) {
    senders.into_iter().for_each(|sender| drop(sender.send(Err(error.clone()))));
}

pub(super) struct ReadQueue<K, V>(Mutex<QueueState<K, V>>);

struct QueueState<K, V> {
    /// A fresh reader's reads, by the number of the round that they wait for.
    round_reads: BTreeMap<u64, Vec<Read<K, V>>>,
    queued_reads: VecDeque<QueuedRead<K, V>>,
    /// Whether `queued_reads` wait only for a slot.
    is_due: bool,
    last_batch_time: Option<Instant>,
    running_count: usize,
    overload_end_time: Option<Instant>,
}

impl<K, V> Default for ReadQueue<K, V> {
    fn default() -> Self {
        Self(Mutex::new(QueueState {
            round_reads: BTreeMap::new(),
            queued_reads: VecDeque::new(),
            is_due: false,
            last_batch_time: None,
            running_count: 0,
            overload_end_time: None,
        }))
    }
}

impl<K, V> ReadQueue<K, V> {
    fn lock_state(&self) -> MutexGuard<'_, QueueState<K, V>> {
        self.0.lock().expect("no holder panics")
    }
}

impl<K, V> QueueState<K, V> {
    /// Returns `read` if it is refused.
    fn push_read(&mut self, read: Read<K, V>, now: Instant) -> Option<Read<K, V>> {
        let free_count = (MAX_RUNNING_BATCHES - self.running_count) * MAX_BATCH_SIZE;
        if self.queued_reads.len() >= MAX_OVERLOAD_QUEUE_LENGTH + free_count
            && (self.overload_end_time > Some(now) || self.queued_reads[0].0 + OVERLOAD_DELAY <= now)
        {
            self.overload_end_time = Some(now + OVERLOAD_DURATION);
            return Some(read);
        }
        self.queued_reads.push_back((now, read));
        None
    }

    /// Takes a slot for the reads that it returns.
    fn take_due_reads(&mut self, now: Instant) -> Option<Vec<QueuedRead<K, V>>> {
        let count = self.queued_reads.len().min(MAX_BATCH_SIZE);
        self.is_due |=
            count == MAX_BATCH_SIZE || self.last_batch_time.is_none_or(|it| now >= it + BATCH_INTERVAL);
        self.is_due &= count > 0;
        (self.is_due && self.running_count < MAX_RUNNING_BATCHES).then(|| {
            (self.last_batch_time, self.is_due) = (Some(now), count < self.queued_reads.len());
            self.running_count += 1;
            self.queued_reads.drain(..count).collect()
        })
    }
}

fn make_overload_error() -> ReadError {
    ReadError::Node { node: "this client".into(), error: QueryError::Overloaded.into() }
}

impl<T: Transport> Reader<T> {
    /// Queues the read at once, so that the reads of one caller share a batch.
    pub(super) fn start_batched_read<R: BatchedRead<T>>(
        &self,
        kind: R,
        key: R::Key,
    ) -> impl Future<Output = Result<R::Value, ReadError>> + use<T, R> {
        let ((sender, receiver), timeout) = (oneshot::channel(), self.timeout);
        if self.is_fresh() {
            self.enqueue_fresh_read(kind, (key, sender))
        } else {
            self.enqueue_read(kind, (key, sender))
        }
        // The sender is dropped only with the runtime that ran the batch.
        async move { receiver.await.unwrap_or(Err(ReadError::Timeout(timeout))) }
    }

    fn enqueue_fresh_read<R: BatchedRead<T>>(&self, kind: R, read: Read<R::Key, R::Value>) {
        let mut state = kind.get_queue(self).lock_state();
        let joined = self.join_round();
        let reads = state.round_reads.entry(joined.number).or_default();
        reads.push(read);
        if reads.len() == 1 {
            drop(state);
            tokio::spawn(self.clone().enqueue_after_round(kind, joined));
        }
    }

    /// The round sets the pace, so these reads do not also wait for `BATCH_INTERVAL`.
    async fn enqueue_after_round<R: BatchedRead<T>>(self, kind: R, joined: JoinedRound<T>) {
        let (number, result) = (joined.number, self.wait_for_round(joined).await);
        let (mut state, now) = (kind.get_queue(&self).lock_state(), Instant::now());
        let mut reads = state.round_reads.remove(&number).unwrap_or_default();
        if result.is_ok() {
            reads = reads.into_iter().filter_map(|read| state.push_read(read, now)).collect();
            state.is_due = true;
        }
        self.start_due_batches(kind, state, now);
        let error = result.err().unwrap_or_else(make_overload_error);
        fail_reads(reads.into_iter().map(|(_, sender)| sender), &error);
    }

    /// Timers have a resolution of 1 ms, so under load it is the next read that sends a batch on time.
    fn enqueue_read<R: BatchedRead<T>>(&self, kind: R, read: Read<R::Key, R::Value>) {
        let (mut state, now) = (kind.get_queue(self).lock_state(), Instant::now());
        if let Some((_, sender)) = state.push_read(read, now) {
            drop(state);
            return fail_reads([sender], &make_overload_error());
        }
        let is_first = state.queued_reads.len() == 1;
        if self.start_due_batches(kind, state, now) == 0 && is_first {
            let reader = self.clone();
            tokio::spawn(async move {
                sleep_until(now + BATCH_INTERVAL).await;
                // If the queue is not due now, it holds later reads, which have their own timer.
                reader.start_due_batches(kind, kind.get_queue(&reader).lock_state(), Instant::now());
            });
        }
    }

    /// Returns the number of batches that it has started.
    fn start_due_batches<R: BatchedRead<T>>(
        &self,
        kind: R,
        mut state: MutexGuard<'_, QueueState<R::Key, R::Value>>,
        now: Instant,
    ) -> usize {
        let batches = Vec::from_iter(std::iter::from_fn(|| state.take_due_reads(now)));
        drop(state);
        let batch_count = batches.len();
        for mut reads in batches {
            let expired_count = reads.partition_point(|(time, _)| now - *time > self.timeout);
            fail_reads(
                reads.drain(..expired_count).map(|(_, read)| read.1),
                &ReadError::Timeout(self.timeout),
            );
            tokio::spawn(self.clone().run_batch_in_slot(kind, reads));
        }
        batch_count
    }

    async fn run_batch_in_slot<R: BatchedRead<T>>(self, kind: R, reads: Vec<QueuedRead<R::Key, R::Value>>) {
        let mut run = pin!(self.run_batch(kind, Batch::new(reads.into_iter().map(|(_, read)| read))));
        let has_ended = timeout(MAX_SLOT_DURATION, &mut run).await.is_ok();
        {
            let mut state = kind.get_queue(&self).lock_state();
            state.running_count -= 1;
            self.start_due_batches(kind, state, Instant::now());
        }
        if !has_ended {
            run.await;
        }
    }

    /// Answers `batch` without its queue.
    pub(super) async fn run_batch<R: BatchedRead<T>>(&self, kind: R, mut batch: Batch<R::Key, R::Value>) {
        if let Err(error) = kind.answer_batch(self, &mut batch).await {
            fail_reads(batch.reads.into_iter().filter_map(|(_, sender)| sender), &error);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of `count` reads are admitted.
    fn push_reads(state: &mut QueueState<u8, ()>, count: usize, now: Instant) -> usize {
        (0..count).filter(|_| state.push_read((0, oneshot::channel().0), now).is_none()).count()
    }

    fn take_batch_sizes(state: &mut QueueState<u8, ()>, now: Instant) -> Vec<usize> {
        std::iter::from_fn(|| state.take_due_reads(now)).map(|reads| reads.len()).collect()
    }

    #[test]
    fn batch_is_due_when_idle_full_or_after_the_interval() {
        let (queue, start_time) = (ReadQueue::default(), Instant::now());
        let push_read = |elapsed| {
            push_reads(&mut queue.lock_state(), 1, start_time + elapsed);
            take_batch_sizes(&mut queue.lock_state(), start_time + elapsed)
        };
        assert_eq!(push_read(Duration::ZERO), [1]);
        assert!((1..MAX_BATCH_SIZE).all(|_| push_read(Duration::ZERO).is_empty()));
        assert_eq!(push_read(Duration::ZERO), [MAX_BATCH_SIZE]);
        assert!(push_read(BATCH_INTERVAL / 2).is_empty());
        assert_eq!(push_read(BATCH_INTERVAL), [2]);
        assert!(take_batch_sizes(&mut queue.lock_state(), start_time + 3 * BATCH_INTERVAL).is_empty());
    }

    #[test]
    fn reads_beyond_the_slots_are_due_as_soon_as_one_is_free() {
        let (queue, now) = (ReadQueue::default(), Instant::now());
        let state = &mut *queue.lock_state();
        push_reads(state, MAX_RUNNING_BATCHES * MAX_BATCH_SIZE + 5, now);
        assert_eq!(take_batch_sizes(state, now), [MAX_BATCH_SIZE; MAX_RUNNING_BATCHES]);
        state.running_count -= 1;
        assert_eq!(take_batch_sizes(state, now), [5]);
    }

    #[test]
    fn burst_is_queued_and_a_lasting_excess_is_refused() {
        const BURST_SIZE: usize = 10 * MAX_OVERLOAD_QUEUE_LENGTH;
        let (queue, start_time) = (ReadQueue::default(), Instant::now());
        let (state, overload_time) = (&mut *queue.lock_state(), start_time + OVERLOAD_DELAY);
        state.running_count = MAX_RUNNING_BATCHES;
        assert_eq!(push_reads(state, BURST_SIZE, start_time), BURST_SIZE);
        assert_eq!(push_reads(state, 1, overload_time), 0);
        state.queued_reads.clear();
        assert_eq!(push_reads(state, BURST_SIZE, overload_time), MAX_OVERLOAD_QUEUE_LENGTH);
        state.queued_reads.clear();
        assert_eq!(push_reads(state, BURST_SIZE, overload_time + OVERLOAD_DURATION), BURST_SIZE);
    }
}
