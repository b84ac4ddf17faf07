//! The table of stages that `attestlog bench` prints.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use attestlog_types::trace::PaymentStage;
use serde::Serialize;

use super::profile::{Breakdown, StageProfile, TracedPayment};

const PRINTED_PAYMENT_COUNT: usize = 5;
const PRINTED_STAGES_PER_PAYMENT: usize = 3;

/// `docs/stages.md` defines each field.
#[derive(Clone, Debug, Serialize)]
pub struct StageReport {
    pub sampled_count: u64,
    pub median: Breakdown,
    pub slowest_percent: Breakdown,
    pub slowest_payments: Vec<TracedPayment>,
}

impl StageReport {
    /// Returns `None` if no transfer was sampled.
    pub(crate) fn new(profile: &StageProfile) -> Option<Self> {
        let sampled_count = profile.count_transfers();
        (sampled_count > 0).then(|| Self {
            sampled_count,
            median: profile.compute_means(0.45..0.55),
            slowest_percent: profile.compute_means(0.99..1.0),
            slowest_payments: profile.slowest_payments.clone(),
        })
    }
}

fn sort_descending<K>(values: &BTreeMap<K, f64>) -> Vec<(&K, &f64)> {
    let mut entries = Vec::from_iter(values);
    entries.sort_by(|first, second| second.1.total_cmp(first.1));
    entries
}

fn format_shares(shares: &BTreeMap<String, f64>) -> String {
    let format_share = |(name, share): (&String, &f64)| format!("{name} {:.0}%", 100.0 * share);
    Vec::from_iter(sort_descending(shares).into_iter().map(format_share)).join(", ")
}

impl fmt::Display for TracedPayment {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [leader, origin] = [&self.leader, &self.origin].map(|name| name.as_deref().unwrap_or("unknown"));
        write!(output, "{:.1} ms at {:.2} s", self.latency_ms, self.scheduled_ms / 1000.0)?;
        write!(output, ", height {}, leader {leader}, origin {origin}", self.height)?;
        output.write_str(if self.is_copied { ", copied" } else { "" })?;
        output.write_str(if self.is_first_of_term { ", first block of a term" } else { "" })?;
        let stages = sort_descending(&self.stages_ms).into_iter().take(PRINTED_STAGES_PER_PAYMENT);
        let stages = stages.map(|(stage, time_ms)| format!("{} {time_ms:.1}", <&str>::from(stage)));
        write!(output, ": {}", Vec::from_iter(stages).join(", "))
    }
}

impl fmt::Display for StageReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { sampled_count, median, slowest_percent: slowest, slowest_payments } = self;
        writeln!(
            output,
            "stage                  median ms  slowest 1% ms   ({sampled_count} sampled transfers)"
        )?;
        for stage in
            BTreeSet::<&PaymentStage>::from_iter(median.stages_ms.keys().chain(slowest.stages_ms.keys()))
        {
            let [median_ms, slowest_ms] = [median, slowest].map(|it| it.stages_ms.get(stage).unwrap_or(&0.0));
            writeln!(output, "{:22} {median_ms:9.2} {slowest_ms:14.2}", <&str>::from(stage))?;
        }
        writeln!(output, "{:22} {:9.2} {:14.2}\n", "total", median.latency_ms, slowest.latency_ms)?;
        writeln!(output, "Slowest 1% by leader: {}", format_shares(&slowest.leader_shares))?;
        writeln!(output, "Slowest 1% by origin: {}", format_shares(&slowest.origin_shares))?;
        let (copied, first) = (100.0 * slowest.copied_share, 100.0 * slowest.first_of_term_share);
        writeln!(output, "Slowest 1%: {copied:.0}% copied, {first:.0}% in the first block of a term")?;
        slowest_payments.iter().take(PRINTED_PAYMENT_COUNT).try_for_each(|it| writeln!(output, "  {it}"))
    }
}
