//! The gauges of a sequencer's `SlowNodes`.

use attestlog_types::Committee;
use attestlog_types::health::NodeDelay;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use super::{FloatGauge, register_metric};

type NodeFamily<M> = Family<[(&'static str, String); 1], M>;

pub struct DelayMetrics {
    vote_delay_seconds: NodeFamily<FloatGauge>,
    sequencer_delay_seconds: NodeFamily<FloatGauge>,
    sequencer_yielding: NodeFamily<Gauge>,
    node_slow: NodeFamily<Gauge>,
}

impl DelayMetrics {
    pub fn new(registry: &mut Registry) -> Self {
        Self {
            vote_delay_seconds: register_metric(
                registry,
                "vote_delay_seconds",
                "How late the verifier's votes arrive",
            ),
            sequencer_delay_seconds: register_metric(
                registry,
                "sequencer_delay_seconds",
                "The mean time by which the sequencer's stalls delay a message",
            ),
            sequencer_yielding: register_metric(
                registry,
                "sequencer_yielding",
                "1 while the sequencer declines its turns",
            ),
            node_slow: register_metric(registry, "node_slow", "1 if the node has been slow for 10 s"),
        }
    }

    /// Omits the nodes that `delays` lacks, so that a node that is down keeps no old value.
    pub fn replace_series<'a>(&self, committee: &Committee, delays: impl Iterator<Item = &'a NodeDelay>) {
        [&self.vote_delay_seconds, &self.sequencer_delay_seconds].into_iter().for_each(Family::clear);
        [&self.sequencer_yielding, &self.node_slow].into_iter().for_each(Family::clear);
        for delay in delays {
            let create_labels = |key| [(key, committee.get_node(delay.node).name.clone())];
            let seconds = delay.delay_us as f64 / 1e6;
            self.node_slow.get_or_create(&create_labels("node")).set(delay.is_slow.into());
            if committee.is_sequencer(delay.node) {
                self.sequencer_delay_seconds.get_or_create(&create_labels("sequencer")).set(seconds);
                self.sequencer_yielding
                    .get_or_create(&create_labels("sequencer"))
                    .set(delay.is_yielding.into());
            } else {
                self.vote_delay_seconds.get_or_create(&create_labels("verifier")).set(seconds);
            }
        }
    }
}
