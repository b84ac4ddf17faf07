//! Verified reads, over any transport.

mod accounts;
mod attestations;
mod batching;
mod block_stream;
mod chain;
mod entries;
mod epochs;
mod facts;
mod failover;
mod fresh;
mod hedging;
mod history;
mod keys;
mod lookup;
mod nodes;
mod relay;
mod renewal;
mod retention;
mod state;
mod statements;
mod time;
mod transport;

use std::collections::HashMap;
// Not `parking_lot`, whose process-wide table a child of `fork` could inherit while it is locked.
use std::sync::{Arc, Mutex};
use std::time::Duration;

use attestlog_types::epoch::{Checkpoint, EpochChain};
use attestlog_types::wire::{MAX_WAIT_MS, Query, QueryReply};
use attestlog_types::{
    Committee, Currency, CurrencySource, Genesis, Header, NodeIndex, TransferId, VerifyError,
};
use tokio::sync::Semaphore;
use tokio::time::Instant;

pub use accounts::AccountRead;
use batching::ReadQueue;
pub(crate) use block_stream::StreamPosition;
pub use block_stream::{BlockBatch, BlockCursor, BlockStream};
pub use facts::HoldRead;
pub(crate) use failover::Verdict;
pub(crate) use hedging::HedgeSchedule;
pub use history::{HistoryOrder, HistoryPage, HistoryQuery, PastBalance};
pub use keys::KeyRead;
pub(crate) use nodes::Connections;
pub use nodes::NodeTransport;
pub use relay::AccountsProof;
pub use state::VerifiedManifest;
pub(crate) use transport::{Candidates, ReadPlan, ReadRequest, Transport};

use crate::clock::ClusterClock;
use crate::verifier::{ProofVerifier, check_match, check_min_height, make_mismatch_error};
use crate::{LogChange, ReadError};

/// Long enough for a node to report that `min_height` was not reached.
const DEFAULT_TIMEOUT: Duration = Duration::from_millis(MAX_WAIT_MS as u64 + 500);

/// Currencies never change, so no entry becomes stale.
type CurrencyCache = Mutex<HashMap<CurrencySource, Option<Currency>>>;

/// Reads from a cluster. Each answer is checked against a finality certificate or, where no proof
/// exists, confirmed by verifiers with a third of the stake.
///
/// Reads are fresh: each reflects every receipt that any client had when it was called, or fails with
/// [`ReadError::NotFresh`]. [`with_min_height`](Self::with_min_height) opts out.
///
/// Clones, and the submitters started from them, share connections, verified certificates and the
/// floor height: the highest height verified so far, below which no read is answered.
pub struct Reader<T = NodeTransport> {
    shared: Arc<Shared<T>>,
    pinned_node: Option<NodeIndex>,
    /// `None` for fresh reads.
    min_height: Option<u64>,
    timeout: Duration,
    /// Whether the first read fails without a round. Only the caller's `min_height` clears it.
    needs_first_round: bool,
    stops_at_log_change: bool,
    /// Whether a payment waits for its lookups, which therefore ask every node as often as they need.
    is_for_submitter: bool,
    /// Shared only by readers whose other fields are equal, since any of them may send a batch.
    queues: Arc<Queues>,
}

struct Shared<T> {
    verifier: Arc<ProofVerifier>,
    transport: T,
    clock: ClusterClock,
    currencies: Arc<CurrencyCache>,
    denial_slots: Semaphore,
    /// When every peer was last asked for its height because an answer looked stale.
    last_refresh: tokio::sync::Mutex<Option<Instant>>,
}

#[derive(Default)]
struct Queues {
    accounts: ReadQueue<u64, AccountRead>,
    /// By `IdAge`.
    lookups: [ReadQueue<TransferId, lookup::Finding>; 2],
    entries: Mutex<Vec<entries::EntryRead>>,
}

impl<T> Clone for Reader<T> {
    fn clone(&self) -> Self {
        Self { shared: self.shared.clone(), queues: self.queues.clone(), ..*self }
    }
}

impl<T: Transport> Reader<T> {
    pub(crate) fn from_transport(
        verifier: Arc<ProofVerifier>,
        transport: T,
        currencies: Arc<CurrencyCache>,
    ) -> Self {
        let shared = Shared {
            verifier,
            transport,
            clock: ClusterClock::new(),
            currencies,
            denial_slots: Semaphore::new(accounts::MAX_CONCURRENT_DENIALS),
            last_refresh: Default::default(),
        };
        Self {
            shared: Arc::new(shared),
            pinned_node: None,
            min_height: None,
            timeout: DEFAULT_TIMEOUT,
            needs_first_round: true,
            stops_at_log_change: true,
            is_for_submitter: false,
            queues: Arc::default(),
        }
    }

    /// Returns a reader whose reads wait for `min_height`, which need not be final yet, instead of running a
    /// freshness round. With 0 it reads whatever the reachable nodes hold, at or above the floor height.
    pub fn with_min_height(&self, min_height: u64) -> Self {
        Self { min_height: Some(min_height), needs_first_round: false, ..self.with_timeout(self.timeout) }
    }

    /// Returns a reader that reads past blocks even if its first freshness round fails. Its fresh reads stay fresh.
    pub fn with_optional_first_round(&self) -> Self {
        Self { needs_first_round: false, ..self.with_timeout(self.timeout) }
    }

    /// Returns a reader that gives up on each read after `timeout`. The default is 5.5 s.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, shared: self.shared.clone(), queues: Arc::default(), ..*self }
    }

    /// Returns a reader with the same `min_height`, if any, that runs no freshness round but the first.
    pub(crate) fn without_rounds(&self) -> Self {
        Self { min_height: Some(self.min_height.unwrap_or(0)), ..self.with_timeout(self.timeout) }
    }

    /// Returns a reader that goes on in the new log, for a caller that does not depend on the verified head.
    pub(crate) fn without_log_check(&self) -> Self {
        Self { stops_at_log_change: false, ..self.with_timeout(self.timeout) }
    }

    pub fn is_pinned(&self) -> bool {
        self.pinned_node.is_some()
    }

    pub fn get_genesis(&self) -> &Arc<Genesis> {
        self.shared.verifier.get_genesis()
    }

    /// Returns the epochs and recoveries that this reader has verified so far. Every fresh read brings them up to date.
    pub fn get_epochs(&self) -> EpochChain {
        self.shared.verifier.get_epochs()
    }

    /// Returns the members of the latest known epoch.
    pub fn get_committee(&self) -> Arc<Committee> {
        self.shared.verifier.get_committee()
    }

    /// Makes this reader, its clones and their submitters believe nothing until the epoch proofs lead to
    /// `checkpoint`. Fails if the known ones contradict it.
    pub fn require_checkpoint(&self, checkpoint: Checkpoint) -> Result<(), VerifyError> {
        self.shared.verifier.require_checkpoint(checkpoint)
    }

    pub fn get_floor_height(&self) -> u64 {
        self.shared.verifier.get_floor_height()
    }

    /// Returns the header at the floor height, if this process has verified it.
    pub fn get_floor_header(&self) -> Option<Header> {
        let floor_height = self.get_floor_height();
        self.shared.verifier.get_head().map(|head| head.header).filter(|header| header.height >= floor_height)
    }

    /// Restores a floor height saved earlier. `height` must be final, or every read waits for it.
    pub fn raise_floor_height(&self, height: u64) {
        self.shared.verifier.raise_floor_height(height);
    }

    /// Returns the cluster's time in microseconds since the Unix epoch, or the wall clock until a quorum has
    /// answered [`synchronize_clock`](Reader::synchronize_clock).
    pub fn get_time_us(&self) -> u64 {
        self.shared.clock.get_time_us()
    }

    /// Returns the first reply of any node, **unverified**.
    pub async fn query_any_node(&self, query: Query) -> Result<QueryReply, ReadError> {
        self.query_nodes(self.get_min_height(), query, None, |_, reply| Ok(Verdict::Accept(reply))).await
    }

    /// Fails once the log has lost a block that this process has verified. From then on every read and
    /// submission fails.
    pub fn check_log_unchanged(&self) -> Result<(), LogChange> {
        if self.stops_at_log_change { self.shared.verifier.check_log_unchanged() } else { Ok(()) }
    }

    fn check_head_survived(&self) -> Result<(), LogChange> {
        if self.stops_at_log_change { self.shared.verifier.check_head_survived() } else { Ok(()) }
    }

    pub(crate) fn is_fresh(&self) -> bool {
        self.min_height.is_none()
    }

    pub(crate) fn get_verifier(&self) -> &Arc<ProofVerifier> {
        &self.shared.verifier
    }

    pub(crate) fn get_transport(&self) -> &T {
        &self.shared.transport
    }

    pub(crate) fn get_timeout(&self) -> Duration {
        self.timeout
    }

    pub(crate) fn get_clock(&self) -> &ClusterClock {
        &self.shared.clock
    }

    fn get_min_height(&self) -> u64 {
        self.min_height.unwrap_or(0).max(self.get_floor_height())
    }
}
