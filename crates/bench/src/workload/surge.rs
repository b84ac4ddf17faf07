//! Sends a part of a schedule at twice its rate.

use super::{Batch, Due, IdSource, Workload};

/// The interval of a run in which the rate is doubled. It may be empty.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SurgeInterval {
    pub start_us: u64,
    pub duration_us: u64,
}

impl SurgeInterval {
    /// Converts a time of the schedule with the constant rate, which is `duration_us` longer than the run.
    fn convert_time(self, time_us: u64) -> u64 {
        time_us - (time_us.saturating_sub(self.start_us) / 2).min(self.duration_us)
    }
}

pub(crate) struct Surge<W> {
    pub payments: W,
    pub interval: SurgeInterval,
}

impl<W: Workload> Workload for Surge<W> {
    fn get_client_count(&self) -> usize {
        self.payments.get_client_count()
    }

    fn get_duration_us(&self) -> u64 {
        self.interval.convert_time(self.payments.get_duration_us())
    }

    fn peek_payment(&self) -> Option<Due> {
        self.payments.peek_payment().map(|due| Due { at_us: self.interval.convert_time(due.at_us), ..due })
    }

    fn take_payment(&mut self, ids: &mut IdSource, batch: &mut Batch) {
        let first_index = batch.tickets.len();
        self.payments.take_payment(ids, batch);
        for ticket in &mut batch.tickets[first_index..] {
            ticket.scheduled_us = self.interval.convert_time(ticket.scheduled_us);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_interval_has_twice_the_rate() {
        let interval = SurgeInterval { start_us: 20, duration_us: 20 };
        let times_us = [0, 10, 20, 30, 40, 50, 60, 70].map(|time_us| interval.convert_time(time_us));
        assert_eq!(times_us, [0, 10, 20, 25, 30, 35, 40, 50]);
    }
}
