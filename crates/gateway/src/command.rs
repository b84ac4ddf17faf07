//! `attestlog gateway`.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use attestlog_api::{HttpListener, Problem, serve};
use attestlog_client::{EpochSubmitter, ReadError, Reader, SubmitError, Submitter, SubmitterConfig};
use attestlog_config::{ClusterDirectory, GatewayConfig, get_worker_thread_count};
use attestlog_network::DescriptorBudget;
use attestlog_types::SigningKey;
use axum::routing::get;
use axum::{Json, Router};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::epoch_activation::activate_scheduled_epochs;
use crate::permissions::report_missing_permissions;
use crate::revocations::follow_revocations;
use crate::{GatewayHealth, create_gateway_router};

/// A readiness probe within this time shows that a load balancer sends traffic here.
const MAX_PROBE_AGE: Duration = Duration::from_secs(60);
const DEFAULT_DRAIN_DELAY: Duration = Duration::from_secs(5);
/// A start usually takes less, and connections wait for it in the listen backlog.
const MAX_SILENT_START: Duration = Duration::from_millis(1500);
const START_RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct GatewayArguments {
    /// The cluster directory.
    #[arg(long)]
    dir: PathBuf,
}

/// Runs until SIGTERM or SIGINT, then answers the requests in progress and returns.
pub fn run_gateway(arguments: &GatewayArguments) -> Result<()> {
    let directory = ClusterDirectory::open(&arguments.dir)?;
    let config = directory.load_gateway_config()?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(get_worker_thread_count(config.worker_threads))
        .thread_name("gateway")
        .enable_all()
        .build()?;
    runtime.block_on(serve_gateway(&directory, &config))
}

async fn serve_gateway(directory: &ClusterDirectory, config: &GatewayConfig) -> Result<()> {
    let mut signals = ShutdownSignals::listen()?;
    let epochs = directory.load_epoch_chain()?;
    let max_sockets = DescriptorBudget::for_gateway(epochs.get_latest().get_nodes().len())?.http_connections;
    let listener = HttpListener::bind(directory.load_gateway_listen_address()?, &config.http)?
        .with_max_sockets(max_sockets);
    let tokens = directory.open_token_store()?;
    let addresses = directory.load_addresses()?;
    let epoch_store = directory.start_service_epoch_store(directory.get_gateway_directory())?;
    let reader =
        Reader::from_epochs(epochs, Some(epoch_store), &addresses, &directory.load_gateway_token()?)?;
    let watched_reader = reader.clone();
    directory.watch_named_addresses(addresses, move |name, addresses| {
        watched_reader.set_named_address(name, addresses.client.clone());
    })?;
    let key = directory.load_gateway_key()?;
    let public_key = key.get_public_key();
    let submitter = tokio::select! {
        result = serve_probes_during(&listener, start_submitter(&reader, &key)) => result?,
        () = signals.receive_signal() => return Ok(()),
    };
    tracing::info!(
        url = listener.get_url(),
        signer = submitter.get_signer_index(),
        "the gateway is listening"
    );
    tokio::spawn(activate_scheduled_epochs(EpochSubmitter {
        reader: reader.clone(),
        submitter: submitter.clone(),
        key,
    }));
    let health = GatewayHealth::start(&reader, submitter.clone(), public_key);
    tokio::spawn(report_missing_permissions(health.clone(), tokens.clone()));
    tokio::spawn(follow_revocations(submitter.clone(), tokens.clone()));
    let shutdown =
        wait_until_drained(signals, health.clone(), config.drain_delay.unwrap_or(DEFAULT_DRAIN_DELAY));
    let router = create_gateway_router(reader, submitter, health, move |token| tokens.authorize(token));
    // The accept loop runs on a worker, so that a new connection needs no wakeup across threads.
    tokio::spawn(serve(listener, router, shutdown)).await?;
    tracing::info!("the gateway has stopped");
    Ok(())
}

/// A key that is not in the genesis has its index in the ledger, so this waits until a quorum runs.
async fn start_submitter(reader: &Reader, key: &SigningKey) -> Result<Submitter> {
    // Each request says whether it allows a currency outside ISO 4217.
    let config =
        SubmitterConfig { allow_currency: true, traces_envelopes: true, ..SubmitterConfig::default() };
    let mut last_error = None;
    loop {
        match Submitter::start(reader, key.clone(), config).await {
            Err(SubmitError::Read(error)) if !matches!(error, ReadError::LogChanged(_)) => {
                if last_error.replace(error.clone()).is_none_or(|last_error| last_error != error) {
                    tracing::warn!(%error, "cannot read the gateway's signer yet");
                }
                sleep(START_RETRY_DELAY).await;
            }
            result => return result.context("the gateway's key cannot sign"),
        }
    }
}

/// While a slow `start` runs, answers that the gateway is live, and every other request with 503.
async fn serve_probes_during<T>(
    listener: &HttpListener,
    start: impl Future<Output = Result<T>>,
) -> Result<T> {
    let mut start = std::pin::pin!(start);
    if let Ok(result) = timeout(MAX_SILENT_START, &mut start).await {
        return result;
    }
    let router = Router::new()
        .route("/health/live", get(async || Json(BTreeMap::from([("status", "live")]))))
        .fallback(async || {
            Problem::unavailable("not ready: starting; the gateway's signer cannot be read yet")
        });
    let (_stop_sender, stop_receiver) = oneshot::channel::<()>();
    tokio::spawn(serve(listener.try_clone()?, router, async { drop(stop_receiver.await) }));
    start.await
}

/// After a signal, a gateway behind a load balancer fails its readiness probes but serves for `drain_delay`
/// more, so that the balancer stops sending before connections are refused. A second signal ends the delay.
async fn wait_until_drained(mut signals: ShutdownSignals, health: Arc<GatewayHealth>, drain_delay: Duration) {
    signals.receive_signal().await;
    if health.start_draining().is_some_and(|probe_age| probe_age < MAX_PROBE_AGE) {
        tracing::info!(?drain_delay, "draining: /health/ready answers 503");
        timeout(drain_delay, signals.receive_signal()).await.ok();
    }
    tracing::info!("stopping: answering the requests in progress");
}

struct ShutdownSignals {
    terminate: Signal,
    interrupt: Signal,
}

impl ShutdownSignals {
    fn listen() -> io::Result<Self> {
        Ok(Self { terminate: signal(SignalKind::terminate())?, interrupt: signal(SignalKind::interrupt())? })
    }

    async fn receive_signal(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}
