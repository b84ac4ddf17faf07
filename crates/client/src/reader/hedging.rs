//! Decides when a read that has no answer yet asks further peers, and how many.

use std::time::Duration;

use attestlog_types::Budget;
use attestlog_types::wire::Query;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::lookup::MAX_SMALL_LOOKUP_IDS;
use super::{Candidates, ReadRequest};

/// How long a node may take before it is demoted and another is asked too. Each further hedge waits twice as long.
const HEDGE_DELAY: Duration = Duration::from_millis(50);
/// The same for large replies, and for long polls: an idle log still has a block every 200 ms.
const BULK_HEDGE_DELAY: Duration = Duration::from_millis(400);
/// Covers a round trip to another site, and the wait of a busy verifier for the certificate.
const PARTITION_HEDGE_DELAY: Duration = Duration::from_millis(100);
const SERVER_HEDGE_DELAY: Duration = Duration::from_millis(500);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(800);
/// After this many hedges, each asks twice as many nodes, because a third of the stake may be silent. Doubling at once
/// would add to an overload.
const SINGLE_HEDGE_COUNT: u32 = 2;
/// Covers the check of the query's certificate and the proof, which a freshness round's delays do not include.
const PROOF_DURATION: Duration = Duration::from_millis(1);

/// A process may repeat one query in this many, and `FREE_REPEATS_PER_SECOND` more.
const QUERIES_PER_REPEAT: u64 = 8;
const FREE_REPEATS_PER_SECOND: u64 = 20;
const REPEAT_BURST_US: u64 = 2_000_000;

pub(crate) struct HedgeSchedule {
    pub next_time: Instant,
    /// A peer that takes this long is demoted.
    pub overdue_delay: Duration,
    delay: Duration,
    hedge_count: u32,
    /// Whether copies of the reply would fill a slow link.
    is_bulk: bool,
}

fn is_bulk(query: &Query) -> bool {
    matches!(query, Query::Blocks { .. } | Query::StateChunk { .. })
}

impl HedgeSchedule {
    /// `expected_delay` is the measured delay of the first node, if the caller chose it by that.
    pub fn for_node(request: &ReadRequest, expected_delay: Option<Duration>) -> Self {
        let query = request.query;
        if matches!(request.candidates, Candidates::Partition(_)) {
            // A node of another partition must first index each block, so only a long delay demotes a member.
            return Self::new(query, PARTITION_HEDGE_DELAY, BULK_HEDGE_DELAY);
        }
        let delay = match (query, expected_delay) {
            (_, Some(delay)) => delay.min(HEDGE_DELAY) * 5 / 4 + PROOF_DURATION,
            (
                Query::Blocks { .. }
                | Query::StateChunk { .. }
                | Query::AccountHistory(_)
                | Query::PastBalance { .. }
                | Query::Attestation(_),
                _,
            ) => BULK_HEDGE_DELAY,
            (Query::Lookup { ids }, _) if ids.len() > MAX_SMALL_LOOKUP_IDS => BULK_HEDGE_DELAY,
            _ => HEDGE_DELAY,
        };
        Self::new(query, delay, HEDGE_DELAY)
    }

    /// A server may be far away, and its copies of a bulk reply may share a slow link.
    pub fn for_server(query: &Query, timeout: Duration) -> Self {
        let delay = if is_bulk(query) { timeout / 3 } else { SERVER_HEDGE_DELAY.min(timeout / 4) };
        Self::new(query, delay, delay)
    }

    fn new(query: &Query, delay: Duration, overdue_delay: Duration) -> Self {
        Self {
            next_time: Instant::now() + delay,
            overdue_delay,
            delay,
            hedge_count: 0,
            is_bulk: is_bulk(query),
        }
    }

    /// Schedules the next hedge, and returns how many nodes this one asks. The previous one asked `previous_count`.
    pub fn start_hedge(&mut self, previous_count: usize, now: Instant) -> usize {
        self.hedge_count += 1;
        self.delay = (self.delay * 2).min(MAX_HEDGE_DELAY.max(self.delay));
        self.next_time = now + self.delay;
        let is_doubled = self.hedge_count > SINGLE_HEDGE_COUNT && !self.is_bulk;
        previous_count.saturating_mul(1 + usize::from(is_doubled))
    }
}

/// Limits the repeats of balance queries and lookups, so that late replies and refusals of overloaded nodes do not multiply their load.
pub(super) struct RepeatBudget {
    start_time: Instant,
    budget: Mutex<Budget>,
}

impl RepeatBudget {
    pub fn new() -> Self {
        let budget = Budget::new(FREE_REPEATS_PER_SECOND * QUERIES_PER_REPEAT, REPEAT_BURST_US);
        Self { start_time: Instant::now(), budget: Mutex::new(budget) }
    }

    pub fn record_query(&self) {
        self.budget.lock().refund(1);
    }

    /// Returns how many of `requested_count` repeats are allowed.
    pub fn take_repeats(&self, requested_count: usize) -> usize {
        let (mut budget, now_us) = (self.budget.lock(), self.start_time.elapsed().as_micros() as u64);
        (0..requested_count).take_while(|_| budget.try_charge(QUERIES_PER_REPEAT, now_us)).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn repeats_are_limited_to_a_share_of_the_queries_and_a_rate() {
        let budget = RepeatBudget::new();
        assert_eq!(budget.take_repeats(1000), 40);
        (0..80).for_each(|_| budget.record_query());
        assert_eq!((budget.take_repeats(4), budget.take_repeats(1000)), (4, 6));
        tokio::time::advance(Duration::from_millis(500)).await;
        assert_eq!(budget.take_repeats(1000), 10);
    }
}
