//! The phases of a state sync, and the retries that any failure leads to.
//!
//! Until the checkpoint is durable, recovery ignores the new snapshot and blocks, because they lie above the
//! final height. From then on they are complete. So a crash at any step costs only time.

use std::collections::{BTreeMap, BTreeSet};

use attestlog_consensus::Input;
use attestlog_ledger::Ledger;
use attestlog_replica::restore_id_window;
use attestlog_types::NodeIndex;
use attestlog_types::record::Record;
use attestlog_types::wire::CatchUpProgress;

use crate::assembly::{StateAssembly, StateMemory};
use crate::catch_up::{CatchUpError, Resources};
use crate::progress::ProgressMeter;
use crate::requests::Requests;
use crate::target::{SearchStatus, Target, TargetSearch};
use crate::window::{StepStatus, WindowDownload};
use crate::{Output, SyncReply, SyncRequest};

/// Keeps a persistent failure, such as a full disk, from becoming a busy loop.
const RETRY_DELAY_US: u64 = 500_000;
/// A target that only a few peers hold is replaced after this long, because they may all be faulty and slow
/// on purpose. The time doubles with each replacement, so that a few honest peers still suffice.
const FEW_SOURCES_TIMEOUT_US: u64 = 1_500_000;
/// Without any offer, the node tries its own disk once in this many attempts.
const RELOAD_FAILURE_COUNT: usize = 4;

enum Phase {
    Paused {
        until_us: u64,
        memory: StateMemory,
    },
    Searching {
        search: Box<TargetSearch>,
        memory: StateMemory,
    },
    State {
        assembly: Box<StateAssembly>,
        start_us: u64,
        /// The peers that answered the search, and the others that have answered since.
        searched_peers: BTreeSet<NodeIndex>,
        returned_peers: BTreeSet<NodeIndex>,
    },
    Window(WindowDownload),
    /// The driver is making the checkpoint durable.
    Checkpoint(WindowDownload),
}

impl Phase {
    const INITIAL: Self = Self::Paused { until_us: 0, memory: StateMemory::Empty };

    fn into_memory(self) -> StateMemory {
        match self {
            Self::Paused { memory, .. } | Self::Searching { memory, .. } => memory,
            Self::State { assembly, .. } => assembly.into_memory(),
            Self::Window(window) | Self::Checkpoint(window) => StateMemory::Ledger(window.ledger),
        }
    }
}

pub(crate) struct StateSync {
    min_height: u64,
    phase: Phase,
    /// The genesis has no certificate, so its reloaded state is installed without a checkpoint.
    genesis_ledger: Option<Box<Ledger>>,
    failure_count: usize,
    /// False for one attempt after the common head has failed: while honest verifiers are unreachable, faulty ones
    /// can lower that head to a released state.
    prefers_common_head: bool,
    /// Whether the last search found no state because the verifiers lag too.
    is_quorum_behind: bool,
    few_sources_timeout_us: u64,
    /// Every peer that has offered the current target while only a few did.
    few_sources: BTreeSet<NodeIndex>,
    /// How often each peer was among `few_sources` of an attempt that failed.
    source_failure_counts: BTreeMap<NodeIndex, u32>,
}

impl StateSync {
    /// Takes the ledger, so reads fail and queued execution requests find no parent until the end.
    pub fn new(resources: &Resources, min_height: u64, start_us: u64) -> Self {
        let ledger = resources.replica.take_ledger();
        let memory = ledger.map_or(StateMemory::Empty, |ledger| StateMemory::Ledger(Box::new(ledger)));
        let phase = Phase::Paused { until_us: start_us, memory };
        Self {
            min_height,
            phase,
            genesis_ledger: None,
            failure_count: 0,
            prefers_common_head: true,
            is_quorum_behind: false,
            few_sources_timeout_us: FEW_SOURCES_TIMEOUT_US,
            few_sources: BTreeSet::new(),
            source_failure_counts: BTreeMap::new(),
        }
    }

    pub fn compute_progress(&self, now_us: u64) -> CatchUpProgress {
        match &self.phase {
            Phase::Paused { .. } | Phase::Searching { .. } => {
                ProgressMeter::new("state", 0, now_us).compute_progress(0, now_us)
            }
            Phase::State { assembly, .. } => assembly.compute_progress(now_us),
            Phase::Window(window) | Phase::Checkpoint(window) => window.compute_progress(now_us),
        }
    }

    /// Returns false if another peer has already sent the data of `request`.
    pub fn is_request_needed(&self, request: SyncRequest) -> bool {
        match (&self.phase, request) {
            (Phase::State { assembly, .. }, SyncRequest::Chunk { index, .. }) => {
                assembly.is_chunk_needed(index)
            }
            (Phase::Window(window), SyncRequest::Blocks { first_height, last_height, .. }) => {
                window.download.as_ref().is_some_and(|it| it.is_range_needed(first_height, last_height))
            }
            _ => true,
        }
    }

    pub fn handle_reply(
        &mut self,
        resources: &Resources,
        requests: &mut Requests,
        peer: NodeIndex,
        (request, reply): (SyncRequest, SyncReply),
    ) {
        match (&mut self.phase, request) {
            (Phase::Searching { search, .. }, _) => {
                if let Err(reason) =
                    search.handle_reply(&resources.replica.get_membership().epochs, peer, reply)
                {
                    requests.record_invalid_reply(peer, reason);
                }
            }
            (Phase::State { assembly, .. }, SyncRequest::Chunk { index, .. }) => {
                assembly.handle_reply(peer, index, reply, requests);
            }
            (Phase::State { assembly, searched_peers, returned_peers, .. }, SyncRequest::Manifest { .. }) => {
                if matches!(reply, SyncReply::Manifest(_)) {
                    assembly.target.sources.insert(peer);
                } else if !searched_peers.contains(&peer) {
                    returned_peers.insert(peer);
                }
            }
            (Phase::Window(WindowDownload { download: Some(download), .. }), _) => {
                download.handle_reply(peer, request, reply, requests);
            }
            _ => {}
        }
    }

    /// Returns whether another step can run at once. A step that takes long sends no request, because the
    /// request's age would include that time.
    pub fn run_step(
        &mut self,
        resources: &Resources,
        requests: &mut Requests,
        outputs: &mut Vec<Output>,
    ) -> bool {
        let status = match self.poll_phase(resources, requests) {
            Ok(StepStatus::Complete) => {
                self.begin_next_phase(resources, requests, outputs).map(|()| StepStatus::Runnable)
            }
            status => status,
        };
        let has_no_offer = matches!(status, Err(CatchUpError::NoTarget { .. }));
        let status = status.inspect_err(|error| self.schedule_retry(error, requests));
        if has_no_offer && self.failure_count.is_multiple_of(RELOAD_FAILURE_COUNT) {
            self.reload_state(resources, requests.get_now_us());
        }
        matches!(status, Ok(StepStatus::Runnable))
    }

    /// A fault that all nodes share, such as a read outage, leaves no peer with a state although every disk is intact.
    /// After a restore, the newest blocks may exist without their state, and only a replay reaches them.
    fn reload_state(&mut self, resources: &Resources, now_us: u64) {
        let (chain, header) = (&resources.replica.chain, resources.replica.chain.get_head());
        let max_height = header.height + u64::from(self.is_quorum_behind);
        let is_sufficient = self.min_height <= max_height && chain.get_reader().get_final_header() == header;
        let Some(load_state) = resources.state_loader.as_ref().filter(|_| is_sufficient) else { return };
        let certificate = chain.get_reader().read_certificate(header.height).ok().flatten();
        if certificate.is_none() && header.height > 0 {
            return;
        }
        // Two states must never coexist.
        self.phase = Phase::INITIAL;
        match load_state(resources) {
            Ok(ledger) => {
                tracing::info!(height = header.height, "no peer offers a state; loaded the one on disk");
                let Some(certificate) = certificate else {
                    self.genesis_ledger = Some(Box::new(ledger));
                    return;
                };
                let target = Target { header, certificate, candidates: Vec::new(), sources: BTreeSet::new() };
                let mut window = WindowDownload::new(Box::new(target), Box::new(ledger), now_us);
                window.restored_ranges.push(1..=header.height);
                self.phase = Phase::Window(window);
            }
            Err(error) => tracing::warn!(%error, "cannot load the state from disk"),
        }
    }

    fn poll_phase(
        &mut self,
        resources: &Resources,
        requests: &mut Requests,
    ) -> Result<StepStatus, CatchUpError> {
        let (committee, now_us) = (&resources.replica.get_committee(), requests.get_now_us());
        match &mut self.phase {
            Phase::Paused { until_us, .. } if now_us >= *until_us => Ok(StepStatus::Complete),
            Phase::Paused { .. } | Phase::Checkpoint(_) => Ok(StepStatus::Waiting),
            Phase::Searching { search, memory } => match search.run_step(committee, requests) {
                SearchStatus::InProgress => Ok(StepStatus::Waiting),
                SearchStatus::Failed(peers) => {
                    self.few_sources = peers;
                    self.is_quorum_behind = search.is_quorum_behind(committee, resources.replica.node);
                    Err(CatchUpError::NoTarget { min_height: self.min_height })
                }
                SearchStatus::Found(target, manifest) => {
                    let memory = std::mem::replace(memory, StateMemory::Empty);
                    let assembly = Box::new(StateAssembly::new(resources, target, manifest, memory, now_us)?);
                    let (searched_peers, returned_peers) = (search.reachable_peers.clone(), BTreeSet::new());
                    self.phase = Phase::State { assembly, start_us: now_us, searched_peers, returned_peers };
                    Ok(StepStatus::Runnable)
                }
            },
            Phase::State { assembly, start_us, returned_peers, .. } => {
                assembly.add_received_chunks(&resources.ledger_config, requests)?;
                if assembly.is_complete() {
                    return Ok(StepStatus::Complete);
                }
                let target = &assembly.target;
                if target.sources.iter().all(|peer| requests.is_suspended(*peer)) {
                    return Err(CatchUpError::StateUnavailable { height: target.header.height });
                }
                // After a partition, correct verifiers may offer a later state, however long the timeout has become.
                let returned_stake = returned_peers.iter().map(|peer| committee.get_stake(*peer)).sum();
                let has_new_sources = committee.is_blocking(returned_stake);
                let timeout_us =
                    if has_new_sources { FEW_SOURCES_TIMEOUT_US } else { self.few_sources_timeout_us };
                if !target.has_few_sources(committee) {
                    self.few_sources.clear();
                } else if now_us < *start_us + timeout_us {
                    self.few_sources.extend(&target.sources);
                    target.request_more_sources(requests);
                } else {
                    self.few_sources_timeout_us *= 2;
                    return Err(CatchUpError::StateUnavailable { height: target.header.height });
                }
                assembly.request_chunks(target.get_hedge_delay_us(committee), requests);
                Ok(StepStatus::Waiting)
            }
            Phase::Window(window) => window.run_step(resources, requests),
        }
    }

    fn begin_next_phase(
        &mut self,
        resources: &Resources,
        requests: &mut Requests,
        outputs: &mut Vec<Output>,
    ) -> Result<(), CatchUpError> {
        requests.finish_download();
        self.phase = match std::mem::replace(&mut self.phase, Phase::INITIAL) {
            Phase::State { assembly, .. } => {
                let (target, ledger) = assembly.finish_state(resources)?;
                resources.maintenance.check_sync_target(&target.header)?;
                tracing::info!(height = target.header.height, "stored the state; downloading the id window");
                Phase::Window(WindowDownload::new(target, ledger, requests.get_now_us()))
            }
            Phase::Window(window) => {
                let (header, certificate) = (window.target.header, window.target.certificate.clone());
                outputs
                    .push(Output::Checkpoint(Record::Checkpoint { header: Box::new(header), certificate }));
                Phase::Checkpoint(window)
            }
            phase => {
                // Reads must not go backwards, and the genesis has no certificate for a checkpoint.
                self.min_height = self.min_height.max(resources.replica.chain.get_head().height).max(1);
                let failure_counts = self.source_failure_counts.clone();
                let search = Box::new(TargetSearch::new(
                    self.min_height,
                    self.failure_count,
                    self.prefers_common_head,
                    failure_counts,
                    requests,
                ));
                Phase::Searching { search, memory: phase.into_memory() }
            }
        };
        Ok(())
    }

    /// Returns whether the state sync has ended with the reloaded state of the genesis.
    pub fn install_genesis(&mut self, resources: &Resources) -> bool {
        self.genesis_ledger.take().map(|ledger| *resources.replica.ledger.write() = Some(*ledger)).is_some()
    }

    /// Returns `None` if the state could not be installed, and another attempt follows.
    pub fn install_state(&mut self, resources: &Resources, requests: &mut Requests) -> Option<Input> {
        let Phase::Checkpoint(window) = &mut self.phase else { return None };
        let (header, certificate) = (window.target.header, window.target.certificate.clone());
        let replica = &resources.replica;
        replica.chain.install_checkpoint(header, certificate.clone());
        let (reader, pool) = (replica.chain.get_reader(), resources.ledger_config.thread_pool.as_deref());
        if let Err(error) = restore_id_window(&mut window.ledger, reader, pool, &window.restored_ranges) {
            self.schedule_retry(&error.into(), requests);
            return None;
        }
        // Lookups resume only now, so that none can miss an id of the window and sign its absence.
        if let StateMemory::Ledger(ledger) = std::mem::replace(&mut self.phase, Phase::INITIAL).into_memory()
        {
            *replica.ledger.write() = Some(*ledger);
        }
        Some(Input::StateInstalled { header, certificate })
    }

    fn schedule_retry(&mut self, error: &CatchUpError, requests: &mut Requests) {
        self.failure_count += 1;
        let had_no_offer = matches!(error, CatchUpError::NoTarget { .. }) && self.few_sources.is_empty();
        self.prefers_common_head = !self.prefers_common_head || had_no_offer;
        for peer in std::mem::take(&mut self.few_sources) {
            *self.source_failure_counts.entry(peer).or_default() += 1;
        }
        if self.failure_count.is_power_of_two() {
            tracing::warn!(%error, failure_count = self.failure_count, "state sync will choose a new height");
        }
        requests.cancel_requests();
        let memory = std::mem::replace(&mut self.phase, Phase::INITIAL).into_memory();
        self.phase = Phase::Paused { until_us: requests.get_now_us() + RETRY_DELAY_US, memory };
    }
}
