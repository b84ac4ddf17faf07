//! Finds a height that covers every receipt that existed when a read arrived. See `docs/fresh-reads.md`.
//!
//! A round asks the verifiers for its commit height. A final block has `Commit` votes from a quorum, so any
//! quorum of later replies includes an honest one with at least that block's height. The round is confirmed
//! once a quorum has reported heights that the caller knows to be final. A false high reply is left out of that
//! quorum, and a false low one cannot hide the honest one.
//!
//! A round counts only while its committee is the latest known: a quorum of an epoch that has ended reports at least its
//! boundary, and whoever knows that to be final knows the next epoch.

mod prover;
mod query_order;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use attestlog_types::wire::QueryError;
use attestlog_types::{Committee, NodeIndex};
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::reply_delays::ReplyDelays;
use crate::verifier::is_same_committee;
use crate::{FreshnessError, NodeError};
pub use prover::{FreshnessProver, StatementTransport};
use query_order::{QueryOrder, RoundPlan, take_replacements};

/// Limits one caller to at most 10,000 requests a second in a cluster of any size. See `journal/fresh-reads.md`.
const ROUND_SPACING_PER_VERIFIER: Duration = Duration::from_micros(96);
/// The rest of the spacing. For 31 verifiers it saves a quarter of the packets. See `journal/one-round-reads.md`.
const BASE_ROUND_SPACING: Duration = Duration::from_millis(1);
/// A round that is not confirmed this long after its quorum was expected asks the remaining verifiers too. Under load, a
/// later round that avoids the stalled verifiers confirms it first.
const HEDGE_DELAY: Duration = Duration::from_millis(20);
/// A waiting read joins another round this often, because replies get lost and locks get abandoned.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_ROUND_DURATION: Duration = Duration::from_secs(5);

/// How a client or a node reaches the verifiers and learns of finality.
pub trait RoundTransport: Send + Sync + 'static {
    /// Returns the committee of the next epoch by the time that `wait_for_final_height` reports a boundary.
    fn get_committee(&self) -> Arc<Committee>;

    /// Returns the commit height in an authenticated reply to a request that this call sends.
    fn query_commit_height(&self, verifier: NodeIndex)
    -> impl Future<Output = Result<u64, NodeError>> + Send;

    /// Returns once `height` is known to be final. Cancel safe.
    fn wait_for_final_height(&self, height: u64) -> impl Future<Output = ()> + Send;

    /// Called at the start of each round, so that fetching the next certificate overlaps the round.
    fn prefetch_finality(&self) {}
}

/// Runs one round for all the reads that arrived before it started. Rounds overlap.
pub struct FreshnessRounds<T> {
    transport: T,
    schedule: Mutex<Schedule>,
    query_order: Arc<QueryOrder>,
    /// The number of the latest confirmed round, and its height. It also serves the reads of earlier rounds.
    confirmed: watch::Sender<(u64, u64)>,
}

#[derive(Default)]
struct Schedule {
    /// The round that reads join. It has not started.
    open_round: Option<Arc<Round>>,
    round_count: u64,
    last_start_time: Option<Instant>,
}

pub(crate) struct Round {
    pub number: u64,
    committee: Arc<Committee>,
    replies: Mutex<Replies>,
}

#[derive(Default)]
struct Replies {
    /// Each commit height with the stake of its verifier, in ascending order.
    heights: Vec<(u64, u64)>,
    /// The stake that refused the token or the connection, and the last such error.
    rejection: Option<(u64, NodeIndex, NodeError)>,
}

/// Returns the lowest value that is at least that of each member of some quorum. `reports` holds a value and a
/// stake for each verifier, in ascending order.
pub fn find_quorum_bound<T: Copy>(committee: &Committee, reports: &[(T, u64)]) -> Option<T> {
    let mut total_stake = 0;
    let completes_quorum = |(_, stake): &&(T, u64)| {
        total_stake += stake;
        committee.is_quorum(total_stake)
    };
    reports.iter().find(completes_quorum).map(|(value, _)| *value)
}

impl Replies {
    fn add_reply(&mut self, verifier: NodeIndex, stake: u64, reply: Result<u64, NodeError>) {
        match reply {
            Ok(height) => {
                let index = self.heights.partition_point(|(other_height, _)| *other_height <= height);
                self.heights.insert(index, (height, stake));
            }
            Err(error) if error.is_rejection() => {
                let rejected_stake = self.rejection.as_ref().map_or(0, |(stake, ..)| *stake);
                self.rejection = Some((rejected_stake + stake, verifier, error));
            }
            Err(_) => {}
        }
    }

    fn build_error(&self, committee: &Committee) -> FreshnessError {
        match (find_quorum_bound(committee, &self.heights), &self.rejection) {
            (Some(height), _) => FreshnessError::NotFinal { height },
            (None, Some((stake, node, error))) if committee.is_blocking(*stake) => {
                FreshnessError::Rejected { node: *node, error: error.clone() }
            }
            (None, _) => FreshnessError::NoQuorum {
                replied_stake: self.heights.iter().map(|(_, stake)| stake).sum(),
                total_stake: committee.get_total_stake(),
            },
        }
    }
}

fn create_query_order() -> Arc<QueryOrder> {
    Arc::new(QueryOrder::new(rand::random::<u16>().into()))
}

fn get_round_spacing(committee: &Committee) -> Duration {
    BASE_ROUND_SPACING + ROUND_SPACING_PER_VERIFIER * committee.get_verifiers().len() as u32
}

impl<T: RoundTransport> FreshnessRounds<T> {
    pub fn new(transport: T) -> Arc<Self> {
        Self::with_query_order(transport, create_query_order())
    }

    fn with_query_order(transport: T, query_order: Arc<QueryOrder>) -> Arc<Self> {
        Arc::new(Self {
            query_order,
            transport,
            schedule: Mutex::default(),
            confirmed: watch::Sender::new((0, 0)),
        })
    }

    /// Rounds keep these estimates current for every verifier and observer.
    pub(crate) fn get_reply_delays(&self) -> &ReplyDelays {
        &self.query_order.delays
    }

    /// Returns a final height that is at least that of every block that was final before this call.
    pub async fn confirm_height(self: &Arc<Self>, timeout: Duration) -> Result<u64, FreshnessError> {
        self.wait_for_round(&self.join_round(), timeout).await
    }

    /// Returns the next round to start. Timers have a resolution of 1 ms, so under load it is a read that
    /// starts a round on time.
    pub(crate) fn join_round(self: &Arc<Self>) -> Arc<Round> {
        let mut schedule = self.schedule.lock();
        let is_first = schedule.open_round.is_none();
        schedule.round_count += u64::from(is_first);
        let number = schedule.round_count;
        let create_round = || {
            Arc::new(Round { number, committee: self.transport.get_committee(), replies: Mutex::default() })
        };
        let round = schedule.open_round.get_or_insert_with(create_round).clone();
        if let Some(due_time) = self.start_round_if_due(&mut schedule).filter(|_| is_first) {
            let rounds = self.clone();
            tokio::spawn(async move {
                sleep_until(due_time).await;
                // If the open round is not due, it is a later one, which has its own timer.
                rounds.start_round_if_due(&mut rounds.schedule.lock());
            });
        }
        round
    }

    pub(crate) async fn wait_for_round(
        self: &Arc<Self>,
        round: &Round,
        timeout: Duration,
    ) -> Result<u64, FreshnessError> {
        let deadline = Instant::now() + timeout;
        let mut confirmed = self.confirmed.subscribe();
        let mut later_round: Option<Arc<Round>> = None;
        loop {
            let confirmation = confirmed.wait_for(|(number, _)| *number >= round.number);
            if let Ok(Ok(value)) =
                timeout_at(deadline.min(Instant::now() + RETRY_INTERVAL), confirmation).await
            {
                return Ok(value.1);
            }
            let Round { committee, replies, .. } = later_round.as_deref().unwrap_or(round);
            let is_current = is_same_committee(committee, &self.transport.get_committee());
            let error = replies.lock().build_error(committee);
            if Instant::now() >= deadline || (is_current && matches!(error, FreshnessError::Rejected { .. }))
            {
                return Err(error);
            }
            let joined_round = self.join_round();
            if !is_current {
                later_round = Some(joined_round);
            }
        }
    }

    /// Returns the time at which the open round is due, if that is in the future.
    fn start_round_if_due(self: &Arc<Self>, schedule: &mut Schedule) -> Option<Instant> {
        let now = Instant::now();
        let spacing = get_round_spacing(&schedule.open_round.as_ref()?.committee);
        let due_time = schedule.last_start_time.map(|time| time + spacing).filter(|time| now < *time);
        if let Some(round) = schedule.open_round.take_if(|_| due_time.is_none()) {
            schedule.last_start_time = Some(now);
            tokio::spawn(timeout(MAX_ROUND_DURATION, self.clone().run_round(round)));
        }
        due_time
    }

    /// Returns `None` for an observer, which is asked only to measure its delay.
    async fn query_node(&self, committee: &Committee, node: NodeIndex) -> Result<Option<u64>, NodeError> {
        let request = async {
            match (self.transport.query_commit_height(node).await, committee.is_verifier(node)) {
                (Ok(_) | Err(NodeError::Query(QueryError::NotReady)), false) => Ok(None),
                (reply, _) => reply.map(Some),
            }
        };
        self.get_reply_delays().measure_request(node, request).await
    }

    async fn run_round(self: Arc<Self>, round: Arc<Round>) {
        let (rounds, committee, transport) = (&*self, &*round.committee, &self.transport);
        transport.prefetch_finality();
        let query_node = |node| async move { (node, rounds.query_node(committee, node).await) };
        let start_time = Instant::now();
        let RoundPlan { first_nodes, other_verifiers, quorum_delay } =
            self.query_order.plan_round(committee, start_time);
        let mut hedge_time = Some(start_time + quorum_delay.min(RETRY_INTERVAL) + HEDGE_DELAY);
        let mut queries: FuturesUnordered<_> = first_nodes.into_iter().map(query_node).collect();
        let (mut others, mut reports) = (other_verifiers.into_iter(), Vec::new());
        let mut confirmed = self.confirmed.subscribe();
        let (mut quorum_height, mut overdue_height) = (None, None);
        while quorum_height.is_some() || !queries.is_empty() {
            let height = quorum_height.unwrap_or_default();
            tokio::select! {
                biased;
                Some((verifier, reply)) = queries.next() => {
                    let Some(reply) = reply.transpose() else { continue };
                    match reply {
                        Ok(height) => reports.push((verifier, height)),
                        Err(_) => queries.extend(take_replacements(committee, verifier, &mut others).map(query_node)),
                    }
                    let mut replies = round.replies.lock();
                    replies.add_reply(verifier, committee.get_stake(verifier), reply);
                    // The previous committee signed the boundary, so a quorum of this one may report less.
                    quorum_height = find_quorum_bound(committee, &replies.heights)
                        .map(|height| height.max(committee.get_base_header().height));
                }
                () = transport.wait_for_final_height(height), if quorum_height.is_some() => {
                    // The round has waited for a height that other verifiers made unnecessary, and that may be false.
                    if let Some(overdue_height) = overdue_height.filter(|overdue| *overdue > height) {
                        let higher_reports = reports.iter().filter(|it| it.1 >= overdue_height);
                        self.query_order.demote_verifiers(higher_reports.map(|it| it.0), Instant::now());
                    }
                    self.confirm_round(&round, height);
                    break;
                }
                _ = confirmed.wait_for(|(number, _)| *number > round.number) => break,
                () = sleep_until(hedge_time.unwrap_or(start_time)), if hedge_time.is_some() => {
                    (hedge_time, overdue_height) = (None, quorum_height);
                    queries.extend(others.by_ref().map(query_node));
                }
            }
        }
        // The late replies show which nodes are slow.
        queries.count().await;
    }

    fn confirm_round(self: &Arc<Self>, round: &Round, height: u64) {
        if !is_same_committee(&self.transport.get_committee(), &round.committee) {
            // A later round also serves the reads of this one.
            return drop(self.join_round());
        }
        self.confirmed.send_if_modified(|latest| {
            *latest = (round.number, height).max(*latest);
            latest.0 == round.number
        });
    }
}
