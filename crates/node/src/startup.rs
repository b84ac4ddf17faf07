//! Opens the store, recovers the state and starts every thread.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use attestlog_api::{ApiState, HttpListener, create_router};
use attestlog_catchup::{CatchUp, Resources};
use attestlog_config::{ClusterDirectory, NodeConfig, get_worker_thread_count};
use attestlog_consensus::Input;
use attestlog_consensus::is_unsigned_amnesiac;
use attestlog_driver::{Driver, NodeSettings};
use attestlog_ledger::{Ledger, LedgerConfig, StateError, check_address_space};
use attestlog_network::{ClientLimits, ClientListener, DescriptorBudget, PeerNetwork, Runtimes};
use attestlog_replica::{Executor, RecoveryError, Replica, recover_ledger};
use attestlog_storage::codec::ObjectLimits;
use attestlog_storage::{
    RealFileSystem, RetentionConfig, SnapshotStore, StorageConfig, StorageError, Store, open_store,
};
use attestlog_types::Role;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, watch};

use crate::accepted_losses::watch_accepted_losses;
use crate::archiving::Archiving;
use crate::background::{start_maintenance, start_snapshots};
use crate::catch_up::CatchUpThread;
use crate::catch_up_probe::should_load_state;
use crate::catch_up_server::{CatchUpServer, start_catch_up_server};
use crate::clients::serve_clients;
use crate::clock::{SharedClock, start_clock};
use crate::epochs::loading::load_membership;
use crate::epochs::start_epoch_threads;
use crate::event_loop::run_event_loop;
use crate::execution::start_executor;
use crate::fresh_reads::CommitHeightExchange;
use crate::history::start_history;
use crate::host::NodeHost;
use crate::incarnations::IncarnationSearch;
use crate::intake::start_intake;
use crate::journal::Journal;
use crate::liveness::VerifierLiveness;
use crate::metrics::Metrics;
use crate::peer_inbox::PeerInbox;
use crate::peer_receiver::PeerReceiver;
use crate::reports::ReportLog;
use crate::service::NodeService;
use crate::shared::{Event, Shared};
use crate::trace::Tracer;

/// More threads do not help at any measured load.
const MAX_COMPUTE_THREADS: usize = 8;
const MAX_IO_THREADS: usize = 4;
/// On one machine a hop is short, and all packets of a mesh cost the same cores. See `journal/vote-paths.md`.
const MAX_SINGLE_MACHINE_MESH_VERIFIERS: usize = 7;
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);

/// Runs the node `name` until SIGTERM, SIGINT or a failure.
pub fn run_node(directory: &ClusterDirectory, name: &str) -> Result<()> {
    let genesis = directory.load_genesis()?;
    // A mistyped name must not create a data directory.
    directory
        .find_member(&directory.load_epoch_chain()?, name)
        .map(drop)
        .or_else(|error| directory.get_node_key_path(name).exists().then_some(()).ok_or(error))?;
    // Neither must an unusable key. Which key signs is known only once the log is open.
    directory.load_node_key(name)?;
    let mut config = directory.load_node_config(name)?;
    check_address_space()?;
    let data_directory = directory.get_data_directory(name)?;
    let file_system = Arc::new(RealFileSystem);
    #[cfg(feature = "fault-injection")]
    let file_system = crate::faults::start_injection(directory.get_node_directory(name), file_system)?;
    let mut archiving = Archiving::new(&config, &data_directory)?;
    let storage_config = create_storage_config(&config)
        .with_watermark_in(&directory.get_node_directory(name), is_unsigned_amnesiac);
    let store = archiving.open_store(&genesis, storage_config, |config| {
        retry_while_locked(|| {
            open_store(file_system.clone(), &data_directory, genesis.clone(), config.clone())
        })
    })?;
    tracing::info!(disk = ?store.recovered.disk, final_height = store.recovered.final_header.height, "opened the log");

    let membership = load_membership(directory, name, &store)?;
    let incarnation_search = IncarnationSearch::new(directory, &store, &membership);
    incarnation_search.search_once(&membership)?;
    if directory.load_peer_config(&membership)?.is_single_machine() {
        config.tuning.max_mesh_verifiers.get_or_insert(MAX_SINGLE_MACHINE_MESH_VERIFIERS);
    }
    let settings = NodeSettings::new(&config.tuning, &membership.epochs);
    let (event_sender, events) = mpsc::unbounded_channel();
    let (catch_up_sender, catch_up_events) = std::sync::mpsc::channel();
    let metrics = Metrics::new(membership.own.role == Role::Sequencer);
    let tracer = Arc::new(Tracer::new(membership.own.id, metrics.traces.clone()));
    let shared = Arc::new(Shared {
        replica: Arc::new(Replica::new(membership.clone(), store.reader, &store.recovered)),
        directory: directory.clone(),
        data_directory,
        archives: archiving.get_archives(),
        vote_delays: Default::default(),
        liveness: VerifierLiveness::new(&membership.committee, &settings.core),
        reports: ReportLog::open(directory.get_node_directory(name).join("reports.jsonl"), &metrics),
        metrics,
        tracer: tracer.clone(),
        status: Default::default(),
        readable_height: watch::Sender::new(None),
        survey: Default::default(),
        commit_heights: CommitHeightExchange::new(),
        events: event_sender,
        peer_inbox: PeerInbox::default(),
        catch_up_events: catch_up_sender,
        catch_up_server: CatchUpServer::new(settings.serve_bytes_per_second),
        clock: SharedClock::open(&membership, directory.get_node_directory(name)),
        membership: watch::Sender::new(membership.clone()),
        start: Instant::now(),
    });
    shared.replica.configure_intake(settings.get_intake_limits(), rand::random());
    shared.replica.trace_hook.set_observer(tracer);
    let thread_count = get_worker_thread_count(config.worker_threads);
    let client_runtime = create_runtime("clients", thread_count)?;
    client_runtime.block_on(start_client_servers(&shared, directory, name, &config))?;

    let ledger_config = create_ledger_config(thread_count)?;
    if should_load_state(&shared, &settings)? {
        load_state(&shared, directory, &ledger_config, &store.snapshots);
    } else {
        tracing::info!("the state on disk is too old to be worth loading");
    }
    let journal = Journal::start(&shared, store.writer)?;
    let thread_pool = create_thread_pool("verify", thread_count)?;
    let executor = Executor::new(shared.replica.clone(), thread_pool.clone())
        .with_finality_observer(archiving.create_finality_observer());
    let executor = start_executor(&shared, executor, journal.clone())?;
    watch_accepted_losses(&shared, name, !config.list_archives().is_empty(), store.recovered.disk)?;
    start_maintenance(&shared, store.maintenance.clone())?;
    archiving.start_threads(&shared, &store.maintenance, store.recovered.disk)?;
    start_snapshots(&shared, store.snapshots.clone(), config.tuning.snapshot_interval_entries)?;

    let control_runtime = Builder::new_current_thread().enable_all().build()?;
    let bulk_runtime = create_runtime("bulk", thread_count)?;
    let runtimes =
        Runtimes { control: control_runtime.handle().clone(), background: bulk_runtime.handle().clone() };
    let receiver = Arc::new(PeerReceiver::new(shared.clone()));
    let network = PeerNetwork::start(directory.load_peer_config(&membership)?, runtimes, receiver)?;
    start_epoch_threads(&shared, directory, &network)?;
    incarnation_search.start_thread(&shared)?;
    shared.survey.set_network(network.clone());
    shared.commit_heights.set_network(network.clone());
    start_clock(&shared, network.clone())?;
    start_catch_up_server(&shared, network.clone())?;
    let loader_directory = directory.clone();
    let resources = Resources {
        replica: shared.replica.clone(),
        snapshots: store.snapshots,
        maintenance: store.maintenance,
        ledger_config,
        state_loader: Some(Box::new(move |Resources { replica, ledger_config, snapshots, .. }| {
            recover_state(replica, &loader_directory, ledger_config, snapshots)
        })),
    };
    CatchUpThread {
        catch_up: CatchUp::new(resources, settings.catch_up),
        events: catch_up_events,
        network: network.clone(),
        journal: journal.clone(),
        runtime: bulk_runtime.handle().clone(),
    }
    .start(&shared)?;
    start_intake(&shared, network.clone(), thread_pool)?;
    run_while_polling_runtime(&control_runtime, || shared.clock.wait_for_anchor());
    let driver =
        Driver::new(shared.replica.clone(), &settings, store.recovered, rand::random(), shared.read_clocks());

    let result = control_runtime.block_on(async {
        forward_signals(&shared)?;
        let host = NodeHost::new(shared, &settings, directory.clone(), network, journal, executor);
        run_event_loop(driver, host, events).await
    });
    for runtime in [client_runtime, bulk_runtime, control_runtime] {
        runtime.shutdown_background();
    }
    result
}

/// A killed node keeps its lock until the kernel has freed its memory, after it already appears to be gone.
fn retry_while_locked(open: impl Fn() -> Result<Store, StorageError>) -> Result<Store, StorageError> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match open() {
            Err(StorageError::Locked { .. }) if Instant::now() < deadline => {
                std::thread::sleep(LOCK_TIMEOUT / 100)
            }
            result => return result,
        }
    }
}

fn create_runtime(name: &str, thread_count: usize) -> std::io::Result<Runtime> {
    Builder::new_multi_thread()
        .thread_name(name)
        .worker_threads(thread_count.min(MAX_IO_THREADS))
        .enable_all()
        .build()
}

/// Runs `work` on another thread while this one drives `runtime`, whose connections relay for other nodes.
fn run_while_polling_runtime(runtime: &Runtime, work: impl FnOnce() + Send) {
    let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            work();
            drop(sender);
        });
        let _ = runtime.block_on(receiver);
    });
}

pub fn create_storage_config(config: &NodeConfig) -> StorageConfig {
    let has_archives = !config.list_archives().is_empty();
    let retention = config.retention.map(|max_age| RetentionConfig { max_age, has_archives });
    let convert_duration =
        |duration: Duration| NonZeroU64::new(duration.as_micros() as u64).unwrap_or(NonZeroU64::MIN);
    let defaults = ObjectLimits::default();
    let object_limits = ObjectLimits {
        // Otherwise an expired block would wait for the end of its object.
        duration_us: config.retention.map_or(NonZeroU64::MAX, convert_duration).min(defaults.duration_us),
        snapshot_interval_us: convert_duration(config.get_archive_snapshot_interval()),
        ..defaults
    };
    StorageConfig { retention, object_limits, ..StorageConfig::default() }
}

fn create_thread_pool(name: &'static str, thread_count: usize) -> Result<Option<Arc<rayon::ThreadPool>>> {
    let builder = rayon::ThreadPoolBuilder::new().thread_name(move |_| name.into());
    let pool = (thread_count > 1).then(|| builder.num_threads(thread_count.min(MAX_COMPUTE_THREADS)).build());
    Ok(pool.transpose()?.map(Arc::new))
}

fn create_ledger_config(thread_count: usize) -> Result<LedgerConfig> {
    Ok(LedgerConfig {
        hash_seed: rand::random(),
        thread_pool: create_thread_pool("compute", thread_count)?,
        ..LedgerConfig::default()
    })
}

fn recover_state(
    replica: &Replica,
    directory: &ClusterDirectory,
    config: &LedgerConfig,
    snapshots: &SnapshotStore,
) -> Result<Ledger, RecoveryError> {
    let read_genesis_accounts = || {
        // An error ends the accounts early, which fails the check against the genesis.
        let log_error =
            |error: &anyhow::Error| tracing::error!("cannot read the genesis accounts: {error:#}");
        Ok(directory
            .read_genesis_accounts(&replica.genesis)?
            .map_while(move |account| account.inspect_err(log_error).ok()))
    };
    recover_ledger(&replica.genesis, config, replica.chain.get_reader(), snapshots, read_genesis_accounts)
}

/// Leaves the ledger empty if the disk cannot provide it. The core then downloads a state.
fn load_state(
    shared: &Shared,
    directory: &ClusterDirectory,
    config: &LedgerConfig,
    snapshots: &SnapshotStore,
) {
    let (replica, start) = (&shared.replica, Instant::now());
    match recover_state(replica, directory, config, snapshots) {
        Ok(ledger) => {
            tracing::info!(accounts = ledger.get_account_count(), duration = ?start.elapsed(), "loaded the state");
            *replica.ledger.write() = Some(ledger);
        }
        // A downloaded state would not fit either.
        Err(RecoveryError::State(error @ StateError::Memory(_))) => {
            shared.send_event(Event::Failure(error.into()))
        }
        Err(error) => {
            tracing::warn!(%error, "cannot load the state from disk");
            shared.status.lock().state_load_error = Some(error.to_string());
            shared.send_event(Event::Input(Input::StateDamaged));
        }
    }
}

async fn start_client_servers(
    shared: &Arc<Shared>,
    directory: &ClusterDirectory,
    name: &str,
    config: &NodeConfig,
) -> Result<()> {
    let (replica, addresses) = (&shared.replica, directory.load_listen_addresses(name)?);
    let budget = DescriptorBudget::for_node(replica.get_committee().get_nodes().len())?;
    replica.chain.get_reader().set_max_open_segments(budget.storage_files / 4);
    let tokens = Arc::new(directory.open_token_store()?);
    let client_tokens = tokens.clone();
    let authorize = move |token: &str| tokens.authorize(token);
    let service = Arc::new(NodeService::new(
        shared.clone(),
        start_history(shared, config.tuning.history_run_entries)?,
        get_worker_thread_count(config.worker_threads),
    ));

    let listener = ClientListener::bind(
        &addresses.client.to_string(),
        &replica.get_membership().key,
        replica.genesis.get_cluster_id(),
        replica.get_committee().get_incarnation(),
        Arc::new(move |credential| client_tokens.authorize_credential(credential)),
        ClientLimits {
            max_connections: budget.client_connections,
            max_pending_handshakes: budget.pending_handshakes,
            ..ClientLimits::default()
        },
    )?;
    tokio::spawn(serve_clients(listener, shared.clone(), service.clone()));

    let listener =
        HttpListener::bind(addresses.http, &config.http)?.with_max_sockets(budget.http_connections);
    tracing::info!(url = listener.get_url(), "listening");
    let router = create_router(ApiState::new(replica.genesis.clone(), service, authorize));
    tokio::spawn(attestlog_api::serve(listener, router, std::future::pending()));
    Ok(())
}

fn forward_signals(shared: &Arc<Shared>) -> std::io::Result<()> {
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let (mut signals, shared) = (signal(kind)?, shared.clone());
        tokio::spawn(async move {
            signals.recv().await;
            tracing::info!("shutting down");
            shared.send_event(Event::Shutdown);
        });
    }
    Ok(())
}
