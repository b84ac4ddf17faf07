//! Schedules of transfers and reads.

mod mix;
mod population;
mod reads;
mod surge;
mod trace;
mod traffic;

use attestlog_types::{Operation, TransferId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub(crate) use mix::Mix;
pub use mix::MixOptions;
pub(crate) use population::Population;
pub(crate) use reads::{
    ReadKind, ReadSchedule, ReadSubject, ScheduledRead, generate_lookups, generate_reads, load_reads,
};
pub(crate) use surge::{Surge, SurgeInterval};
pub use trace::Shard;
pub(crate) use trace::{Trace, TraceSettings};
pub(crate) use traffic::{Traffic, TrafficSettings};

pub(crate) const MAX_CLIENTS: u32 = 4096;

/// Identifies one sent transfer in the measurement.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ticket {
    pub row: u64,
    /// Since the start of the run.
    pub scheduled_us: u64,
    pub id: TransferId,
}

/// Whole linked groups, with one ticket for each operation.
#[derive(Default)]
pub(crate) struct Batch {
    pub operations: Vec<Operation>,
    pub tickets: Vec<Ticket>,
}

impl Batch {
    pub fn push(&mut self, row: u64, scheduled_us: u64, operation: Operation) {
        self.tickets.push(Ticket { row, scheduled_us, id: operation.id });
        self.operations.push(operation);
    }
}

/// Makes ids with the time of sending. Its randomness never comes from `--seed`, so runs share no ids.
pub(crate) struct IdSource {
    pub time_ms: u64,
    random: SmallRng,
}

impl IdSource {
    pub fn new(time_ms: u64) -> Self {
        Self { time_ms, random: SmallRng::from_os_rng() }
    }

    pub fn generate_id(&mut self) -> TransferId {
        TransferId::new(self.time_ms, self.random.random())
    }
}

/// When the next payment is due, and who sends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Due {
    pub at_us: u64,
    pub client: usize,
}

/// Payments in order of time.
pub(crate) trait Workload: Send {
    fn get_client_count(&self) -> usize;

    /// Returns the index of `client`'s submitter key, from --first-submitter.
    fn get_key_index(&self, client: usize) -> usize {
        client
    }

    fn get_duration_us(&self) -> u64;

    fn peek_payment(&self) -> Option<Due>;

    /// Appends the payment that `peek_payment` announced to `batch`.
    fn take_payment(&mut self, ids: &mut IdSource, batch: &mut Batch);
}
