//! Metrics of the peers' budgets. Only sequencers and peers that were throttled have series of their own.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use attestlog_network::{Lane, PeerNetwork};
use attestlog_types::Committee;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;

use crate::metrics::register_metric;

type SecondsFamily = Family<[(&'static str, String); 2], Counter<f64, AtomicU64>>;

pub struct PeerMetrics {
    throttled_seconds: SecondsFamily,
    processor_seconds: SecondsFamily,
}

impl PeerMetrics {
    pub fn new(registry: &mut Registry) -> Self {
        Self {
            throttled_seconds: register_metric(
                registry,
                "peer_throttled_seconds",
                "Time for which a peer's lane was not read because it had exceeded its budget",
            ),
            processor_seconds: register_metric(
                registry,
                "peer_processor_seconds",
                "Processor time charged to the costliest peer of a role, by lane",
            ),
        }
    }

    pub fn record_budgets(&self, committee: &Committee, network: &PeerNetwork) {
        let roles = [
            ("verifier", committee.get_verifiers()),
            ("sequencer", committee.get_sequencers()),
            ("observer", committee.get_observers()),
        ];
        for lane in Lane::ALL {
            let raise_total = |family: &SecondsFamily, label, value: &str, total: Duration| {
                let counter =
                    family.get_or_create(&[(label, value.into()), ("lane", lane.get_name().into())]);
                counter.inc_by((total.as_secs_f64() - counter.get()).max(0.0));
            };
            for (role, peers) in roles.clone() {
                let mut max_time = Duration::ZERO;
                for peer in peers {
                    let statistics = network.get_budget_statistics(peer, lane);
                    if committee.is_sequencer(peer) || !statistics.throttled_time.is_zero() {
                        let name = &committee.get_node(peer).name;
                        raise_total(&self.throttled_seconds, "peer", name, statistics.throttled_time);
                    }
                    max_time = max_time.max(statistics.processor_time);
                }
                raise_total(&self.processor_seconds, "role", role, max_time);
            }
        }
    }
}
