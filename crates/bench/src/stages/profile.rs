//! Sums the stages of traced payments by latency, so that memory does not grow with a run and hosts can be merged.

use std::collections::BTreeMap;
use std::ops::Range;

use attestlog_types::trace::PaymentStage;
use serde::{Deserialize, Serialize};

/// The latencies in one bucket differ by about 2%.
const BUCKETS_PER_DOUBLING: f64 = 32.0;
const MAX_SLOWEST_PAYMENTS: usize = 10;

/// `docs/stages.md` defines each field.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TracedPayment {
    pub scheduled_ms: f64,
    pub latency_ms: f64,
    pub height: u64,
    pub leader: Option<String>,
    pub origin: Option<String>,
    pub last_attester: Option<String>,
    pub last_committer: Option<String>,
    pub is_copied: bool,
    pub is_first_of_term: bool,
    pub stages_ms: BTreeMap<PaymentStage, f64>,
}

/// Means over transfers in a report, and their weighted sums in a bucket.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Breakdown {
    pub latency_ms: f64,
    pub stages_ms: BTreeMap<PaymentStage, f64>,
    pub copied_share: f64,
    pub first_of_term_share: f64,
    /// By node name.
    pub leader_shares: BTreeMap<String, f64>,
    pub origin_shares: BTreeMap<String, f64>,
}

fn add_scaled_values<K: Ord + Clone>(sums: &mut BTreeMap<K, f64>, values: &BTreeMap<K, f64>, factor: f64) {
    values.iter().for_each(|(key, value)| *sums.entry(key.clone()).or_default() += factor * value);
}

impl Breakdown {
    fn from_payment(payment: &TracedPayment) -> Self {
        let get_shares = |name: &Option<String>| [(name.as_deref().unwrap_or("unknown").into(), 1.0)].into();
        Self {
            latency_ms: payment.latency_ms,
            stages_ms: payment.stages_ms.clone(),
            copied_share: payment.is_copied.into(),
            first_of_term_share: payment.is_first_of_term.into(),
            leader_shares: get_shares(&payment.leader),
            origin_shares: get_shares(&payment.origin),
        }
    }

    fn add_scaled(&mut self, other: &Self, factor: f64) {
        self.latency_ms += factor * other.latency_ms;
        self.copied_share += factor * other.copied_share;
        self.first_of_term_share += factor * other.first_of_term_share;
        add_scaled_values(&mut self.stages_ms, &other.stages_ms, factor);
        add_scaled_values(&mut self.leader_shares, &other.leader_shares, factor);
        add_scaled_values(&mut self.origin_shares, &other.origin_shares, factor);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Bucket {
    transfer_count: u64,
    sums: Breakdown,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StageProfile {
    /// In ascending order of latency.
    buckets: BTreeMap<i32, Bucket>,
    /// The slowest first, and one for each block at most.
    pub(super) slowest_payments: Vec<TracedPayment>,
}

impl StageProfile {
    /// `payment` stands for `transfer_count` sampled transfers.
    pub(super) fn add_payment(&mut self, payment: TracedPayment, transfer_count: usize) {
        let index = (payment.latency_ms.log2() * BUCKETS_PER_DOUBLING).floor() as i32;
        let bucket = self.buckets.entry(index).or_default();
        bucket.transfer_count += transfer_count as u64;
        bucket.sums.add_scaled(&Breakdown::from_payment(&payment), transfer_count as f64);
        self.rank_payment(payment);
    }

    fn rank_payment(&mut self, payment: TracedPayment) {
        match self.slowest_payments.iter_mut().find(|other| other.height == payment.height) {
            Some(other) if other.latency_ms < payment.latency_ms => *other = payment,
            Some(_) => {}
            None => self.slowest_payments.push(payment),
        }
        self.slowest_payments.sort_by(|first, second| second.latency_ms.total_cmp(&first.latency_ms));
        self.slowest_payments.truncate(MAX_SLOWEST_PAYMENTS);
    }

    pub fn merge(&mut self, other: &Self) {
        for (index, other) in &other.buckets {
            let bucket = self.buckets.entry(*index).or_default();
            bucket.transfer_count += other.transfer_count;
            bucket.sums.add_scaled(&other.sums, 1.0);
        }
        other.slowest_payments.iter().for_each(|payment| self.rank_payment(payment.clone()));
    }

    pub(super) fn count_transfers(&self) -> u64 {
        self.buckets.values().map(|bucket| bucket.transfer_count).sum()
    }

    /// Returns the means of the transfers between two quantiles of the latency. A bucket at a bound counts in part.
    pub(super) fn compute_means(&self, quantiles: Range<f64>) -> Breakdown {
        let total_count = self.count_transfers() as f64;
        let ranks = quantiles.start * total_count..quantiles.end * total_count;
        let (mut means, mut first_rank) = (Breakdown::default(), 0.0);
        for bucket in self.buckets.values() {
            let count = bucket.transfer_count as f64;
            let included_count = ranks.end.min(first_rank + count) - ranks.start.max(first_rank);
            if included_count > 0.0 {
                means.add_scaled(&bucket.sums, included_count / count / (ranks.end - ranks.start));
            }
            first_rank += count;
        }
        means
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_payment(height: u64, stage: PaymentStage, latency_ms: f64) -> TracedPayment {
        let (leader, stages_ms) = (Some(format!("sequencer-{height}")), [(stage, latency_ms)].into());
        TracedPayment { height, latency_ms, leader, stages_ms, ..TracedPayment::default() }
    }

    #[test]
    fn merged_profiles_give_the_means_of_a_range_of_all_transfers() {
        let (mut merged, mut other) = (StageProfile::default(), StageProfile::default());
        merged.add_payment(create_payment(1, PaymentStage::Build, 8.0), 398);
        other.add_payment(create_payment(2, PaymentStage::AttestSync, 100.0), 1);
        other.add_payment(create_payment(2, PaymentStage::AttestSync, 300.0), 1);
        merged.merge(&serde_json::from_str(&serde_json::to_string(&other).unwrap()).unwrap());

        assert!((merged.compute_means(0.45..0.55).latency_ms - 8.0).abs() < 1e-9);
        let slowest = merged.compute_means(0.99..1.0);
        assert!((slowest.stages_ms[&PaymentStage::Build] - 4.0).abs() < 1e-9);
        assert_eq!(
            (slowest.stages_ms[&PaymentStage::AttestSync], slowest.leader_shares["sequencer-2"]),
            (100.0, 0.5)
        );
        assert_eq!(Vec::from_iter(merged.slowest_payments.iter().map(|it| it.latency_ms)), [300.0, 8.0]);
    }
}
