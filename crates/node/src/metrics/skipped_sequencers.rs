//! Tells operators which sequencers the verifiers skip, and why.

use std::collections::BTreeMap;

use attestlog_consensus::ComplaintReason;
use attestlog_types::health::{ProblemBoard, ProblemKind};
use attestlog_types::{Committee, NodeIndex};
use prometheus_client::encoding::EncodeMetric;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use super::register_metric;

pub struct SkippedSequencers(Family<[(&'static str, String); 2], Gauge>);

impl SkippedSequencers {
    pub fn new(registry: &mut Registry) -> Self {
        Self(register_metric(
            registry,
            "sequencer_skipped",
            "1 while the verifiers skip the sequencer's turns",
        ))
    }

    pub fn remove_series(&self) {
        self.0.clear();
    }

    pub fn report_sequencers(
        &self,
        committee: &Committee,
        reasons: BTreeMap<NodeIndex, ComplaintReason>,
        problems: &ProblemBoard,
    ) {
        let get_name = |sequencer: NodeIndex| &committee.get_node(sequencer).name;
        let messages = reasons.iter().map(|(sequencer, reason)| {
            format!("{} is skipped, because {}", get_name(*sequencer), reason.describe())
        });
        let message = messages.reduce(|first, second| format!("{first}; {second}"));
        if problems.set_problem(ProblemKind::SequencerSkipped, message.clone()) {
            tracing::warn!(
                skipped = message.unwrap_or("none".into()),
                "the set of skipped sequencers changed"
            );
        } else if !self.0.is_empty() {
            return;
        }
        // Series at 0 let a dashboard tell a healthy cluster from a missing metric.
        for sequencer in committee.get_sequencers() {
            for reason in ComplaintReason::ALL.iter().filter(|reason| **reason != ComplaintReason::Silent) {
                let labels =
                    [("sequencer", get_name(sequencer).clone()), ("reason", <&str>::from(reason).into())];
                self.0.get_or_create(&labels).set(i64::from(reasons.get(&sequencer) == Some(reason)));
            }
        }
    }
}
