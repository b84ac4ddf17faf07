//! Tells operators which sequencers the verifiers skip, and why.

use std::collections::BTreeMap;

use attestlog_consensus::ComplaintReason;
use attestlog_types::health::{ProblemBoard, ProblemKind};
use attestlog_types::{Genesis, NodeIndex};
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

    pub fn report_sequencers(
        &self,
        genesis: &Genesis,
        mut reasons: BTreeMap<NodeIndex, ComplaintReason>,
        problems: &ProblemBoard,
    ) {
        // That is an ordinary failover, after which the sequencer keeps its turns.
        reasons.retain(|_, reason| *reason != ComplaintReason::Silent);
        let reasons = reasons.iter().map(|(sequencer, reason)| (&genesis.get_node(*sequencer).name, *reason));
        let messages =
            reasons.clone().map(|(name, reason)| format!("{name} is skipped, because {}", reason.describe()));
        let message = messages.reduce(|first, second| format!("{first}; {second}"));
        if problems.set_problem(ProblemKind::SequencerSkipped, message.clone()) {
            tracing::warn!(
                skipped = message.unwrap_or("none".into()),
                "the set of skipped sequencers changed"
            );
            self.0.clear();
            for (name, reason) in reasons {
                self.0
                    .get_or_create(&[("sequencer", name.clone()), ("reason", <&str>::from(reason).into())])
                    .set(1);
            }
        }
    }
}
