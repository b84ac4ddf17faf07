//! Prometheus metrics.

mod stages;

use std::time::Instant;

use attestlog_client::{Outcome, Submitter};
use axum::http::StatusCode;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use self::stages::StageMetrics;
use crate::failures::RecentFailures;

pub(crate) struct Metrics {
    pub failures: RecentFailures,
    submitter: Submitter,
    responses: Family<[(&'static str, u16); 1], Counter>,
    results: Family<[(&'static str, &'static str); 1], Counter>,
    submit_duration: Histogram,
    stages: StageMetrics,
}

impl Metrics {
    pub fn new(submitter: Submitter) -> Self {
        // 1 ms to 11.6 s, which is past the submitter's timeout.
        let submit_duration = Histogram::new(exponential_buckets(0.001, std::f64::consts::SQRT_2, 28));
        Self {
            failures: RecentFailures::default(),
            submitter,
            responses: Family::default(),
            results: Family::default(),
            submit_duration,
            stages: StageMetrics::new(),
        }
    }

    pub fn count_response(&self, status: StatusCode) {
        self.responses.get_or_create(&[("code", status.as_u16())]).inc();
    }

    pub fn record_submission(&self, outcomes: &[Outcome], start_time: Instant) {
        self.stages.record_submission(outcomes, start_time);
        self.failures.record_outcomes(outcomes);
        self.submit_duration.observe(start_time.elapsed().as_secs_f64());
        for run in outcomes.chunk_by(|first, second| first.get_status() == second.get_status()) {
            self.results.get_or_create(&[("status", run[0].get_status())]).inc_by(run.len() as u64);
        }
    }

    /// Builds the registry for each scrape, since most values are read from the submitter at that time.
    pub fn encode_text(&self, is_ready: bool, floor_height: u64) -> String {
        let mut registry = Registry::with_prefix("attestlog_gateway");
        registry.register("http_responses", "HTTP responses by status code", self.responses.clone());
        registry.register("results", "Submitted operations by result status", self.results.clone());
        let duration = self.submit_duration.clone();
        registry.register("submit_duration_seconds", "Time from a parsed request to its results", duration);
        self.stages.register_histograms(&mut registry);
        let statistics = self.submitter.get_statistics();
        for (name, help, value) in [
            ("envelopes", "Envelopes signed or relayed", statistics.envelope_count),
            ("envelope_operations", "Operations in those envelopes", statistics.operation_count),
            ("refused_operations", "Operations that a sequencer refused", statistics.refused_count),
            ("resent_operations", "Operations sent after the first time", statistics.resent_count),
            ("recovery_lookups", "Ids looked up to resolve a submission", statistics.lookup_count),
        ] {
            registry.register(name, help, ConstCounter::new(value));
        }
        for (name, help, value) in [
            ("ready", "Whether the gateway can pay", u64::from(is_ready)),
            ("verified_height", "The highest height verified, and the floor of reads", floor_height),
            (
                "in_flight_operations",
                "Operations awaiting an outcome",
                self.submitter.get_in_flight_count() as u64,
            ),
            (
                "sequencer_accepting",
                "Whether a sequencer takes envelopes",
                statistics.has_accepting_sequencer.into(),
            ),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("a string accepts every write");
        text
    }
}
