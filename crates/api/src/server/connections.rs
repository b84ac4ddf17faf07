//! Decides which connections keep their sockets when there are too many.
//!
//! A connection is anonymous until it presents a valid token. Anonymous connections may use every free socket, but
//! yield it to a newcomer, and idle authenticated ones yield their slot. So only requests in progress exhaust a server.
//! Then the token with the most connections yields to the others.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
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
const EVICTION_RETRY_DELAY: Duration = Duration::from_millis(10);
const BUSY: u64 = u64::MAX;

pub(super) struct ConnectionTable {
    sockets: Arc<Semaphore>,
    pub max_authenticated: usize,
    start_time: Instant,
    entries: Mutex<Entries>,
}

/// Both maps are keyed by the order of acceptance.
#[derive(Default)]
struct Entries {
    next_id: u64,
    anonymous: BTreeMap<u64, Arc<Signals>>,
    /// With the party of the first token that each has presented.
    authenticated: HashMap<u64, (Party, Arc<Signals>)>,
}

pub(super) struct Signals {
    /// Close after the request in progress.
    pub close: CancellationToken,
    /// Close at once.
    pub abort: CancellationToken,
    accept_time: Instant,
    /// Microseconds from the table's start to the last reply, or `BUSY`.
    idle_since_us: AtomicU64,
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
        Arc::new(Self {
            sockets: Arc::new(Semaphore::new(socket_count)),
            max_authenticated: max_connections.min(socket_count - MAX_SPARE_SOCKETS.min(socket_count / 4)),
            start_time: Instant::now(),
            entries: Mutex::default(),
        })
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
        let signals = Arc::new(Signals { close, abort, accept_time, idle_since_us: BUSY.into() });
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
    fn free_slot(&mut self, newcomer: Party, now_us: u64) -> Option<()> {
        let idle = self
            .find_idlest(|_| true)
            .filter(|(since_us, _)| now_us.saturating_sub(*since_us) >= MIN_IDLE_US);
        let (_, id) = idle.or_else(|| {
            let larger_party = self.find_larger_party(newcomer)?;
            self.find_idlest(|party| party == larger_party)
        })?;
        let (_, signals) = self.authenticated.remove(&id)?;
        signals.close.cancel();
        // It can then be aborted, in case half a request or an unread reply keeps it open.
        self.anonymous.insert(id, signals);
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
        if entries.authenticated.len() >= limit {
            entries.free_slot(party, self.table.get_elapsed_us()).ok_or_else(|| {
                Problem::unavailable(format!("the server has reached max_connections = {limit}"))
            })?;
        }
        entries.anonymous.remove(&self.id);
        entries.authenticated.insert(self.id, (party, self.signals.clone()));
        self.is_authenticated.store(true, Relaxed);
        Ok(())
    }

    pub fn replace_read_grant(&self, grant: Option<ReadGrant>) -> Option<ReadGrant> {
        std::mem::replace(&mut lock_mutex(&self.read_grant), grant)
    }

    pub(super) fn set_busy(&self, is_busy: bool) {
        self.signals.idle_since_us.store(if is_busy { BUSY } else { self.table.get_elapsed_us() }, Relaxed);
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let mut entries = lock_mutex(&self.table.entries);
        entries.anonymous.remove(&self.id);
        entries.authenticated.remove(&self.id);
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn token_with_every_slot_busy_yields_down_to_an_equal_share() {
        let table = ConnectionTable::new(4, usize::MAX);
        let fill_slots = |party| {
            let connections = std::iter::repeat_with(|| table.add_connection(CancellationToken::new()));
            Vec::from_iter(connections.take_while(|connection| connection.admit_authenticated(party).is_ok()))
        };
        let (first, second) = (fill_slots(1), fill_slots(2));
        let closed_count = first.iter().filter(|connection| connection.signals.close.is_cancelled()).count();
        assert_eq!((first.len(), second.len(), closed_count), (4, 2, 2));
        assert!(fill_slots(1).is_empty());
    }
}
