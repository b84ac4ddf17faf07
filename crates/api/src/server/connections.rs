//! Decides which connections keep their sockets when there are too many.
//!
//! A connection is anonymous until it presents a valid token. Anonymous connections may use every free socket, but
//! yield it to a newcomer, and idle authenticated ones yield their slot. So only requests in progress exhaust a server.
//! Then the token with the most connections yields to the others. A connection that owes the reply to an admitted request
//! keeps its socket for that.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use crate::Problem;
use crate::access::ReadGrant;
use crate::scheduling::Party;

/// The most sockets that authenticated connections leave for probes, newcomers and 503 replies.
const MAX_SPARE_SOCKETS: usize = 256;
/// A younger anonymous connection may not have been read yet. Newcomers wait in the listen backlog meanwhile.
const MIN_ANONYMOUS_AGE: Duration = Duration::from_millis(250);
/// A connection that has been idle for less is likely to have its next request in transit.
const MIN_IDLE_US: u64 = 1_000_000;
/// How long a connection that has yielded its slot may take to deliver a reply that it owes.
const MAX_DELIVERY_US: u64 = 10_000_000;
const EVICTION_RETRY_DELAY: Duration = Duration::from_millis(10);
const BUSY: u64 = u64::MAX;

pub(super) struct ConnectionTable {
    sockets: Arc<Semaphore>,
    pub max_authenticated: usize,
    /// Half of the spare sockets, so that probes and newcomers always find one.
    max_replying: usize,
    start_time: Instant,
    admission_deadline: OnceLock<Instant>,
    entries: Mutex<Entries>,
}

/// The maps are keyed by the order of acceptance.
#[derive(Default)]
struct Entries {
    next_id: u64,
    anonymous: BTreeMap<u64, Arc<Signals>>,
    /// With the party of the first token that each has presented.
    authenticated: HashMap<u64, (Party, Arc<Signals>)>,
    /// Those that have yielded their slots, and close after the reply to an admitted request.
    replying: HashMap<u64, Arc<Signals>>,
}

/// Whether a connection's latest request may have had an effect.
#[derive(Clone, Copy, PartialEq)]
enum Admission {
    Open,
    Admitted,
    /// The connection may be aborted, so no further request may have an effect.
    Closed,
}

pub(super) struct Signals {
    /// Close after the request in progress.
    pub close: CancellationToken,
    /// Close at once.
    pub abort: CancellationToken,
    accept_time: Instant,
    /// Microseconds from the table's start to the last reply, or `BUSY`.
    idle_since_us: AtomicU64,
    admission: Mutex<Admission>,
}

/// A socket's entry in the table. Each of its requests carries a reference as an extension.
pub(crate) struct Connection {
    table: Arc<ConnectionTable>,
    id: u64,
    pub(super) signals: Arc<Signals>,
    is_authenticated: AtomicBool,
    /// Set by the request in progress, if it is a read.
    read_grant: Mutex<Option<ReadGrant>>,
}

impl ConnectionTable {
    pub fn new(max_connections: usize, max_sockets: usize) -> Arc<Self> {
        let socket_count = max_sockets.min(max_connections + MAX_SPARE_SOCKETS);
        let max_authenticated = max_connections.min(socket_count - MAX_SPARE_SOCKETS.min(socket_count / 4));
        Arc::new(Self {
            sockets: Arc::new(Semaphore::new(socket_count)),
            max_authenticated,
            max_replying: (socket_count - max_authenticated) / 2,
            start_time: Instant::now(),
            admission_deadline: OnceLock::new(),
            entries: Mutex::default(),
        })
    }

    /// Makes [`Connection::admit_request`] fail after `delay`.
    pub fn end_admissions(&self, delay: Duration) {
        self.admission_deadline.get_or_init(|| Instant::now() + delay);
    }

    /// Waits for a free socket, and aborts the oldest anonymous connection to get one.
    pub async fn reserve_socket(&self) -> OwnedSemaphorePermit {
        loop {
            if self.sockets.available_permits() == 0
                && let Some(oldest) = lock_mutex(&self.entries).anonymous.first_entry()
                && oldest.get().accept_time.elapsed() >= MIN_ANONYMOUS_AGE
            {
                oldest.remove().abort.cancel();
            }
            if let Ok(Ok(permit)) = timeout(EVICTION_RETRY_DELAY, self.sockets.clone().acquire_owned()).await
            {
                return permit;
            }
        }
    }

    pub fn add_connection(self: &Arc<Self>, close: CancellationToken) -> Arc<Connection> {
        let (abort, accept_time) = (CancellationToken::new(), Instant::now());
        let (idle_since_us, admission) = (BUSY.into(), Admission::Open.into());
        let signals = Arc::new(Signals { close, abort, accept_time, idle_since_us, admission });
        let mut entries = lock_mutex(&self.entries);
        entries.next_id += 1;
        let id = entries.next_id;
        entries.anonymous.insert(id, signals.clone());
        Arc::new(Connection {
            table: self.clone(),
            id,
            signals,
            is_authenticated: false.into(),
            read_grant: Mutex::default(),
        })
    }

    fn get_elapsed_us(&self) -> u64 {
        self.start_time.elapsed().as_micros() as u64
    }
}

impl Signals {
    fn is_delivery_overdue(&self, now_us: u64) -> bool {
        now_us.saturating_sub(self.idle_since_us.load(Relaxed)) >= MAX_DELIVERY_US
    }
}

impl Entries {
    /// Returns the idlest connection of the parties that `is_selected`, and since when it is idle.
    fn find_idlest(&self, is_selected: impl Fn(Party) -> bool) -> Option<(u64, u64)> {
        let selected = self.authenticated.iter().filter(|(_, (party, _))| is_selected(*party));
        selected.map(|(id, (_, signals))| (signals.idle_since_us.load(Relaxed), *id)).min()
    }

    /// Returns the party with the most connections, if it keeps at least as many as `newcomer` after yielding one.
    fn find_larger_party(&self, newcomer: Party) -> Option<Party> {
        let mut counts = BTreeMap::from([(newcomer, 0)]);
        self.authenticated.values().for_each(|(party, _)| *counts.entry(*party).or_default() += 1);
        let (party, count) = counts.iter().max_by_key(|(_, count)| **count)?;
        (*count > counts[&newcomer] + 1).then_some(*party)
    }

    /// Frees the slot of the connection that has been idle for longest, or else one of a larger party than `newcomer`.
    fn free_slot(&mut self, newcomer: Party, now_us: u64, max_replying: usize) -> Option<()> {
        self.anonymous.extend(self.replying.extract_if(|_, signals| signals.is_delivery_overdue(now_us)));
        let idle = self
            .find_idlest(|_| true)
            .filter(|(since_us, _)| now_us.saturating_sub(*since_us) >= MIN_IDLE_US);
        let (_, id) = idle.or_else(|| {
            let larger_party = self.find_larger_party(newcomer)?;
            self.find_idlest(|party| party == larger_party)
        })?;
        let signals = self.authenticated[&id].1.clone();
        let mut admission = lock_mutex(&signals.admission);
        if *admission != Admission::Admitted || signals.is_delivery_overdue(now_us) {
            // It can then be aborted, in case half a request or an unread reply keeps it open.
            self.anonymous.insert(id, signals.clone());
        } else if self.replying.len() < max_replying {
            self.replying.insert(id, signals.clone());
        } else {
            return None;
        }
        *admission = Admission::Closed;
        self.authenticated.remove(&id);
        signals.close.cancel();
        Some(())
    }
}

impl Connection {
    /// Gives a connection that has presented a valid token one of the `max_connections` slots.
    pub fn admit_authenticated(&self, party: Party) -> Result<(), Problem> {
        if self.is_authenticated.load(Relaxed) {
            return Ok(());
        }
        let (limit, mut entries) = (self.table.max_authenticated, lock_mutex(&self.table.entries));
        let has_slot = !self.signals.abort.is_cancelled()
            && (entries.authenticated.len() < limit
                || entries.free_slot(party, self.table.get_elapsed_us(), self.table.max_replying).is_some());
        if !has_slot {
            return Err(self.create_limit_problem());
        }
        entries.anonymous.remove(&self.id);
        entries.authenticated.insert(self.id, (party, self.signals.clone()));
        self.is_authenticated.store(true, Relaxed);
        Ok(())
    }

    /// Call it before the request in progress has an effect. Its reply is then lost to no other connection or shutdown.
    pub fn admit_request(&self) -> Result<(), Problem> {
        if self.table.admission_deadline.get().is_some_and(|deadline| Instant::now() >= *deadline) {
            return Err(Problem::unavailable("the server is stopping"));
        }
        let mut admission = lock_mutex(&self.signals.admission);
        if *admission == Admission::Closed {
            return Err(self.create_limit_problem());
        }
        *admission = Admission::Admitted;
        Ok(())
    }

    fn create_limit_problem(&self) -> Problem {
        Problem::unavailable(format!(
            "the server has reached max_connections = {}",
            self.table.max_authenticated
        ))
    }

    pub fn replace_read_grant(&self, grant: Option<ReadGrant>) -> Option<ReadGrant> {
        std::mem::replace(&mut lock_mutex(&self.read_grant), grant)
    }

    pub(super) fn begin_request(&self) {
        let mut admission = lock_mutex(&self.signals.admission);
        if *admission == Admission::Admitted {
            *admission = Admission::Open;
        }
        self.signals.idle_since_us.store(BUSY, Relaxed);
    }

    pub(super) fn end_request(&self) {
        self.signals.idle_since_us.store(self.table.get_elapsed_us(), Relaxed);
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let mut entries = lock_mutex(&self.table.entries);
        entries.anonymous.remove(&self.id);
        entries.authenticated.remove(&self.id);
        entries.replying.remove(&self.id);
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the connections that `party` gets, each with a request in progress.
    fn fill_slots(table: &Arc<ConnectionTable>, party: Party) -> Vec<Arc<Connection>> {
        let connections = std::iter::repeat_with(|| table.add_connection(CancellationToken::new()));
        Vec::from_iter(connections.take_while(|connection| connection.admit_authenticated(party).is_ok()))
    }

    /// Waits for a socket for 1 s while all are in use, and returns how many of `connections` are aborted by then.
    async fn count_aborted(table: &ConnectionTable, connections: &[Arc<Connection>]) -> usize {
        table.sockets.forget_permits(usize::MAX);
        timeout(Duration::from_secs(1), table.reserve_socket()).await.unwrap_err();
        connections.iter().filter(|connection| connection.signals.abort.is_cancelled()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn yielding_connection_keeps_its_socket_until_the_reply_to_an_admitted_request_is_overdue() {
        let table = ConnectionTable::new(12, 16);
        let first = fill_slots(&table, 1);
        first.iter().for_each(|connection| connection.admit_request().unwrap());
        let second = fill_slots(&table, 2);
        assert_eq!(count_aborted(&table, &first).await, 0);
        assert_eq!(second.len(), 2, "half of the 4 spare sockets");

        first.iter().for_each(|connection| connection.end_request());
        tokio::time::advance(Duration::from_micros(MAX_DELIVERY_US)).await;
        let third = fill_slots(&table, 3);
        assert_eq!((third.len(), count_aborted(&table, &first).await), (10, 12));
    }

    #[tokio::test(start_paused = true)]
    async fn connection_that_may_be_aborted_admits_no_request() {
        let table = ConnectionTable::new(2, usize::MAX);
        let (first, _second) = (fill_slots(&table, 1), fill_slots(&table, 2));
        assert_eq!(
            [&first[0], &first[1]].map(|connection| connection.admit_request().is_ok()),
            [false, true]
        );

        let anonymous = [table.add_connection(CancellationToken::new())];
        drop(first);
        assert_eq!(count_aborted(&table, &anonymous).await, 1);
        assert!(anonymous[0].admit_authenticated(1).is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn stopping_server_admits_no_request_after_its_deadline() {
        let table = ConnectionTable::new(1, usize::MAX);
        let connections = fill_slots(&table, 1);
        table.end_admissions(Duration::from_secs(4));
        assert!(connections[0].admit_request().is_ok());
        tokio::time::advance(Duration::from_secs(4)).await;
        assert!(connections[0].admit_request().is_err());
    }

    #[test]
    fn token_with_every_slot_busy_yields_down_to_an_equal_share() {
        let table = ConnectionTable::new(4, usize::MAX);
        let (first, second) = (fill_slots(&table, 1), fill_slots(&table, 2));
        let closed_count = first.iter().filter(|connection| connection.signals.close.is_cancelled()).count();
        assert_eq!((first.len(), second.len(), closed_count), (4, 2, 2));
        assert!(fill_slots(&table, 1).is_empty());
    }
}
