//! Prometheus metrics. `docs/operations.md` lists them.

mod archives;
mod capacity;
mod delays;
mod skipped_sequencers;

use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};

use crate::peer_metrics::PeerMetrics;
use crate::trace::TraceMetrics;

use self::archives::ArchiveMetrics;
use self::capacity::CapacityMetrics;
use self::delays::DelayMetrics;
use self::skipped_sequencers::SkippedSequencers;

pub type Labels = [(&'static str, &'static str); 1];
type FloatGauge = Gauge<f64, AtomicU64>;

/// A step in the life of a block on one node.
#[derive(Clone, Copy)]
pub enum Stage {
    /// Decoding a received block and checking its hashes.
    Decode,
    /// A sequencer's signature verification and execution.
    Build,
    /// Signature verification and execution of a received block.
    Execute,
    /// One journal write and its sync.
    Sync,
    /// One input of the consensus core, with its actions.
    Consensus,
    /// From building or receiving a block to its finality.
    Finality,
}

const STAGE_NAMES: [&str; 6] = ["decode", "build", "execute", "sync", "consensus", "finality"];

const REPORT_KINDS: [&str; 4] = ["equivocation", "divergence", "invalid_block", "amnesia"];

/// What only a sequencer can know.
pub struct LivenessMetrics {
    pub live_stake_ratio: FloatGauge,
    pub verifier_live: Family<[(&'static str, String); 1], Gauge>,
}

impl LivenessMetrics {
    fn new(registry: &mut Registry) -> Self {
        Self {
            live_stake_ratio: register_metric(
                registry,
                "live_stake_ratio",
                "Share of the stake that is live",
            ),
            verifier_live: register_metric(
                registry,
                "verifier_live",
                "1 if the verifier voted in the last rotation",
            ),
        }
    }
}

pub struct Metrics {
    registry: Registry,
    stage_seconds: [Histogram; STAGE_NAMES.len()],
    pub final_height: Gauge,
    pub certified_height: Gauge,
    pub final_timestamp_seconds: FloatGauge,
    pub clock_seconds: FloatGauge,
    pub clock_offset_seconds: FloatGauge,
    pub view: Gauge,
    pub epoch: Gauge,
    pub protocol_version: Gauge,
    pub latest_protocol_version: Gauge,
    pub ready: Gauge,
    pub voting: Gauge,
    pub leading: Gauge,
    pub stake: Gauge,
    pub amnesiac: Gauge,
    pub diverged: Gauge,
    pub forked: Gauge,
    pub liveness: Option<LivenessMetrics>,
    pub delays: DelayMetrics,
    pub archives: ArchiveMetrics,
    pub capacity: CapacityMetrics,
    pub skipped_sequencers: SkippedSequencers,
    pub log_missing_blocks: Gauge,
    pub pool_operations: Gauge,
    pub stream_weight: Gauge,
    pub stream_window_weight: Gauge,
    pub history_unindexed_blocks: Gauge,
    pub disk_available_ratio: FloatGauge,
    pub disk_remaining_seconds: FloatGauge,
    pub resident_memory_bytes: Gauge,
    pub final_entries: Counter,
    pub snapshots: Counter,
    pub refusals: Counter,
    pub admitted_envelopes: Counter,
    pub ended_terms: Family<Labels, Counter>,
    pub reports: Family<Labels, Counter>,
    pub peer_sent_bytes: Family<Labels, Counter>,
    pub consensus_sent_bytes: Family<Labels, Counter>,
    pub peer_dropped_frames: Family<Labels, Counter>,
    pub peers: PeerMetrics,
    pub traces: TraceMetrics,
    pub client_throttles: Counter,
}

pub fn register_metric<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}

/// Its buckets range from 31 µs to 2 s.
pub fn create_duration_histogram() -> Histogram {
    Histogram::new(exponential_buckets(0.000_031_25, 2.0, 17))
}

impl Metrics {
    pub fn new(is_sequencer: bool) -> Self {
        let mut owned_registry = Registry::with_prefix("attestlog");
        let registry = &mut owned_registry;
        let stages = Family::<Labels, Histogram>::new_with_constructor(create_duration_histogram);
        let stage_seconds = STAGE_NAMES.map(|name| stages.get_or_create_owned(&[("stage", name)]));
        registry.register("stage_seconds", "Time spent in each stage of a block", stages);
        // `increase` misses the first report unless the series exists before it.
        let reports: Family<Labels, Counter> = register_metric(registry, "reports", "Fault reports, by kind");
        REPORT_KINDS.iter().for_each(|kind| drop(reports.get_or_create(&[("kind", kind)])));
        Self {
            stage_seconds,
            delays: DelayMetrics::new(registry),
            archives: ArchiveMetrics::new(registry),
            capacity: CapacityMetrics::new(registry),
            skipped_sequencers: SkippedSequencers::new(registry),
            reports,
            final_height: register_metric(registry, "final_height", "Height of the last published block"),
            certified_height: register_metric(registry, "certified_height", "Highest certified height seen"),
            final_timestamp_seconds: register_metric(
                registry,
                "final_timestamp_seconds",
                "Time of the last block",
            ),
            clock_seconds: register_metric(registry, "clock_seconds", "This node's wall clock"),
            clock_offset_seconds: register_metric(
                registry,
                "clock_offset_seconds",
                "The wall clock minus the cluster's time",
            ),
            view: register_metric(registry, "view", "Number of the current view within its epoch"),
            epoch: register_metric(registry, "epoch", "Latest epoch that the node knows"),
            protocol_version: register_metric(registry, "protocol_version", "Protocol version of that epoch"),
            latest_protocol_version: register_metric(
                registry,
                "latest_protocol_version",
                "Latest protocol version that the binary speaks",
            ),
            ready: register_metric(registry, "ready", "1 if the node answers reads"),
            voting: register_metric(registry, "voting", "1 if the verifier votes"),
            leading: register_metric(registry, "leading", "1 if the sequencer leads the current view"),
            stake: register_metric(registry, "stake", "This node's stake"),
            amnesiac: register_metric(registry, "amnesiac", "1 if the verifier has lost its vote record"),
            diverged: register_metric(registry, "diverged", "1 if a divergence stops this node"),
            forked: register_metric(
                registry,
                "forked",
                "1 if the node saw conflicting finality certificates",
            ),
            liveness: is_sequencer.then(|| LivenessMetrics::new(registry)),
            log_missing_blocks: register_metric(
                registry,
                "log_missing_blocks",
                "Blocks that await a backfill",
            ),
            pool_operations: register_metric(
                registry,
                "pool_operations",
                "Operations that wait for room in this sequencer's stream",
            ),
            stream_weight: register_metric(
                registry,
                "stream_weight",
                "Weight of this sequencer's stream that is not final",
            ),
            stream_window_weight: register_metric(
                registry,
                "stream_window_weight",
                "The limit on stream_weight",
            ),
            history_unindexed_blocks: register_metric(
                registry,
                "history_unindexed_blocks",
                "Blocks missing from the account history index",
            ),
            disk_available_ratio: register_metric(
                registry,
                "disk_available_ratio",
                "Free share of the data disk",
            ),
            disk_remaining_seconds: register_metric(
                registry,
                "disk_remaining_seconds",
                "How long the data disk lasts without pruning",
            ),
            resident_memory_bytes: register_metric(registry, "resident_memory_bytes", "Resident set size"),
            final_entries: register_metric(registry, "final_entries", "Entries published"),
            snapshots: register_metric(registry, "snapshots", "Snapshots written"),
            refusals: register_metric(
                registry,
                "overload_refusals",
                "Envelopes refused because they exceeded their credit",
            ),
            ended_terms: register_metric(
                registry,
                "ended_terms",
                "This sequencer's terms, by why they ended",
            ),
            admitted_envelopes: register_metric(
                registry,
                "admitted_envelopes",
                "Envelopes taken from this sequencer's clients",
            ),
            peer_sent_bytes: register_metric(registry, "peer_sent_bytes", "Bytes sent to peers, by lane"),
            consensus_sent_bytes: register_metric(
                registry,
                "consensus_sent_bytes",
                "Bytes of consensus messages, by kind",
            ),
            peer_dropped_frames: register_metric(registry, "peer_dropped_frames", "Frames not sent, by lane"),
            client_throttles: register_metric(
                registry,
                "client_throttles",
                "Pauses of client connections whose token exceeded its budget",
            ),
            peers: PeerMetrics::new(registry),
            traces: TraceMetrics::new(registry),
            registry: owned_registry,
        }
    }

    /// Removes the gauges that name other nodes, some of which may have left. The next refresh restores the rest.
    pub fn remove_node_series(&self) {
        self.liveness.iter().for_each(|liveness| liveness.verifier_live.clear());
        self.skipped_sequencers.remove_series();
    }

    pub fn record_stage(&self, stage: Stage, duration: Duration) {
        self.stage_seconds[stage as usize].observe(duration.as_secs_f64());
    }

    pub fn time_stage<T>(&self, stage: Stage, work: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let output = work();
        self.record_stage(stage, start.elapsed());
        output
    }

    pub fn encode_text(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry)
            .expect("a string accepts every write");
        text
    }
}
