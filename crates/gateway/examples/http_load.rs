//! Open-loop HTTP load on the gateway of a cluster with generated accounts. Latency runs from the
//! scheduled send time, and a request without a final answer counts as failed.
//!
//! `cargo run --release -p attestlog-gateway --example http_load -- --dir D --rate 25000 --reads 3`

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use attestlog_client::generate_id;
use attestlog_config::ClusterDirectory;
use attestlog_types::TransferId;
use axum::http::Request;
use bytes::Bytes;
use clap::Parser;
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

#[derive(Parser)]
struct Arguments {
    #[arg(long)]
    dir: std::path::PathBuf,
    /// Transfers per second.
    #[arg(long)]
    rate: u32,
    /// Transfers in each request.
    #[arg(long, default_value_t = 1)]
    batch: u32,
    /// Reads after each request: its first id, then balances.
    #[arg(long, default_value_t = 0)]
    reads: u32,
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Requests beyond this many wait for a connection, which counts in their latency.
    #[arg(long, default_value_t = 2000)]
    connections: usize,
}

struct Load {
    client: Client<HttpConnector, Full<Bytes>>,
    connections: Semaphore,
    url: String,
    authorization: String,
    account_count: u64,
    arguments: Arguments,
}

impl Load {
    /// Log-uniform, so a few accounts are far busier than the rest.
    fn choose_account(&self) -> u64 {
        (self.account_count as f64).powf(rand::random()) as u64
    }

    async fn send_request(&self, path: &str, body: String) -> Result<String> {
        let _permit = self.connections.acquire().await?;
        let request = Request::builder()
            .method(if body.is_empty() { "GET" } else { "POST" })
            .uri(format!("{}{path}", self.url))
            .header("authorization", &self.authorization);
        let response = self.client.request(request.body(body.into())?).await?;
        let status = response.status();
        let text = String::from_utf8(response.into_body().collect().await?.to_bytes().into())?;
        ensure!(status.is_success(), "{text}");
        Ok(text)
    }

    /// Returns the latency of the submission, and that of each read.
    async fn run_payment(self: Arc<Self>, send_time: Instant) -> Result<(Duration, Vec<Duration>)> {
        let ids: Vec<_> = (0..self.arguments.batch).map(|_| generate_id()).collect();
        let format_transfer = |id: &TransferId| {
            let (debit, credit) = (rand::random_range(1..=self.account_count), self.choose_account());
            format!(r#"{{"id":"{id}","debit":"{debit}","credit":"{credit}","amount":"25"}}"#)
        };
        let transfers = ids.iter().map(format_transfer).collect::<Vec<_>>().join(",");
        let reply = self.send_request("/v1/transfers", format!(r#"{{"transfers":[{transfers}]}}"#)).await?;
        ensure!(reply.matches(r#""position""#).count() == ids.len(), "a result is not final: {reply:.200}");
        let (submit_latency, mut read_latencies) = (send_time.elapsed(), Vec::new());
        for index in 0..self.arguments.reads {
            let (path, expected_text) = match index {
                0 => (format!("/v1/transfers/{}", ids[0]), "receipt"),
                _ => (format!("/v1/accounts/{}", self.choose_account()), "balance"),
            };
            let start_time = Instant::now();
            let reply = self.send_request(&path, String::new()).await?;
            ensure!(reply.contains(expected_text), "{path} has no {expected_text}: {reply}");
            read_latencies.push(start_time.elapsed());
        }
        Ok((submit_latency, read_latencies))
    }
}

fn print_percentiles(label: &str, mut latencies: Vec<Duration>) {
    latencies.sort_unstable();
    if let Some(max) = latencies.last() {
        let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        println!("{label}: {} requests, p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}", latencies.len());
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    ensure!(arguments.rate > 0 && arguments.batch > 0, "--rate and --batch must be positive");
    let directory = ClusterDirectory::open(&arguments.dir)?;
    let interval = Duration::from_secs(arguments.batch.into()) / arguments.rate;
    let request_count = arguments.duration.div_duration_f64(interval) as u32;
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    let load = Arc::new(Load {
        client: Client::builder(TokioExecutor::new()).build(connector),
        connections: Semaphore::new(arguments.connections),
        url: format!("http://{}", directory.load_addresses()?.gateway),
        authorization: format!("Bearer {}", directory.load_token()?),
        account_count: directory.load_genesis()?.account_count,
        arguments,
    });
    let (start_time, mut payments) = (Instant::now(), JoinSet::new());
    for index in 0..request_count {
        let send_time = start_time + interval * index;
        if send_time > Instant::now() {
            sleep_until(send_time).await;
        }
        payments.spawn(load.clone().run_payment(send_time));
    }
    let (mut submit_latencies, mut read_latencies, mut errors) = (Vec::new(), Vec::new(), Vec::new());
    for result in payments.join_all().await {
        match result {
            Ok((submit_latency, latencies)) => {
                submit_latencies.push(submit_latency);
                read_latencies.extend(latencies);
            }
            Err(error) => errors.push(error),
        }
    }
    print_percentiles("submissions", submit_latencies);
    print_percentiles("reads", read_latencies);
    ensure!(
        errors.is_empty(),
        "{} of {request_count} payments failed; the first: {:#}",
        errors.len(),
        errors[0]
    );
    Ok(())
}
