//! Finds where sampled transfers spent their time. `docs/stages.md` describes the stages and the method.
//!
//! During the run, a thread asks the nodes for their traces of the samples that have finished.

mod clocks;
mod path;
mod profile;
mod report;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use attestlog_client::{ClientTrace, Reader};
use attestlog_types::NodeIndex;
use attestlog_types::trace::{MAX_QUERIED_BLOCKS, MAX_QUERIED_ENVELOPES, NodeTraces};
use attestlog_types::wire::{Answer, Query};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

use crate::recorder::Recorder;
use path::ClusterTraces;
pub(crate) use profile::StageProfile;
pub use report::StageReport;

/// Nodes keep a trace for a few seconds.
const QUERY_INTERVAL: Duration = Duration::from_millis(500);
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);

/// A transfer of a sampled envelope. Times are microseconds since the start of the run.
pub(crate) struct Sample {
    pub scheduled_us: u64,
    /// When the generator passed it to the client.
    pub submitted_us: u64,
    pub finished_us: u64,
    pub trace: Arc<ClientTrace>,
}

pub(crate) struct StageCollector {
    /// It has its own connections and runtime, so that no receipt or read waits for a trace.
    reader: Reader,
    runtime: Runtime,
    warmup_us: u64,
    profile: StageProfile,
}

impl StageCollector {
    /// Opens its connections, so that no handshake falls into the run.
    pub fn connect(reader: &Reader, warmup_us: u64) -> io::Result<Self> {
        let collector = Self {
            reader: reader.create_isolated_reader().with_timeout(QUERY_TIMEOUT),
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build()?,
            warmup_us,
            profile: StageProfile::default(),
        };
        collector.runtime.block_on(collector.query_nodes(&[]));
        Ok(collector)
    }

    /// Blocks until the sender of `stop_signal` is dropped.
    pub fn collect_profile(mut self, recorder: &Recorder, stop_signal: Receiver<()>) -> StageProfile {
        while stop_signal.recv_timeout(QUERY_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            self.add_samples(recorder);
        }
        self.add_samples(recorder);
        self.profile
    }

    fn add_samples(&mut self, recorder: &Recorder) {
        let mut samples = recorder.take_samples();
        samples.retain(|sample| sample.scheduled_us >= self.warmup_us);
        if samples.is_empty() {
            return;
        }
        let stride = samples.len().div_ceil(MAX_QUERIED_ENVELOPES);
        let samples = Vec::from_iter(samples.into_iter().step_by(stride));
        let nodes = self.runtime.block_on(self.query_nodes(&samples));
        let traces = ClusterTraces::new(nodes, &samples, recorder.get_start_time());
        for sample in &samples {
            self.profile
                .add_payment(traces.trace_payment(sample, |node| self.reader.get_node_name(node)), stride);
        }
    }

    /// Omits the nodes that do not answer. Their time counts as unattributed.
    async fn query_nodes(&self, samples: &[Sample]) -> BTreeMap<NodeIndex, NodeTraces> {
        let envelopes = BTreeSet::from_iter(samples.iter().map(|sample| sample.trace.send.id));
        let blocks = BTreeSet::from_iter(samples.iter().map(|sample| sample.trace.block));
        let (committee, mut queries) = (self.reader.get_committee(), JoinSet::new());
        for node in committee.get_sequencers().chain(committee.get_verifiers()) {
            let query = Query::Traces {
                envelopes: envelopes.iter().copied().take_while(|_| committee.is_sequencer(node)).collect(),
                blocks: blocks.iter().copied().take(MAX_QUERIED_BLOCKS).collect(),
            };
            let reader = self.reader.clone();
            queries.spawn(async move {
                match reader.query_node(node, query).await.ok()?.answer {
                    Answer::Traces(traces) => Some((node, traces)),
                    _ => None,
                }
            });
        }
        queries.join_all().await.into_iter().flatten().collect()
    }
}
