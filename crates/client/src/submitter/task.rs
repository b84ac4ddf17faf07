//! Runs the engine on Tokio, with connections to the sequencers and lookups through a `Reader`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use attestlog_network::FrameSender;
use attestlog_types::wire::BlockSelector;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::connection::{ConnectionEvent, SequencerConnection};
use super::engine::{Engine, Now};
use super::recovery::{LookupReport, LookupRequest};
use super::signers::SignerCache;
use super::submission::Submission;
use crate::{NodeError, Reader};

/// The most submissions or events handled between two sends.
const INPUT_BATCH_SIZE: usize = 256;
const IDLE_WAKEUP_INTERVAL: Duration = Duration::from_secs(3600);

pub(super) struct EngineTask {
    pub engine: Engine,
    pub reader: Reader,
    pub signers: Arc<SignerCache>,
    pub is_accepting: watch::Sender<bool>,
    /// By sequencer index, while connected.
    pub senders: Vec<Option<FrameSender>>,
}

pub(super) fn read_clocks(reader: &Reader) -> Now {
    let final_timestamp_us =
        reader.get_cluster().get_latest_finality().map_or(0, |it| it.header.timestamp_us);
    Now { instant: Instant::now(), wall_us: reader.get_time_us(), final_timestamp_us }
}

impl EngineTask {
    /// Runs until `submissions` is closed.
    pub async fn run(mut self, mut submissions: mpsc::UnboundedReceiver<Submission>) {
        let (event_sender, mut events) = mpsc::channel(INPUT_BATCH_SIZE);
        let (mut connections, mut lookups) = (JoinSet::new(), JoinSet::new());
        let mut epochs = self.reader.get_cluster().subscribe_to_epochs();
        epochs.mark_changed();
        let (mut new_submissions, mut new_events) = (Vec::new(), Vec::new());
        let mut timer = std::pin::pin!(sleep_until(Instant::now()));
        loop {
            tokio::select! {
                count = submissions.recv_many(&mut new_submissions, INPUT_BATCH_SIZE) => {
                    if count == 0 {
                        return self.senders.iter().flatten().for_each(FrameSender::close);
                    }
                    self.engine.set_time(read_clocks(&self.reader));
                    new_submissions.drain(..).for_each(|submission| self.engine.add_submission(submission));
                }
                _ = events.recv_many(&mut new_events, INPUT_BATCH_SIZE) => {
                    self.engine.set_time(read_clocks(&self.reader));
                    new_events.drain(..).for_each(|(index, event)| self.handle_event(index, event));
                    let is_accepting = self.engine.has_accepting_sequencer();
                    self.is_accepting.send_if_modified(|old| std::mem::replace(old, is_accepting) != is_accepting);
                }
                Some(Ok(report)) = lookups.join_next() => {
                    self.engine.set_time(read_clocks(&self.reader));
                    self.engine.handle_lookup_report(report);
                }
                _ = epochs.changed() => self.connect_sequencers(&mut connections, &event_sender),
                () = &mut timer => {}
            }
            self.engine.set_time(read_clocks(&self.reader));
            let deadline = self.engine.run_due_work(!events.is_empty(), |index, frame| {
                // Credit keeps the queue from filling, so the connection is closing, and its end resends the envelope.
                if let Some(sender) =
                    self.senders[index].as_ref().filter(|sender| sender.send(frame).is_err())
                {
                    sender.close();
                }
            });
            while let Some(request) = self.engine.pop_lookup_request() {
                lookups.spawn(run_lookup(self.reader.clone(), self.signers.clone(), request));
            }
            let deadline = deadline.unwrap_or_else(|| Instant::now() + IDLE_WAKEUP_INTERVAL);
            // A timer that fires too early costs less than resetting it for every receipt.
            if deadline < timer.deadline() || timer.is_elapsed() {
                timer.as_mut().reset(deadline);
            }
        }
    }

    /// Starts a connection task for each sequencer that the latest epoch has added.
    fn connect_sequencers(
        &mut self,
        tasks: &mut JoinSet<()>,
        events: &mpsc::Sender<(usize, ConnectionEvent)>,
    ) {
        self.engine.add_sequencers(&self.reader.get_committee());
        for (index, node) in self.engine.iter_sequencers().enumerate().skip(self.senders.len()) {
            let query_connections = self.reader.get_connections().clone();
            let cluster = query_connections.cluster.clone();
            tasks.spawn(
                SequencerConnection { cluster, query_connections, node, index, events: events.clone() }.run(),
            );
            self.senders.push(None);
        }
    }

    fn handle_event(&mut self, index: usize, event: ConnectionEvent) {
        let result = match event {
            ConnectionEvent::Connected(sender) => return self.senders[index] = Some(sender),
            ConnectionEvent::Message(event) if self.senders[index].is_some() => {
                self.engine.handle_event(index, event)
            }
            // The connection was closed for an invalid receipt.
            ConnectionEvent::Message(_) => return,
            ConnectionEvent::Disconnected(error) => Err(error),
        };
        if let Err(error) = result {
            self.close_connection(index, &error);
        }
    }

    fn close_connection(&mut self, index: usize, error: &NodeError) {
        if let Some(sender) = self.senders[index].take() {
            sender.close();
        }
        self.engine.handle_disconnect(index, error);
    }
}

async fn run_lookup(reader: Reader, signers: Arc<SignerCache>, request: LookupRequest) -> LookupReport {
    // This comes first, because it raises the floor height of the lookup to that of the revocation.
    let mut revoked_signers = BTreeSet::new();
    for signer in request.list_suspected_signers() {
        if signers.is_revoked(signer).await.unwrap_or(false) {
            revoked_signers.insert(signer);
        }
    }
    let results = reader.lookup_ids_within(&request.ids, request.get_limits()).await;
    let results = results.inspect_err(|error| tracing::debug!("lookup failed: {error}")).unwrap_or_default();
    if request.needs_head()
        && let Err(error) = reader.read_finality(BlockSelector::Latest).await
    {
        tracing::debug!("reading the latest header failed: {error}");
    }
    LookupReport { request, results, revoked_signers }
}
