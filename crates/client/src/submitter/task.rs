//! Runs the engine on Tokio, with connections to the sequencers and lookups through a `Reader`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use attestlog_network::FrameSender;
use attestlog_types::wire::BlockSelector;
use rand::seq::SliceRandom;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::connection::{ConnectionEvent, SequencerConnection};
use super::engine::submitters::{SubmitterId, SubmitterState};
use super::engine::{Engine, Now};
use super::pool::EngineHandle;
use super::recovery::{LookupReport, LookupRequest};
use super::signers::SignerCache;
use super::submission::Submission;
use crate::{NodeError, Reader};

/// The most commands or events handled between two sends.
const INPUT_BATCH_SIZE: usize = 256;
const IDLE_WAKEUP_INTERVAL: Duration = Duration::from_secs(3600);

pub(super) enum Command {
    AddSubmitter(SubmitterId, Box<SubmitterState>, Arc<SignerCache>),
    Submit(Submission),
    /// The submitter's `revoked_origins` have changed.
    WithdrawRevoked(SubmitterId),
    RemoveSubmitter(SubmitterId),
}

struct EngineTask {
    engine: Engine,
    reader: Reader,
    /// Each has the reader of its submitter.
    signer_caches: BTreeMap<SubmitterId, Arc<SignerCache>>,
    is_accepting: watch::Sender<bool>,
    activity: watch::Sender<()>,
    /// By sequencer index, while connected.
    senders: Vec<Option<FrameSender>>,
}

/// Spawns an engine without submitters on the current runtime.
pub(super) fn start_engine(reader: &Reader, linger: Duration) -> Arc<EngineHandle> {
    let epochs = reader.get_epochs();
    let mut sequencer_order = Vec::from_iter(0..epochs.get_latest().get_sequencers().len());
    sequencer_order.shuffle(&mut rand::rng());
    let engine = Engine::without_submitters(&epochs, linger, sequencer_order, read_clocks(reader));
    let ((commands, receiver), statistics) = (mpsc::unbounded_channel(), engine.statistics.clone());
    let task = EngineTask {
        engine,
        reader: reader.clone(),
        signer_caches: BTreeMap::new(),
        is_accepting: watch::Sender::new(false),
        activity: watch::Sender::new(()),
        senders: Vec::new(),
    };
    let is_accepting = task.is_accepting.subscribe();
    tokio::spawn(task.run(receiver));
    Arc::new(EngineHandle { commands, is_accepting, statistics, next_submitter_id: Default::default() })
}

fn read_clocks(reader: &Reader) -> Now {
    let final_timestamp_us =
        reader.get_cluster().get_latest_finality().map_or(0, |it| it.header.timestamp_us);
    Now { instant: Instant::now(), wall_us: reader.get_time_us(), final_timestamp_us }
}

impl EngineTask {
    /// Runs until `commands` is closed.
    async fn run(mut self, mut commands: mpsc::UnboundedReceiver<Command>) {
        let (event_sender, mut events) = mpsc::channel(INPUT_BATCH_SIZE);
        let (mut connections, mut lookups) = (JoinSet::new(), JoinSet::new());
        let mut epochs = self.reader.get_cluster().subscribe_to_epochs();
        epochs.mark_changed();
        let (mut new_commands, mut new_events) = (Vec::new(), Vec::new());
        let mut timer = std::pin::pin!(sleep_until(Instant::now()));
        loop {
            tokio::select! {
                count = commands.recv_many(&mut new_commands, INPUT_BATCH_SIZE) => {
                    if count == 0 {
                        return self.senders.iter().flatten().for_each(FrameSender::close);
                    }
                    self.engine.set_time(read_clocks(&self.reader));
                    new_commands.drain(..).for_each(|command| self.handle_command(command));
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
            let mut has_sent = false;
            let deadline = self.engine.run_due_work(!events.is_empty(), |index, frame| {
                has_sent = true;
                // Credit keeps the queue from filling, so the connection is closing, and its end resends the envelope.
                if let Some(sender) =
                    self.senders[index].as_ref().filter(|sender| sender.send(frame).is_err())
                {
                    sender.close();
                }
            });
            while let Some(request) = self.engine.pop_lookup_request() {
                let signers = request.get_submitter().and_then(|id| self.signer_caches.get(&id));
                lookups.spawn(run_lookup(signers.cloned(), request));
            }
            let deadline = deadline.unwrap_or_else(|| Instant::now() + IDLE_WAKEUP_INTERVAL);
            // A timer that fires too early costs less than resetting it for every receipt.
            if deadline < timer.deadline() || timer.is_elapsed() {
                timer.as_mut().reset(deadline);
            }
            if has_sent {
                self.activity.send_replace(());
                // The connections' tasks may be queued on this thread, and a busy engine would keep them waiting.
                tokio::task::yield_now().await;
            }
        }
    }

    fn handle_command(&mut self, command: Command) {
        match command {
            Command::AddSubmitter(id, state, signers) => {
                self.engine.add_submitter(id, state);
                self.signer_caches.insert(id, signers);
            }
            Command::Submit(submission) => self.engine.add_submission(submission),
            Command::WithdrawRevoked(id) => self.engine.withdraw_revoked_envelopes(id),
            Command::RemoveSubmitter(id) => {
                self.engine.remove_submitter(id);
                self.signer_caches.remove(&id);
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
                SequencerConnection {
                    cluster,
                    query_connections,
                    node,
                    index,
                    events: events.clone(),
                    activity: self.activity.subscribe(),
                }
                .run(),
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

/// `signers` is `None` if no submitter waits for the results.
async fn run_lookup(signers: Option<Arc<SignerCache>>, request: LookupRequest) -> LookupReport {
    let mut revoked_signers = BTreeSet::new();
    let Some(signers) = signers else {
        return LookupReport { request, results: Vec::new(), revoked_signers };
    };
    // An outcome has its own proof, and a stale `pending` only causes another lookup.
    let reader = signers.reader.without_rounds();
    // This comes first, because it raises the floor height of the lookup to that of the revocation.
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
