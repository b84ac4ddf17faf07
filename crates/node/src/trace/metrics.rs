//! Histograms of the stages and spans that begin and end on one node.

use attestlog_types::trace::{BlockEvent, BlockTrace, EnvelopeEvent, EnvelopeTrace, PaymentStage};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

use self::Series::{Span, Stage};
use crate::metrics::{Labels, create_duration_histogram};

#[derive(Clone, Copy)]
enum Series {
    Stage(PaymentStage),
    /// Several stages. Network time is the difference between two spans.
    Span(&'static str),
}

/// Each with its first and its last event.
const ENVELOPE_SERIES: [(Series, EnvelopeEvent, EnvelopeEvent); 3] = [
    (Stage(PaymentStage::OriginQueue), EnvelopeEvent::Received, EnvelopeEvent::Dequeued),
    (Stage(PaymentStage::OriginVerification), EnvelopeEvent::Dequeued, EnvelopeEvent::Verified),
    (Span("origin"), EnvelopeEvent::Received, EnvelopeEvent::ReceiptEncoded),
];

const BLOCK_SERIES: [(Series, BlockEvent, BlockEvent); 11] = [
    (Stage(PaymentStage::Build), BlockEvent::Cut, BlockEvent::Proposed),
    (Stage(PaymentStage::VerifierExecution), BlockEvent::Received, BlockEvent::Executed),
    (Stage(PaymentStage::AttestSync), BlockEvent::Executed, BlockEvent::AttestSynced),
    (Stage(PaymentStage::AttestSend), BlockEvent::AttestSynced, BlockEvent::AttestSent),
    (Stage(PaymentStage::LockAssembly), BlockEvent::AttestQuorum, BlockEvent::Locked),
    (Stage(PaymentStage::CommitSync), BlockEvent::Locked, BlockEvent::CommitSynced),
    (Stage(PaymentStage::CommitSend), BlockEvent::CommitSynced, BlockEvent::CommitSent),
    (Stage(PaymentStage::CertificateAssembly), BlockEvent::CommitQuorum, BlockEvent::Certified),
    (Stage(PaymentStage::Publication), BlockEvent::Certified, BlockEvent::Published),
    (Span("attest_round"), BlockEvent::Proposed, BlockEvent::AttestQuorum),
    (Span("commit_round"), BlockEvent::Locked, BlockEvent::CommitQuorum),
];

#[derive(Clone)]
pub struct TraceMetrics {
    stages: Family<Labels, Histogram>,
    spans: Family<Labels, Histogram>,
}

impl TraceMetrics {
    pub fn new(registry: &mut Registry) -> Self {
        let mut register_family = |name, help| {
            let family = Family::<Labels, Histogram>::new_with_constructor(create_duration_histogram);
            registry.register(name, help, family.clone());
            family
        };
        Self {
            stages: register_family("payment_stage_seconds", "Time spent in each stage of a payment"),
            spans: register_family("payment_span_seconds", "Time of several consecutive stages of a payment"),
        }
    }

    fn observe_interval(&self, series: Series, start_us: Option<u64>, end_us: Option<u64>) {
        let Some((start_us, end_us)) = start_us.zip(end_us) else { return };
        let histogram = match series {
            Stage(stage) => self.stages.get_or_create(&[("stage", stage.into())]),
            Span(name) => self.spans.get_or_create(&[("span", name)]),
        };
        histogram.observe(end_us.saturating_sub(start_us) as f64 / 1e6);
    }

    pub(super) fn observe_stage(&self, stage: PaymentStage, start_us: Option<u64>, end_us: u64) {
        self.observe_interval(Stage(stage), start_us, Some(end_us));
    }

    pub(super) fn observe_envelope_event(&self, trace: &EnvelopeTrace, event: EnvelopeEvent) {
        for (series, start, end) in ENVELOPE_SERIES.into_iter().filter(|(.., end)| *end == event) {
            self.observe_interval(series, trace.find_time_us(start), trace.find_time_us(end));
        }
    }

    pub(super) fn observe_block_event(&self, trace: &BlockTrace, event: BlockEvent) {
        for (series, start, end) in BLOCK_SERIES.into_iter().filter(|(.., end)| *end == event) {
            self.observe_interval(series, trace.find_time_us(start), trace.find_time_us(end));
        }
    }

    /// `arrival_us` is that of an envelope of the final block of `trace`.
    pub(super) fn observe_wait(&self, trace: &BlockTrace, arrival_us: u64) {
        for (stage, duration_us) in trace.split_wait(arrival_us) {
            self.observe_stage(stage, Some(0), duration_us);
        }
        self.observe_interval(Span("leader"), Some(arrival_us), trace.find_time_us(BlockEvent::Certified));
    }
}
