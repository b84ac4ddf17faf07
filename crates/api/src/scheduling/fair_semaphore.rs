//! A semaphore that divides its slots' time equally among parties, and refuses a wait that would be too long.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use attestlog_types::wire::QueryError;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::{Party, find_party};

/// A party's reads of one class wait in order. Its cheap reads have another class than its expensive ones.
type FlowKey = (Party, u8);

pub struct FairSemaphore {
    slot_count: u32,
    reserved_count: u32,
    max_expected_wait: Duration,
    max_wait: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    running_count: u32,
    /// The usage of the flow that was served last. A new flow begins here.
    virtual_time: Duration,
    /// The flows with a waiting or running read.
    flows: BTreeMap<FlowKey, Flow>,
}

struct Flow {
    usage: Duration,
    /// Zero until a read has finished.
    mean_cost: Duration,
    running_count: u32,
    waiters: VecDeque<oneshot::Sender<FairPermit>>,
}

/// The time for which it is held counts against its party.
pub struct FairPermit {
    semaphore: Arc<FairSemaphore>,
    key: FlowKey,
    start_time: Instant,
}

impl FairSemaphore {
    /// Refuses a read at once if its expected wait exceeds `max_wait`, and otherwise after twice that.
    pub fn new(slot_count: u32, max_wait: Duration) -> Arc<Self> {
        Self::with_reserve(slot_count, 0, max_wait)
    }

    /// The last `reserved_count` free slots go only to parties that hold none. Use it if a read can hold its slot for
    /// longer than `max_wait`, as while it waits for a silent node.
    pub fn with_reserve(slot_count: u32, reserved_count: u32, max_wait: Duration) -> Arc<Self> {
        let (max_expected_wait, max_wait) = (max_wait, 2 * max_wait);
        Arc::new(Self { slot_count, reserved_count, max_expected_wait, max_wait, state: Mutex::default() })
    }

    /// Refuses only a job that has waited for `max_wait`. Use it for jobs that are shorter than the scheduler's delays,
    /// whose durations predict no wait. The caller must bound the queue.
    pub fn without_estimate(slot_count: u32, max_wait: Duration) -> Arc<Self> {
        let max_expected_wait = Duration::MAX;
        Arc::new(Self { slot_count, reserved_count: 0, max_expected_wait, max_wait, state: Mutex::default() })
    }

    /// Waits for a slot on behalf of the current party. Fails at once if the expected wait is too long. Cancel safe.
    pub async fn acquire(self: &Arc<Self>, class: u8) -> Result<FairPermit, QueryError> {
        let key = (find_party().unwrap_or_default(), class);
        let receiver = {
            let mut state = self.state.lock();
            let (usage, flow_count) = (state.virtual_time, state.flows.len() as u32);
            let free_count = self.slot_count - state.running_count;
            let has_free_slot =
                free_count > self.reserved_count || (free_count > 0 && !state.holds_slot(key.0));
            state.running_count += u32::from(has_free_slot);
            let flow = state.flows.entry(key).or_insert_with(|| Flow {
                usage,
                mean_cost: Duration::ZERO,
                running_count: 0,
                waiters: VecDeque::new(),
            });
            if has_free_slot {
                flow.running_count += 1;
                return Ok(self.create_permit(key));
            }
            while flow.waiters.pop_front_if(|waiter| waiter.is_closed()).is_some() {}
            if flow.mean_cost * flow.waiters.len() as u32 * flow_count / self.slot_count
                > self.max_expected_wait
            {
                return Err(QueryError::Overloaded);
            }
            // A flow gets no credit for the time in which it had no waiter.
            flow.usage = flow.usage.max(usage);
            let (sender, receiver) = oneshot::channel();
            flow.waiters.push_back(sender);
            receiver
        };
        timeout(self.max_wait, receiver).await.ok().and_then(Result::ok).ok_or(QueryError::Overloaded)
    }

    fn create_permit(self: &Arc<Self>, key: FlowKey) -> FairPermit {
        FairPermit { semaphore: self.clone(), key, start_time: Instant::now() }
    }
}

impl State {
    fn holds_slot(&self, party: Party) -> bool {
        self.flows.range((party, 0)..=(party, u8::MAX)).any(|(_, flow)| flow.running_count > 0)
    }

    /// Ends a read of `key`, and passes its slot to the waiter whose flow has used the least.
    fn pass_slot(
        &mut self,
        key: FlowKey,
        cost: Duration,
        semaphore: &FairSemaphore,
    ) -> Option<(FlowKey, oneshot::Sender<FairPermit>)> {
        let flow = self.flows.get_mut(&key).expect("a flow stays while it has a running read");
        flow.running_count -= 1;
        flow.usage += cost;
        flow.mean_cost = if flow.mean_cost.is_zero() { cost } else { (flow.mean_cost * 7 + cost) / 8 };
        self.flows.retain(|_, flow| {
            while flow.waiters.pop_front_if(|waiter| waiter.is_closed()).is_some() {}
            flow.running_count > 0 || !flow.waiters.is_empty()
        });
        let is_reserved = semaphore.slot_count - self.running_count < semaphore.reserved_count;
        let waiting = self.flows.iter().filter(|(_, flow)| !flow.waiters.is_empty());
        // A party without a slot goes first, because no further slot may be passed on for long.
        let get_rank = |key: &FlowKey, flow: &Flow| {
            (
                semaphore.reserved_count > 0 && self.holds_slot(key.0),
                flow.usage + flow.mean_cost * flow.running_count,
            )
        };
        let next = waiting.min_by_key(|(key, flow)| get_rank(key, flow));
        let Some((&key, _)) = next.filter(|(key, _)| !is_reserved || !self.holds_slot(key.0)) else {
            self.running_count -= 1;
            return None;
        };
        let flow = self.flows.get_mut(&key).expect("the flow has a waiter");
        self.virtual_time = self.virtual_time.max(flow.usage);
        flow.running_count += 1;
        flow.waiters.pop_front().map(|waiter| (key, waiter))
    }
}

impl Drop for FairPermit {
    fn drop(&mut self) {
        let next =
            self.semaphore.state.lock().pass_slot(self.key, self.start_time.elapsed(), &self.semaphore);
        // The lock is released, because a waiter that has just left drops its permit here.
        if let Some((key, waiter)) = next {
            drop(waiter.send(self.semaphore.create_permit(key)));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;
    use crate::scheduling::run_as_party;

    const MAX_WAIT: Duration = Duration::from_secs(1);

    async fn run_read(semaphore: &Arc<FairSemaphore>, party: Party, cost_ms: u64) -> Result<(), QueryError> {
        let _permit = run_as_party(party, semaphore.acquire(0)).await?;
        sleep(Duration::from_millis(cost_ms)).await;
        Ok(())
    }

    #[tokio::test(start_paused = true)]
    async fn party_with_few_cheap_reads_gets_as_much_time_as_one_with_many_expensive_ones() {
        let (semaphore, end_time) = (FairSemaphore::new(1, MAX_WAIT), Instant::now() + 20 * MAX_WAIT);
        let measure_busy_ms = async |party, cost_ms| {
            let mut busy_ms = 0;
            while Instant::now() < end_time {
                run_read(&semaphore, party, cost_ms).await.unwrap();
                busy_ms += cost_ms;
            }
            busy_ms
        };
        let (expensive, cheap) = tokio::join!(
            join_all((0..8).map(|_| measure_busy_ms(1, 50))),
            join_all((0..2).map(|_| measure_busy_ms(2, 5)))
        );
        let [expensive_ms, cheap_ms] = [expensive, cheap].map(|times| times.into_iter().sum::<u64>());
        assert!(expensive_ms.abs_diff(cheap_ms) < 1_000, "{expensive_ms} ms against {cheap_ms} ms");
    }

    #[tokio::test(start_paused = true)]
    async fn read_that_would_wait_too_long_is_refused_at_once() {
        let semaphore = FairSemaphore::new(1, MAX_WAIT);
        let run_late_read = async || {
            sleep(Duration::from_millis(250)).await;
            let start_time = Instant::now();
            (run_read(&semaphore, 1, 200).await.is_ok(), start_time.elapsed())
        };
        let (_, results) = tokio::join!(
            join_all((0..2).map(|_| run_read(&semaphore, 1, 200))),
            join_all((0..20).map(|_| run_late_read()))
        );
        assert_eq!(results.iter().filter(|(is_served, _)| *is_served).count(), 6);
        assert!(results.iter().all(|(is_served, time)| *is_served || time.is_zero()));
    }

    #[tokio::test(start_paused = true)]
    async fn parties_whose_reads_hang_leave_the_reserve_to_others() {
        let (semaphore, start_time) = (FairSemaphore::with_reserve(4, 2, MAX_WAIT), Instant::now());
        let run_other_reads = async {
            for _ in 0..5 {
                run_read(&semaphore, 9, 10).await.unwrap();
            }
            start_time.elapsed()
        };
        let (_, time) = tokio::join!(
            join_all((0..12).map(|index| run_read(&semaphore, index / 6, 5_000))),
            run_other_reads
        );
        assert_eq!(time, Duration::from_millis(50));
    }

    #[tokio::test(start_paused = true)]
    async fn read_whose_caller_has_left_takes_no_slot() {
        let (semaphore, start_time) = (FairSemaphore::new(1, MAX_WAIT), Instant::now());
        let abandoned = (0..10).map(|_| timeout(Duration::from_millis(50), run_read(&semaphore, 1, 100)));
        let results =
            tokio::join!(run_read(&semaphore, 1, 100), join_all(abandoned), run_read(&semaphore, 1, 100));
        assert_eq!((results.2, start_time.elapsed()), (Ok(()), Duration::from_millis(200)));
        assert!(semaphore.state.lock().flows.is_empty());
    }
}
