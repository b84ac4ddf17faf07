//! The figures that `attestlog bench` prints.

use std::fmt;

use serde::Serialize;

use crate::measurement::{Counts, Latencies, Measurement, ReadMeasurement};
use crate::stages::StageReport;

/// `docs/bench.md` defines each field.
#[derive(Clone, Debug, Serialize)]
pub struct BenchReport {
    pub offered_per_second: f64,
    pub final_per_second: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    pub longest_gap_ms: u64,
    #[serde(flatten)]
    pub counts: Counts,
    /// `None` through the gateway, which does its own batching.
    pub transfers_per_envelope: Option<f64>,
    pub send_delay_p99_ms: f64,
    pub start_unix_us: u64,
    pub duration_seconds: f64,
    pub warmup_seconds: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub small_clients: Option<LatencyReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reads: Option<ReadReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lookups: Option<ReadReport>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub series: Vec<SecondReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stages: Option<StageReport>,
}

#[derive(Clone, Debug, Serialize)]
pub struct LatencyReport {
    pub offered_count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl LatencyReport {
    fn new(latencies: &Latencies) -> Option<Self> {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|it| latencies.get_quantile_ms(it));
        let offered_count = latencies.get_count();
        (offered_count > 0).then_some(Self { offered_count, p50_ms, p99_ms, p999_ms, max_ms })
    }
}

impl fmt::Display for LatencyReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offered_count, p50_ms, p99_ms, p999_ms, max_ms } = self;
        write!(output, "{offered_count} offered, p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms")?;
        write!(output, ", p99.9 {p999_ms:.1} ms, max {max_ms:.1} ms")
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct ReadReport {
    #[serde(flatten)]
    pub latencies: LatencyReport,
    pub failed_count: u64,
}

impl ReadReport {
    fn new(reads: &ReadMeasurement) -> Option<Self> {
        Some(Self { latencies: LatencyReport::new(&reads.latencies)?, failed_count: reads.failed_count })
    }
}

/// One second of the run. The latencies are those of the transfers scheduled in it.
#[derive(Clone, Debug, Serialize)]
pub struct SecondReport {
    pub second: usize,
    pub offered_count: u64,
    pub final_count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

fn round_to_hundredths(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

impl BenchReport {
    pub(crate) fn new(measurement: &Measurement) -> Self {
        let Measurement { counts, latencies, warmup_us, schedule_end_us, .. } = measurement;
        let get_seconds = |end_us: u64| end_us.saturating_sub(*warmup_us).max(1) as f64 / 1e6;
        let receipt_count = counts.committed_count + counts.rejected_count + counts.conflict_count;
        let receipt_seconds = get_seconds(measurement.last_receipt_us.max(*schedule_end_us));
        let series = measurement.series.iter().enumerate().map(|(index, second)| SecondReport {
            second: index,
            offered_count: second.latencies.get_count(),
            final_count: second.receipt_count,
            p50_ms: second.latencies.get_quantile_ms(0.5),
            p99_ms: second.latencies.get_quantile_ms(0.99),
            max_ms: second.latencies.get_quantile_ms(1.0),
        });
        Self {
            offered_per_second: round_to_hundredths(
                counts.offered_count as f64 / get_seconds(*schedule_end_us),
            ),
            final_per_second: round_to_hundredths(receipt_count as f64 / receipt_seconds),
            p50_ms: latencies.get_quantile_ms(0.5),
            p99_ms: latencies.get_quantile_ms(0.99),
            p999_ms: latencies.get_quantile_ms(0.999),
            max_ms: latencies.get_quantile_ms(1.0),
            longest_gap_ms: measurement.longest_gap_ms,
            counts: *counts,
            transfers_per_envelope: (counts.envelope_count > 0)
                .then(|| round_to_hundredths(counts.signed_count as f64 / counts.envelope_count as f64)),
            send_delay_p99_ms: measurement.send_delays.get_quantile_ms(0.99),
            start_unix_us: measurement.start_unix_us,
            duration_seconds: get_seconds(*schedule_end_us),
            warmup_seconds: *warmup_us as f64 / 1e6,
            small_clients: LatencyReport::new(&measurement.small_client_latencies),
            reads: ReadReport::new(&measurement.reads),
            lookups: ReadReport::new(&measurement.lookups),
            series: series.collect(),
            stages: StageReport::new(&measurement.stages),
        }
    }
}

impl fmt::Display for BenchReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50_ms, p99_ms, p999_ms, max_ms, counts, .. } = self;
        if let Some(stages) = &self.stages {
            writeln!(output, "{stages}")?;
        }
        if !self.series.is_empty() {
            writeln!(output, "second    offered      final   p50 ms   p99 ms   max ms")?;
        }
        for SecondReport { second, offered_count, final_count, p50_ms, p99_ms, max_ms } in &self.series {
            writeln!(
                output,
                "{second:6} {offered_count:10} {final_count:10} {p50_ms:8.1} {p99_ms:8.1} {max_ms:8.1}"
            )?;
        }
        write!(
            output,
            "Rate      offered {:.0}/s, final {:.0}/s",
            self.offered_per_second, self.final_per_second
        )?;
        writeln!(
            output,
            ", over {:.1} s after a warm-up of {} s",
            self.duration_seconds, self.warmup_seconds
        )?;
        writeln!(
            output,
            "Latency   p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, p99.9 {p999_ms:.1} ms, max {max_ms:.1} ms"
        )?;
        writeln!(output, "Gap       at most {} ms without a receipt", self.longest_gap_ms)?;
        write!(output, "Outcomes  {} committed, {} rejected", counts.committed_count, counts.rejected_count)?;
        write!(output, ", {} conflicts, {} expired", counts.conflict_count, counts.expired_count)?;
        writeln!(output, ", {} unresolved ({} never sent)", counts.unresolved_count, counts.unsent_count)?;
        if let Some(latencies) = &self.small_clients {
            writeln!(output, "Small     {latencies}")?;
        }
        for (label, reads) in [("Reads", &self.reads), ("Lookups", &self.lookups)] {
            if let Some(ReadReport { latencies, failed_count }) = reads {
                writeln!(output, "{label:9} {latencies}, {failed_count} failed")?;
            }
        }
        write!(output, "Sending   {} clients", counts.client_count)?;
        if let Some(transfers_per_envelope) = self.transfers_per_envelope {
            write!(output, ", {transfers_per_envelope:.1} transfers per envelope")?;
        }
        write!(output, ", {} refused, {} resent", counts.refused_count, counts.resent_count)?;
        write!(output, ", send delay p99 {:.1} ms", self.send_delay_p99_ms)
    }
}
