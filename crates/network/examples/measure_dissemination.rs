//! Measures delivery latency and CPU time for each dissemination method.
//!
//! The first sequencer disseminates payloads at a fixed rate. Every node checks each payload and
//! acknowledges it on the Control lane, so latency (scheduled send to acknowledgement) needs no
//! synchronized clocks. The node keys are the publicly known test keys.
//!
//! ```text
//! measure_dissemination --payload-bytes 2000000 --rate 22            # all nodes in one process
//! measure_dissemination --addresses a:21000,b:21000,... --node 3     # one process for each host
//! ```

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use attestlog_network::{
    DisseminationConfig, DisseminationMethod, Lane, PeerConfig, PeerHandler, PeerNetwork, Runtimes,
};
use attestlog_types::NodeIndex;
use attestlog_types::testing::TestCluster;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use clap::Parser;
use parking_lot::Mutex;
use rand::{RngCore, SeedableRng};
use serde::Deserialize;
use serde::de::value::{Error as ValueError, StrDeserializer};
use tokio::runtime::Builder;

/// The allocator of the `attestlog` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Nothing can listen on port 0.
const UNREACHABLE_ADDRESS: &str = "127.0.0.1:0";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);
/// How long the origin waits for acknowledgements after the last payload.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
const INDEX_BYTES: usize = size_of::<u64>();

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 31)]
    verifiers: NodeIndex,
    #[arg(long, default_value_t = 4)]
    sequencers: NodeIndex,
    /// Verifiers that stay connected to the origin but relay nothing: every third one, up to this count.
    #[arg(long, default_value_t = 0)]
    silent_relays: NodeIndex,
    #[arg(long, default_value_t = 2_000_000)]
    payload_bytes: usize,
    /// Payloads a second.
    #[arg(long, default_value_t = 22, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Measured seconds for each method.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// Unmeasured seconds before each method, in which the relays connect to each other.
    #[arg(long, default_value_t = 2)]
    warmup_seconds: u32,
    /// Run in this order. Repeat them for alternating runs.
    #[arg(long, value_delimiter = ',', default_value = "direct,stripes", value_parser = parse_method)]
    methods: Vec<DisseminationMethod>,
    #[arg(long, default_value_t = DisseminationConfig::default().recovery_delay_us_per_megabyte)]
    recovery_delay_us_per_megabyte: u32,
    /// Worker threads of each node's background runtime.
    #[arg(long, default_value_t = 2)]
    threads: usize,
    /// The host:port of every node, verifiers first. The default is loopback, from --base-port up.
    #[arg(long, value_delimiter = ',')]
    addresses: Vec<String>,
    #[arg(long, default_value_t = 21000)]
    base_port: u16,
    /// Run only this node. Give every process the same other arguments.
    #[arg(long)]
    node: Option<NodeIndex>,
}

fn parse_method(text: &str) -> Result<DisseminationMethod, ValueError> {
    DisseminationMethod::deserialize(StrDeserializer::new(text))
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Acknowledgement {
    payload_index: u64,
    process_cpu_ms: f64,
}

/// Passes the frames of one node to a closure.
struct FrameHandler<Callback>(Callback);

impl<Callback: Fn(NodeIndex, Bytes) + Send + Sync + 'static> PeerHandler for FrameHandler<Callback> {
    fn handle_frame(&self, from: NodeIndex, _lane: Lane, frame: Bytes) {
        (self.0)(from, frame);
    }

    fn handle_connected(&self, _peer: NodeIndex) {}

    fn handle_disconnected(&self, _peer: NodeIndex) {}
}

struct Benchmark {
    arguments: Arguments,
    cluster: TestCluster,
    origin: NodeIndex,
    /// Every payload is its index followed by these bytes.
    body: Bytes,
}

fn main() -> Result<()> {
    let benchmark = Benchmark::new(Arguments::parse())?;
    let (finished, wait_for_finish) = mpsc::channel();
    let is_local = |node: &NodeIndex| benchmark.arguments.node.is_none_or(|local| local == *node);
    for node in benchmark.list_receivers().filter(is_local) {
        benchmark.start_receiver(node, finished.clone())?;
    }
    if is_local(&benchmark.origin) {
        return benchmark.run_origin();
    }
    let Arguments { seconds, warmup_seconds, methods, .. } = &benchmark.arguments;
    let method_time = Duration::from_secs((seconds + warmup_seconds).into()) + 2 * DRAIN_TIMEOUT;
    Ok(wait_for_finish.recv_timeout(CONNECT_TIMEOUT + method_time * methods.len() as u32)?)
}

fn read_process_cpu_ms() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
}

/// Starts runtimes like a node's. They run until the process exits.
fn start_runtimes(thread_count: usize) -> Result<Runtimes> {
    let control = Builder::new_current_thread().enable_all().build()?;
    let background = Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?;
    let runtimes = Runtimes { control: control.handle().clone(), background: background.handle().clone() };
    thread::spawn(move || {
        let _background = background;
        control.block_on(std::future::pending::<()>());
    });
    Ok(runtimes)
}

fn wait_until(timeout: Duration, condition: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !condition() && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(5));
    }
    condition()
}

impl Benchmark {
    fn new(mut arguments: Arguments) -> Result<Self> {
        let node_count = arguments.verifiers + arguments.sequencers;
        if arguments.addresses.is_empty() {
            let ports = (arguments.base_port..).take(node_count.into());
            arguments.addresses = ports.map(|port| format!("127.0.0.1:{port}")).collect();
        }
        ensure!(arguments.addresses.len() == usize::from(node_count), "expected {node_count} addresses");
        let mut body = vec![0; arguments.payload_bytes.saturating_sub(INDEX_BYTES)];
        rand::rngs::StdRng::seed_from_u64(1).fill_bytes(&mut body);
        let cluster = TestCluster::new(&vec![1; arguments.verifiers.into()], arguments.sequencers.into(), 2);
        Ok(Self { origin: arguments.verifiers, arguments, cluster, body: body.into() })
    }

    fn list_receivers(&self) -> impl Iterator<Item = NodeIndex> {
        self.cluster.committee.get_nodes().filter(|&node| node != self.origin)
    }

    fn is_silent(&self, node: NodeIndex) -> bool {
        node < self.origin && node.is_multiple_of(3) && node / 3 < self.arguments.silent_relays
    }

    /// A silent relay and the other receivers do not know each other's addresses.
    fn create_config(&self, node: NodeIndex, method: DisseminationMethod) -> PeerConfig {
        let addresses = &self.arguments.addresses;
        let get_address = |peer: NodeIndex| {
            let is_cut =
                ![node, peer].contains(&self.origin) && (self.is_silent(node) || self.is_silent(peer));
            if is_cut { UNREACHABLE_ADDRESS.into() } else { addresses[usize::from(peer)].clone() }
        };
        PeerConfig {
            roster: attestlog_types::Roster::from_genesis(&self.cluster.genesis).into(),
            node,
            key: self.cluster.node_keys[usize::from(node)].clone(),
            listen_address: addresses[usize::from(node)].clone(),
            peer_addresses: self
                .cluster
                .committee
                .get_nodes()
                .map(|peer| (peer, get_address(peer)))
                .collect(),
            dissemination: DisseminationConfig {
                method,
                max_direct_egress_bytes: 0,
                recovery_delay_us_per_megabyte: self.arguments.recovery_delay_us_per_megabyte,
            },
        }
    }

    /// An empty frame from the origin ends the benchmark.
    fn start_receiver(&self, node: NodeIndex, finished: mpsc::Sender<()>) -> Result<()> {
        let network = Arc::new(std::sync::OnceLock::<PeerNetwork>::new());
        let (sender, body) = (network.clone(), self.body.clone());
        let handler = FrameHandler(move |from, payload: Bytes| match payload.split_first_chunk() {
            Some((index, received_body)) if received_body == body => {
                let payload_index = u64::from_le_bytes(*index);
                let acknowledgement =
                    Acknowledgement { payload_index, process_cpu_ms: read_process_cpu_ms() };
                sender.wait().send(
                    from,
                    Lane::Control,
                    attestlog_types::wire::encode_frame(&acknowledgement),
                );
            }
            Some(_) => eprintln!("node {node} received a corrupt payload"),
            None => drop(finished.send(())),
        });
        let config = self.create_config(node, DisseminationMethod::Direct);
        let started = PeerNetwork::start(config, start_runtimes(self.arguments.threads)?, Arc::new(handler))?;
        network.get_or_init(|| started);
        Ok(())
    }

    fn run_origin(&self) -> Result<()> {
        let runtimes = start_runtimes(self.arguments.threads)?;
        println!(
            "latency in ms to 2/3 of the verifiers and to all nodes; CPU ms and origin MB for each payload"
        );
        println!(
            "method   quorum_p50 quorum_p99  all_p50  all_p99 incomplete process_cpu receiver_cpu origin_mb"
        );
        for (run_index, &method) in self.arguments.methods.iter().enumerate() {
            let arrivals = Arc::new(Mutex::new(Vec::new()));
            let output = arrivals.clone();
            let handler = FrameHandler(move |from, frame: Bytes| {
                let acknowledgement =
                    borsh::from_slice(&frame).expect("receivers send only acknowledgements");
                output.lock().push(Arrival { from, time: Instant::now(), acknowledgement });
            });
            let config = self.create_config(self.origin, method);
            let network = PeerNetwork::start(config, runtimes.clone(), Arc::new(handler))?;
            let is_connected =
                |node| network.is_connected(node, Lane::Control) && network.is_connected(node, Lane::Bulk);
            let all_connected = wait_until(CONNECT_TIMEOUT, || self.list_receivers().all(is_connected));
            ensure!(all_connected, "not every node connected within {CONNECT_TIMEOUT:?}");

            let first_index = (run_index as u64) << 32;
            self.run_load(&network, &arrivals, first_index, self.arguments.warmup_seconds);
            let run = self.run_load(&network, &arrivals, first_index + (1 << 31), self.arguments.seconds);
            self.print_results(method, &run);
            if run_index + 1 == self.arguments.methods.len() {
                self.list_receivers().for_each(|node| _ = network.send(node, Lane::Control, Bytes::new()));
                thread::sleep(Duration::from_millis(200));
            }
            runtimes.background.block_on(network.shut_down());
        }
        Ok(())
    }

    /// Sends open-loop for `seconds`, and collects the acknowledgements of the nodes that are not silent.
    fn run_load(
        &self,
        network: &PeerNetwork,
        arrivals: &Mutex<Vec<Arrival>>,
        first_index: u64,
        seconds: u32,
    ) -> Run {
        let read_sent_bytes =
            || Lane::ALL.iter().map(|&lane| network.get_statistics(lane).sent_bytes).sum::<u64>();
        let (start, start_cpu_ms, start_bytes) = (Instant::now(), read_process_cpu_ms(), read_sent_bytes());
        let interval = Duration::from_secs(1) / self.arguments.rate;
        let offsets = 1..=seconds * self.arguments.rate;
        let schedule: BTreeMap<u64, Instant> =
            (first_index..).zip(offsets.map(|offset| start + interval * offset)).collect();
        for (index, time) in &schedule {
            let payload = [&index.to_le_bytes(), &self.body[..]].concat();
            thread::sleep(time.saturating_duration_since(Instant::now()));
            network.disseminate(payload.into());
        }
        let is_expected = |arrival: &Arrival| {
            !self.is_silent(arrival.from) && arrival.acknowledgement.payload_index >= first_index
        };
        let expected_count = schedule.len() * self.count_honest_receivers();
        wait_until(DRAIN_TIMEOUT, || {
            arrivals.lock().iter().filter(|arrival| is_expected(arrival)).count() >= expected_count
        });
        let arrivals = arrivals.lock().drain(..).filter(is_expected).collect();
        Run {
            schedule,
            arrivals,
            cpu_ms: read_process_cpu_ms() - start_cpu_ms,
            sent_bytes: read_sent_bytes() - start_bytes,
        }
    }

    fn count_honest_receivers(&self) -> usize {
        self.list_receivers().filter(|&node| !self.is_silent(node)).count()
    }

    fn print_results(&self, method: DisseminationMethod, run: &Run) {
        let quorum_count = usize::from(self.arguments.verifiers) * 2 / 3 + 1;
        let quorum = run.list_latencies_ms(quorum_count, |node| self.cluster.committee.is_verifier(node));
        let all = run.list_latencies_ms(self.count_honest_receivers(), |_| true);
        let get_percentile =
            |sorted: &[f64], percent: usize| sorted[(sorted.len() * percent).div_ceil(100) - 1];
        let payload_count = run.schedule.len() as f64;
        // In one process, `process_cpu` covers every node.
        let receiver_cpu_ms =
            if self.arguments.node.is_some() { run.compute_receiver_cpu_ms() } else { f64::NAN };
        println!(
            "{:<8} {:>10.2} {:>10.2} {:>8.2} {:>8.2} {:>10} {:>11.2} {receiver_cpu_ms:>12.2} {:>9.2}",
            format!("{method:?}"),
            get_percentile(&quorum, 50),
            get_percentile(&quorum, 99),
            get_percentile(&all, 50),
            get_percentile(&all, 99),
            all.iter().filter(|latency| latency.is_infinite()).count(),
            run.cpu_ms / payload_count,
            run.sent_bytes as f64 / payload_count / 1e6,
        );
    }
}

struct Arrival {
    from: NodeIndex,
    time: Instant,
    acknowledgement: Acknowledgement,
}

struct Run {
    /// The scheduled send time of each payload index.
    schedule: BTreeMap<u64, Instant>,
    /// In order of arrival.
    arrivals: Vec<Arrival>,
    cpu_ms: f64,
    sent_bytes: u64,
}

impl Run {
    /// Returns, sorted, each payload's time until `count` of the selected nodes acknowledged it. The
    /// time is infinite if they never did.
    fn list_latencies_ms(&self, count: usize, is_selected: impl Fn(NodeIndex) -> bool) -> Vec<f64> {
        let mut times: BTreeMap<u64, Vec<Instant>> = BTreeMap::new();
        for arrival in self.arrivals.iter().filter(|arrival| is_selected(arrival.from)) {
            times.entry(arrival.acknowledgement.payload_index).or_default().push(arrival.time);
        }
        let compute_latency = |(index, scheduled): (&u64, &Instant)| {
            let time = times.get(index).and_then(|times| times.get(count - 1));
            time.map_or(f64::INFINITY, |time| time.duration_since(*scheduled).as_secs_f64() * 1e3)
        };
        let mut latencies: Vec<f64> = self.schedule.iter().map(compute_latency).collect();
        latencies.sort_by(f64::total_cmp);
        latencies
    }

    /// Returns the mean CPU time of a receiver's process between two acknowledgements.
    fn compute_receiver_cpu_ms(&self) -> f64 {
        let mut samples: BTreeMap<NodeIndex, Vec<f64>> = BTreeMap::new();
        for arrival in &self.arrivals {
            samples.entry(arrival.from).or_default().push(arrival.acknowledgement.process_cpu_ms);
        }
        let total_ms: f64 = samples.values().map(|cpu_ms| cpu_ms[cpu_ms.len() - 1] - cpu_ms[0]).sum();
        total_ms / (self.arrivals.len() - samples.len()) as f64
    }
}
