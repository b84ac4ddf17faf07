//! Sends each transfer and read at its scheduled time. It runs on threads of its own, because tokio's
//! timers have a resolution of 1 ms.

use std::iter::Peekable;
use std::mem;
use std::thread::sleep;
use std::time::Duration;

use attestlog_client::get_cluster_time_us;

use crate::measurement::Latencies;
use crate::recorder::Recorder;
use crate::target::Target;
use crate::workload::{Batch, IdSource, ReadSchedule, Workload};

/// The shortest sleep. What comes due during it is handed over together, which makes high rates cheap.
const MIN_SLEEP_US: u64 = 100;
/// The longest sleep, so that an aborted run ends soon.
const MAX_SLEEP_US: u64 = 100_000;
/// After a stall, the backlog is sent in rounds of about this many transfers.
const MAX_ROUND_TRANSFERS: u64 = 16_384;

pub(crate) struct Pacer<'a> {
    pub target: &'a Target,
    pub recorder: &'a std::sync::Arc<Recorder>,
    pub max_in_flight: u64,
    /// When the run stops waiting.
    pub deadline_us: u64,
}

impl Pacer<'_> {
    /// Returns how late each round was. At the deadline, unsent payments remain in `workload`.
    pub fn send_transfers(&self, workload: &mut dyn Workload) -> Latencies {
        let mut send_delays = Latencies::default();
        let mut ids = IdSource::new(0);
        let mut batches: Vec<_> = (0..workload.get_client_count()).map(|_| Batch::default()).collect();
        let mut active_clients = Vec::new();
        while let Some(first) = workload.peek_payment()
            && let Some(now_us) = self.wait_until(first.at_us, || self.get_free_capacity() > 0)
        {
            send_delays.record_latency(first.at_us, now_us);
            ids.time_ms = get_cluster_time_us() / 1000;
            let mut capacity = self.get_free_capacity().min(MAX_ROUND_TRANSFERS);
            while let Some(due) = workload.peek_payment().filter(|due| due.at_us <= now_us && capacity > 0) {
                let batch = &mut batches[due.client];
                let initial_count = batch.tickets.len();
                if initial_count == 0 {
                    active_clients.push(due.client);
                }
                workload.take_payment(&mut ids, batch);
                capacity = capacity.saturating_sub((batch.tickets.len() - initial_count) as u64);
            }
            for client in active_clients.drain(..) {
                let batch = mem::take(&mut batches[client]);
                self.recorder.add_outstanding(batch.tickets.len());
                self.target.send_batch(client, batch, self.recorder);
            }
            if capacity > 0 {
                sleep(Duration::from_micros(MIN_SLEEP_US));
            }
        }
        send_delays
    }

    /// At the deadline, unsent reads remain in `reads`.
    pub fn send_reads(&self, reads: &mut Peekable<ReadSchedule>) {
        while let Some(first) = reads.peek()
            && let Some(now_us) = self.wait_until(first.at_us, || self.target.can_start_read(first))
        {
            while let Some(read) =
                reads.next_if(|read| read.at_us <= now_us && self.target.can_start_read(read))
            {
                self.target.start_read(read, self.recorder);
            }
            sleep(Duration::from_micros(MIN_SLEEP_US));
        }
    }

    /// Waits until every transfer and read has finished, or until the deadline.
    pub fn wait_for_outcomes(&self) {
        self.wait_until(0, || self.recorder.get_outstanding_count() == 0 && !self.target.has_running_reads());
    }

    fn get_free_capacity(&self) -> u64 {
        self.max_in_flight.saturating_sub(self.recorder.get_outstanding_count())
    }

    /// Returns the time once it is at least `time_us` and `is_ready`, or `None` if the run is over first.
    fn wait_until(&self, time_us: u64, is_ready: impl Fn() -> bool) -> Option<u64> {
        loop {
            let now_us = self.recorder.get_time_us();
            if now_us >= self.deadline_us || self.recorder.get_fatal_error().is_some() {
                return None;
            }
            if now_us >= time_us && is_ready() {
                return Some(now_us);
            }
            let sleep_us =
                if now_us < time_us { (time_us - now_us).min(MAX_SLEEP_US) } else { 10 * MIN_SLEEP_US };
            sleep(Duration::from_micros(sleep_us));
        }
    }
}
