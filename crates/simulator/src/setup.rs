//! What is fixed for the whole of one simulation.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use attestlog_config::TuningConfig;
use attestlog_consensus::CoreConfig;
use attestlog_driver::{NodeSettings, ProbeSettings};
use attestlog_replica::IntakeLimits;
use attestlog_storage::{RetentionConfig, StorageConfig};
use attestlog_types::epoch::EpochChain;
use attestlog_types::protocol_version::get_latest_version;
use attestlog_types::testing::{TestCluster, derive_test_key};
use attestlog_types::{GenesisNode, NodeIndex, Role};

use crate::{Behavior, CostModel, MILLISECOND, ScoreLie, Strategy, Traffic, Usage};

#[derive(Clone, Debug)]
pub struct Setup {
    pub seed: u64,
    pub stakes: Vec<u64>,
    pub sequencer_count: usize,
    pub observer_count: usize,
    /// The nodes outside the genesis that an epoch can add. Their ids follow the observers'.
    pub spare_roles: Vec<Role>,
    /// Spare nodes start as after `init-node --replacement`. Otherwise they have the first disk that `init-node` writes.
    pub has_empty_spare_disks: bool,
    pub account_count: u64,
    /// A short window also shortens the part before an id's time, and the permitted clock skew.
    pub id_window_after_ms: u32,
    pub block_interval_ms: Option<u32>,
    /// `core` replaces the part of it that configures the core.
    pub tuning: TuningConfig,
    pub core: CoreConfig,
    /// Replaces the limits that follow from `core`.
    pub intake_limits: Option<IntakeLimits>,
    pub probe: ProbeSettings,
    pub snapshot_interval_entries: u64,
    /// The age at which nodes prune their logs.
    pub retention_us: Option<u64>,
    pub adversaries: BTreeMap<NodeIndex, Behavior>,
    /// What the nodes with `Behavior::Coalition` do, from `strategy_start_us` on.
    pub strategy: Strategy,
    pub strategy_start_us: u64,
    /// Applies to every node of `adversaries`.
    pub score_lie: Option<ScoreLie>,
    /// Applies to each honest process.
    pub max_usage: Usage,
    /// Nodes that run as two processes with one key.
    pub twins: BTreeSet<NodeIndex>,
    /// Each delay is drawn from a tenth of its maximum up to the maximum.
    pub max_network_delay_us: u64,
    /// Node `i` is in site `i % site_count`, and a message between sites takes `site_delay_us` longer.
    pub site_count: NodeIndex,
    pub site_delay_us: u64,
    pub max_execution_delay_us: u64,
    pub max_sync_delay_us: u64,
    /// Delays each request of a background backfill, which stands for a log that takes hours to download.
    pub backfill_delay_us: u64,
    /// Whether a state sync that finds no state falls back to the node's disk, as in a real node.
    pub has_state_loader: bool,
    /// The mean time between two envelopes of the client.
    pub submission_interval_us: u64,
    /// Whether some of the client's ids are ahead of their window. Those may never get a receipt.
    pub sends_early_ids: bool,
    /// Backends that run the production submitter, beside that client. They are spread over the sites.
    pub submitter_count: usize,
    /// The mean time between two payments of each.
    pub payment_interval_us: u64,
    pub traffic: Option<Traffic>,
    /// Replaces `max_execution_delay_us` for the executor. It is off by default because faults need no heavy load,
    /// and tests of overload turn it on. See `journal/simulated-overload.md`.
    pub cost_model: Option<CostModel>,
    /// That of the genesis, by default the latest. `None` is the initial version, which a log of release 0.2.0 has.
    pub protocol_version: Option<u16>,
    /// Uses Ed25519, and passes every message through its wire encoding.
    pub uses_real_signatures: bool,
    pub prints_trace: bool,
}

impl Setup {
    /// Returns an honest cluster with the production settings.
    pub fn new(seed: u64, stakes: &[u64], sequencer_count: usize) -> Self {
        let tuning = TuningConfig::default();
        let genesis = TestCluster::new(stakes, sequencer_count, 0).genesis;
        let NodeSettings { core, probe, .. } = NodeSettings::new(&tuning, &EpochChain::new(genesis));
        Self {
            seed,
            stakes: stakes.to_vec(),
            sequencer_count,
            observer_count: 0,
            spare_roles: Vec::new(),
            has_empty_spare_disks: false,
            account_count: 12,
            id_window_after_ms: 60_000,
            block_interval_ms: None,
            tuning,
            core,
            intake_limits: None,
            probe,
            snapshot_interval_entries: 1_000,
            retention_us: None,
            adversaries: BTreeMap::new(),
            strategy: Strategy::default(),
            strategy_start_us: 0,
            score_lie: None,
            max_usage: Usage::UNLIMITED,
            twins: BTreeSet::new(),
            max_network_delay_us: 2 * MILLISECOND,
            site_count: 1,
            site_delay_us: 0,
            max_execution_delay_us: MILLISECOND,
            max_sync_delay_us: 2 * MILLISECOND,
            backfill_delay_us: 0,
            has_state_loader: false,
            submission_interval_us: 100 * MILLISECOND,
            sends_early_ids: false,
            submitter_count: 0,
            payment_interval_us: 50 * MILLISECOND,
            traffic: None,
            cost_model: None,
            protocol_version: Some(get_latest_version()),
            uses_real_signatures: false,
            prints_trace: false,
        }
    }

    pub(crate) fn create_node_settings(&self, epochs: &EpochChain) -> NodeSettings {
        NodeSettings { core: self.core.clone(), probe: self.probe, ..NodeSettings::new(&self.tuning, epochs) }
    }

    pub(crate) fn create_storage_config(&self, seed: u64) -> StorageConfig {
        let create_retention =
            |age_us| RetentionConfig { max_age: Duration::from_micros(age_us), has_archives: false };
        let mut config = StorageConfig::new_small(seed);
        if self.traffic.is_some() {
            // Compressing and merging small files would dominate the wall time.
            (config.span_bytes, config.segment_bytes, config.journal_file_bytes) =
                (64 << 10, 4 << 20, 1 << 20);
            config.scrub_interval = StorageConfig::default().scrub_interval;
        }
        StorageConfig { retention: self.retention_us.map(create_retention), ..config }
    }

    pub(crate) fn list_byzantine_nodes(&self) -> BTreeSet<NodeIndex> {
        self.adversaries.keys().chain(&self.twins).copied().collect()
    }

    pub(crate) fn create_cluster(&self) -> TestCluster {
        TestCluster::with_changes(&self.stakes, self.sequencer_count, self.account_count, |genesis| {
            genesis.id_window_after_ms = self.id_window_after_ms;
            genesis.id_window_before_ms = genesis.id_window_before_ms.min(self.id_window_after_ms / 4);
            genesis.max_clock_skew_ms = genesis.max_clock_skew_ms.min(self.id_window_after_ms / 2);
            genesis.protocol_version = self.protocol_version;
            genesis.block_interval_ms = self.block_interval_ms;
            genesis.nodes.extend((0..self.observer_count).map(|index| {
                let name = format!("observer-{index}");
                let public_key = derive_test_key(&name).get_public_key();
                GenesisNode { name, role: Role::Observer, stake: 0, public_key }
            }));
        })
    }
}
