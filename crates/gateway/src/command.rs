//! `attestlog gateway`.

use std::io;
use std::path::PathBuf;

use anyhow::{Context, Result};
use attestlog_api::{HttpListener, serve};
use attestlog_client::{Reader, Submitter, SubmitterConfig};
use attestlog_config::{ClusterDirectory, HttpConfig, get_worker_thread_count};
use tokio::signal::unix::{SignalKind, signal};

use crate::create_gateway_router;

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
    runtime.block_on(serve_gateway(&directory, &config.http))
}

async fn serve_gateway(directory: &ClusterDirectory, config: &HttpConfig) -> Result<()> {
    let shutdown = listen_for_shutdown()?;
    let listener = HttpListener::bind(directory.load_gateway_listen_address()?, config)?;
    let tokens = directory.open_token_store()?;
    let addresses = directory.load_addresses()?;
    let reader = Reader::new(directory.load_genesis()?, &addresses, &directory.load_gateway_token()?)?;
    let watched_reader = reader.clone();
    directory.watch_addresses(addresses, move |node, addresses| {
        watched_reader.set_node_address(node, addresses.client.clone());
    })?;
    let submitter = Submitter::start(&reader, directory.load_gateway_key()?, SubmitterConfig::default())
        .await
        .context("the gateway's key cannot sign")?;
    tracing::info!(
        url = listener.get_url(),
        signer = submitter.get_signer_index(),
        "the gateway is listening"
    );
    let router = create_gateway_router(reader, submitter, move |token| tokens.authorize(token));
    // The accept loop runs on a worker, so that a new connection needs no wakeup across threads.
    tokio::spawn(serve(listener, router, shutdown)).await?;
    tracing::info!("the gateway has stopped");
    Ok(())
}

fn listen_for_shutdown() -> io::Result<impl Future<Output = ()> + use<>> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        tracing::info!("stopping: answering the requests in progress");
    })
}
