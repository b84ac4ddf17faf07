//! What the threads of a node share besides the replica.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use attestlog_archive::ArchiveSet;
use attestlog_config::ClusterDirectory;
use attestlog_consensus::{Input, Time};
use attestlog_driver::CatchUpEvent;
use attestlog_replica::Replica;
use attestlog_types::epoch::EpochProof;
use attestlog_types::{Membership, NodeIndex};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, mpsc, watch};

use crate::catch_up::QueuedCatchUpEvent;
use crate::catch_up_server::CatchUpServer;
use crate::clock::SharedClock;
use crate::fresh_reads::CommitHeightExchange;
use crate::liveness::VerifierLiveness;
use crate::metrics::Metrics;
use crate::peer_inbox::PeerInbox;
use crate::reports::ReportLog;
use crate::status::{PeerSurvey, StatusBoard};
use crate::trace::Tracer;

#[expect(clippy::large_enum_variant, reason = "boxing would add an allocation to every execution and sync")]
pub enum Event {
    Input(Input),
    /// `Shared::peer_inbox` holds an input from this peer.
    PeerInput(NodeIndex),
    /// The streams have grown enough to affect when a block is cut.
    StreamsGrew,
    /// They are not verified.
    EpochProofs(Vec<Arc<EpochProof>>),
    Shutdown,
    /// The node cannot continue safely.
    Failure(anyhow::Error),
}

pub struct Shared {
    pub replica: Arc<Replica>,
    pub directory: ClusterDirectory,
    pub data_directory: PathBuf,
    pub archives: Arc<ArchiveSet>,
    pub metrics: Metrics,
    pub tracer: Arc<Tracer>,
    pub liveness: VerifierLiveness,
    pub vote_delays: Mutex<crate::vote_delays::VoteDelays>,
    pub reports: ReportLog,
    pub status: Mutex<StatusBoard>,
    pub survey: PeerSurvey,
    /// The published height, or `None` while the node must not answer reads.
    pub readable_height: watch::Sender<Option<u64>>,
    /// A copy of the replica's, for the tasks that wait for changes.
    pub membership: watch::Sender<Arc<Membership>>,
    pub commit_heights: CommitHeightExchange,
    pub events: mpsc::UnboundedSender<Event>,
    /// A message's permit bounds the bytes that wait for the core.
    pub peer_inbox: PeerInbox<(Input, Option<OwnedSemaphorePermit>)>,
    pub catch_up_events: std::sync::mpsc::Sender<QueuedCatchUpEvent>,
    pub catch_up_server: CatchUpServer,
    pub clock: SharedClock,
    pub start: Instant,
}

impl Shared {
    pub fn send_event(&self, event: Event) {
        // The driver is gone only while the process exits.
        let _ = self.events.send(event);
    }

    pub fn send_peer_input(&self, peer: NodeIndex, input: Input, permit: Option<OwnedSemaphorePermit>) {
        self.peer_inbox.push_item(peer, (input, permit), || self.send_event(Event::PeerInput(peer)));
    }

    /// Call it once for each `Event::PeerInput`.
    pub fn take_peer_input(&self, peer: NodeIndex) -> Option<Input> {
        self.peer_inbox.pop_item(peer, || self.send_event(Event::PeerInput(peer))).map(|(input, _)| input)
    }

    pub fn send_catch_up_event(&self, event: CatchUpEvent, permit: Option<OwnedSemaphorePermit>) {
        // The thread is gone only after it has reported a failure.
        let _ = self.catch_up_events.send(QueuedCatchUpEvent { event, _permit: permit });
    }

    pub fn get_monotonic_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    pub fn read_clocks(&self) -> Time {
        // The flag is read first, because it is cleared after the time is set.
        let is_unconfirmed = !self.clock.has_cluster_time();
        Time { monotonic_us: self.get_monotonic_us(), wall_us: self.clock.get_time_us(), is_unconfirmed }
    }

    /// Starts a thread whose error stops the node.
    pub fn spawn_thread(
        self: &Arc<Self>,
        name: &str,
        run: impl FnOnce(&Shared) -> anyhow::Result<()> + Send + 'static,
    ) -> std::io::Result<()> {
        let shared = self.clone();
        let report_failure =
            move || run(&shared).unwrap_or_else(|error| shared.send_event(Event::Failure(error)));
        std::thread::Builder::new().name(name.into()).spawn(report_failure).map(drop)
    }
}
