//! The raw figures of a run, which can be saved and merged with those of other hosts.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use hdrhistogram::Histogram;
use hdrhistogram::serialization::{Deserializer, Serializer, V2Serializer};
use serde::de::Error as _;
use serde::ser::Error as _;
use serde::{Deserialize, Serialize};

use crate::stages::StageProfile;

/// Runs that start further apart did not load the cluster together, so their rates must not be added.
const MAX_START_DIFFERENCE_US: u64 = 100_000;

/// Latencies in microseconds. It is stored as the hexadecimal form of the HDR V2 encoding.
#[derive(Clone, Debug)]
pub(crate) struct Latencies(Histogram<u64>);

impl Latencies {
    pub fn new(significant_digits: u8) -> Self {
        Self(Histogram::new(significant_digits).expect("at most 5 significant digits"))
    }

    pub fn record_latency(&mut self, scheduled_us: u64, finished_us: u64) {
        self.0.record(finished_us.saturating_sub(scheduled_us)).expect("the histogram resizes itself");
    }

    pub fn get_count(&self) -> u64 {
        self.0.len()
    }

    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        if self.0.is_empty() { 0.0 } else { self.0.value_at_quantile(quantile) as f64 / 1000.0 }
    }

    fn merge(&mut self, other: &Self) -> Result<()> {
        self.0.auto(true);
        Ok(self.0.add(&other.0)?)
    }
}

impl Default for Latencies {
    fn default() -> Self {
        Self::new(3)
    }
}

impl Serialize for Latencies {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::new();
        V2Serializer::new().serialize(&self.0, &mut bytes).map_err(S::Error::custom)?;
        serializer.serialize_str(&hex::encode(bytes))
    }
}

impl<'de> Deserialize<'de> for Latencies {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = hex::decode(String::deserialize(deserializer)?).map_err(D::Error::custom)?;
        Deserializer::new().deserialize(&mut &bytes[..]).map(Self).map_err(D::Error::custom)
    }
}

/// Totals that add up across hosts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    pub client_count: u64,
    pub offered_count: u64,
    pub committed_count: u64,
    pub rejected_count: u64,
    pub conflict_count: u64,
    pub expired_count: u64,
    /// Transfers with no final answer at the end, including those in the warm-up and those never sent.
    pub unresolved_count: u64,
    /// Transfers that `--max-in-flight` held back until the end.
    pub unsent_count: u64,
    pub refused_count: u64,
    pub resent_count: u64,
    pub envelope_count: u64,
    /// Transfers in those envelopes.
    pub signed_count: u64,
}

impl Counts {
    pub(crate) fn add_counts(&mut self, other: &Self) {
        self.client_count += other.client_count;
        self.offered_count += other.offered_count;
        self.committed_count += other.committed_count;
        self.rejected_count += other.rejected_count;
        self.conflict_count += other.conflict_count;
        self.expired_count += other.expired_count;
        self.unresolved_count += other.unresolved_count;
        self.unsent_count += other.unsent_count;
        self.refused_count += other.refused_count;
        self.resent_count += other.resent_count;
        self.envelope_count += other.envelope_count;
        self.signed_count += other.signed_count;
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Second {
    /// Receipts that arrived in this second.
    pub receipt_count: u64,
    /// Of the transfers scheduled in this second.
    pub latencies: Latencies,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReadMeasurement {
    pub latencies: Latencies,
    pub failed_count: u64,
}

impl ReadMeasurement {
    fn merge(&mut self, other: &Self) -> Result<()> {
        self.failed_count += other.failed_count;
        self.latencies.merge(&other.latencies)
    }
}

/// Times are microseconds since `start_unix_us`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Measurement {
    pub start_unix_us: u64,
    pub warmup_us: u64,
    pub schedule_end_us: u64,
    pub last_receipt_us: u64,
    pub longest_gap_ms: u64,
    pub counts: Counts,
    pub latencies: Latencies,
    /// How late the pacing thread was, for each round of sending.
    pub send_delays: Latencies,
    /// Empty without --large-clients.
    pub small_client_latencies: Latencies,
    pub reads: ReadMeasurement,
    pub lookups: ReadMeasurement,
    /// Empty unless requested.
    pub series: Vec<Second>,
    #[serde(default)]
    pub stages: StageProfile,
}

impl Measurement {
    pub fn get_second_mut(&mut self, time_us: u64) -> &mut Second {
        let index = (time_us / 1_000_000) as usize;
        if index >= self.series.len() {
            self.series.resize_with(index + 1, || Second { receipt_count: 0, latencies: Latencies::new(2) });
        }
        &mut self.series[index]
    }

    pub fn merge(&mut self, other: &Self) -> Result<()> {
        let start_difference_us = self.start_unix_us.abs_diff(other.start_unix_us);
        ensure!(
            start_difference_us <= MAX_START_DIFFERENCE_US,
            "the runs started {} ms apart; give them the same --start-at",
            start_difference_us / 1000
        );
        ensure!(self.warmup_us == other.warmup_us, "the runs have different values of --warmup");
        self.schedule_end_us = self.schedule_end_us.max(other.schedule_end_us);
        self.last_receipt_us = self.last_receipt_us.max(other.last_receipt_us);
        self.longest_gap_ms = self.longest_gap_ms.max(other.longest_gap_ms);
        self.counts.add_counts(&other.counts);
        self.stages.merge(&other.stages);
        self.latencies.merge(&other.latencies)?;
        self.send_delays.merge(&other.send_delays)?;
        self.small_client_latencies.merge(&other.small_client_latencies)?;
        self.reads.merge(&other.reads)?;
        self.lookups.merge(&other.lookups)?;
        for (index, second) in (0..).zip(&other.series) {
            let merged = self.get_second_mut(index * 1_000_000);
            merged.receipt_count += second.receipt_count;
            merged.latencies.merge(&second.latencies)?;
        }
        Ok(())
    }

    pub fn load(path: &Path) -> Result<Self> {
        let parse_file = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        parse_file().with_context(|| format!("cannot read the --histogram file {}", path.display()))
    }
}
