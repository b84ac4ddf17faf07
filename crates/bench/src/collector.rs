//! Turns finished transfers and reads into a measurement and a history file.

use std::fs::File;
use std::io;

use crate::gap::GapTracker;
use crate::history::HistoryWriter;
use crate::measurement::Measurement;
use crate::recorder::{FinishedRead, FinishedTransfer, Recorder, Status};
use crate::workload::ReadKind;

pub(crate) struct Collector {
    measurement: Measurement,
    has_series: bool,
    first_small_client: Option<usize>,
    gaps: GapTracker,
    history: Option<HistoryWriter<File>>,
    /// Reused between rounds.
    transfers: Vec<FinishedTransfer>,
}

impl Collector {
    /// `measurement` holds the run's times and nothing else yet.
    pub fn new(
        measurement: Measurement,
        has_series: bool,
        first_small_client: Option<usize>,
        history: Option<HistoryWriter<File>>,
    ) -> Self {
        Self {
            measurement,
            has_series,
            first_small_client,
            gaps: GapTracker::default(),
            history,
            transfers: Vec::new(),
        }
    }

    /// Takes everything that `recorder` holds. Only writing the history can fail.
    pub fn collect_results(&mut self, recorder: &Recorder) -> io::Result<()> {
        let mut transfers = std::mem::take(&mut self.transfers);
        recorder.take_transfers(&mut transfers);
        transfers.drain(..).try_for_each(|transfer| self.add_transfer(transfer))?;
        self.transfers = transfers;
        recorder.take_reads().into_iter().for_each(|read| self.add_read(read));
        Ok(())
    }

    /// A transfer without a final answer counts with the time until it was given up.
    pub fn add_transfer(&mut self, transfer: FinishedTransfer) -> io::Result<()> {
        let (scheduled_us, finished_us) = (transfer.ticket.scheduled_us, transfer.finished_us);
        let (measurement, status) = (&mut self.measurement, transfer.result.status);
        if self.has_series {
            measurement.get_second_mut(scheduled_us).latencies.record_latency(scheduled_us, finished_us);
            measurement.get_second_mut(finished_us).receipt_count += u64::from(status.has_receipt());
        }
        if finished_us >= measurement.warmup_us {
            self.gaps.record_transfer(
                scheduled_us.max(measurement.warmup_us),
                finished_us,
                status.has_receipt(),
            );
        }
        let is_measured = scheduled_us >= measurement.warmup_us;
        let counts = &mut measurement.counts;
        match status {
            Status::Pending | Status::Unknown => counts.unresolved_count += 1,
            _ if !is_measured => {}
            Status::Committed => counts.committed_count += 1,
            Status::Rejected => counts.rejected_count += 1,
            Status::Conflict => counts.conflict_count += 1,
            Status::Expired => counts.expired_count += 1,
        }
        if is_measured {
            counts.offered_count += 1;
            measurement.latencies.record_latency(scheduled_us, finished_us);
            if self.first_small_client.is_some_and(|first| transfer.client >= first) {
                measurement.small_client_latencies.record_latency(scheduled_us, finished_us);
            }
            if status.has_receipt() {
                measurement.last_receipt_us = measurement.last_receipt_us.max(finished_us);
            }
        }
        self.history.as_mut().map_or(Ok(()), |history| history.add_transfer(transfer))
    }

    pub fn add_read(&mut self, read: FinishedRead) {
        if read.scheduled_us >= self.measurement.warmup_us {
            let reads = match read.kind {
                ReadKind::Balance => &mut self.measurement.reads,
                ReadKind::Lookup => &mut self.measurement.lookups,
            };
            reads.latencies.record_latency(read.scheduled_us, read.finished_us);
            reads.failed_count += u64::from(!read.is_answered);
        }
    }

    pub fn finish_measurement(self) -> io::Result<Measurement> {
        self.history.map_or(Ok(()), HistoryWriter::finish_file)?;
        Ok(Measurement { longest_gap_ms: self.gaps.compute_longest_gap_ms(), ..self.measurement })
    }
}

#[cfg(test)]
mod tests {
    use attestlog_types::TransferId;

    use super::*;
    use crate::BenchReport;
    use crate::recorder::TransferResult;
    use crate::workload::Ticket;

    /// Measures a two-second schedule of `(scheduled_ms, finished_ms, status)`, each from its own client. Clients from 2 are small.
    fn measure_transfers(warmup_us: u64, transfers: &[(u64, u64, Status)]) -> Measurement {
        let times = Measurement { warmup_us, schedule_end_us: 2_000_000, ..Measurement::default() };
        let mut collector = Collector::new(times, true, Some(2), None);
        for (client, &(scheduled_ms, finished_ms, status)) in transfers.iter().enumerate() {
            let ticket = Ticket { row: 0, scheduled_us: scheduled_ms * 1000, id: TransferId::new(0, 0) };
            let result = TransferResult { status, ..TransferResult::PENDING };
            collector
                .add_transfer(FinishedTransfer { client, ticket, finished_us: finished_ms * 1000, result })
                .unwrap();
        }
        collector.finish_measurement().unwrap()
    }

    #[test]
    fn late_and_unresolved_transfers_lower_the_rate_and_raise_the_latency() {
        let transfers = [
            (0, 1, Status::Committed),
            (500, 501, Status::Rejected),
            (1000, 4000, Status::Committed),
            (1500, 9500, Status::Pending),
        ];
        let report = BenchReport::new(&measure_transfers(0, &transfers));
        assert_eq!((report.offered_per_second, report.final_per_second), (2.0, 0.75));
        assert_eq!((report.counts.unresolved_count, report.longest_gap_ms), (1, 5500));
        assert!((8000.0..8010.0).contains(&report.p99_ms), "p99_ms {}", report.p99_ms);
        let small_clients = report.small_clients.unwrap();
        assert_eq!((small_clients.offered_count, small_clients.p50_ms as u64 / 10), (2, 300));
    }

    #[test]
    fn warmup_hides_latency_but_not_unresolved_transfers() {
        let transfers =
            [(0, 900, Status::Committed), (1, 950, Status::Pending), (1500, 1501, Status::Committed)];
        let report = BenchReport::new(&measure_transfers(1_000_000, &transfers));
        assert_eq!((report.max_ms, report.final_per_second, report.counts.unresolved_count), (1.0, 1.0, 1));
    }

    #[test]
    fn saved_measurements_merge_only_if_they_ran_together() {
        let reload =
            |measurement| serde_json::from_str(&serde_json::to_string(&measurement).unwrap()).unwrap();
        let mut merged: Measurement = reload(measure_transfers(0, &[(0, 1, Status::Committed)]));
        let mut other: Measurement = reload(measure_transfers(0, &[(1000, 1900, Status::Committed)]));
        merged.merge(&other).unwrap();
        let report = BenchReport::new(&merged);
        assert_eq!((report.final_per_second, report.p50_ms, report.longest_gap_ms), (1.0, 1.0, 900));
        assert_eq!(report.series.iter().map(|second| second.final_count).collect::<Vec<_>>(), [1, 1]);
        other.start_unix_us += 5_000_000;
        assert!(merged.merge(&other).is_err());
    }
}
