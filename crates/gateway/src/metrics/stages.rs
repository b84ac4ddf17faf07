//! Histograms of the stages of a payment that the gateway's client sees.

use std::time::Instant;

use attestlog_client::Outcome;
use attestlog_types::trace::PaymentStage;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

pub(super) struct StageMetrics {
    family: Family<[(&'static str, &'static str); 1], Histogram>,
    /// Its members, in the order of a payment's path.
    histograms: [Histogram; 6],
}

impl StageMetrics {
    pub fn new() -> Self {
        // 31 µs to 16 s, which is past the submitter's timeout.
        let family: Family<_, Histogram> =
            Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.000_031_25, 2.0, 20)));
        let names = [
            PaymentStage::ClientBacklog.into(),
            PaymentStage::ClientSigning.into(),
            PaymentStage::ClientRetry.into(),
            "cluster",
            PaymentStage::ClientCertificate.into(),
            PaymentStage::ClientReceipt.into(),
        ];
        Self { histograms: names.map(|name| family.get_or_create_owned(&[("stage", name)])), family }
    }

    /// Observes the first sampled envelope of a request that has just got its `outcomes`.
    pub fn record_submission(&self, outcomes: &[Outcome], mut start_time: Instant) {
        let Some(trace) = outcomes.iter().find_map(|outcome| outcome.get_receipt()?.get_trace()) else {
            return;
        };
        let end_times = [
            Some(trace.send.batch_time),
            trace.send.sends.first().map(|(_, time)| *time),
            trace.send.find_send_time(trace.reply.sequencer),
            Some(trace.reply.arrival_time),
            Some(trace.reply.verification_time),
            Some(Instant::now()),
        ];
        for (histogram, end_time) in self.histograms.iter().zip(end_times) {
            let end_time = end_time.unwrap_or(start_time);
            histogram.observe((end_time - start_time).as_secs_f64());
            start_time = end_time;
        }
    }

    pub fn register_histograms(&self, registry: &mut Registry) {
        registry.register(
            "payment_stage_seconds",
            "Time spent in each stage of a payment",
            self.family.clone(),
        );
    }
}
