//! Archives the state after the last block of each snapshot interval, or else the current one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use attestlog_archive::{Archive, ArchiveError, ArchiveReader, Result};
use attestlog_ledger::{HeightPin, Ledger, ReadError};
use attestlog_replica::{FinalityObserver, Replica};
use attestlog_types::Header;
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// A pin costs a copy of each cell that changes, so an archive that hangs must not keep one.
const MAX_PIN_AGE: Duration = Duration::from_hours(1);
/// Limits a snapshot to about 60 MB/s.
const CHUNK_DELAY: Duration = Duration::from_millis(5);
/// A running log has a block at least this often.
const MAX_BLOCK_INTERVAL_US: u64 = 1_000_000;

/// The state that one archive should get next.
#[derive(Default)]
pub struct SnapshotSlot(Mutex<SlotState>);

#[derive(Default)]
struct SlotState {
    /// Of the interval of the ledger's final block. `None` until the node executes.
    start_us: Option<u64>,
    /// The state before `start_us`, unless the node did not execute then.
    pin: Option<(Arc<HeightPin>, Instant)>,
    /// The state that is being written.
    active_pin: Option<(Arc<HeightPin>, Instant)>,
}

impl SnapshotSlot {
    pub fn release_old_pin(&self) {
        let state = &mut *self.0.lock();
        for pin in [&mut state.pin, &mut state.active_pin] {
            pin.take_if(|(_, time)| time.elapsed() > MAX_PIN_AGE);
        }
    }
}

/// Only the next block shows that one is the last of its interval, and the ledger releases it soon after.
pub fn create_finality_observer(slots: Vec<Arc<SnapshotSlot>>, interval_us: u64) -> FinalityObserver {
    let mut last_start_us = None;
    Box::new(move |ledger| {
        let Some(head) = ledger.get_header(ledger.get_final_height()) else { return };
        let start_us = head.timestamp_us - head.timestamp_us % interval_us;
        if last_start_us.replace(start_us) == Some(start_us) {
            return;
        }
        let mut headers = (1..head.height).rev().map_while(|height| ledger.get_header(height));
        let last = headers.find(|header| header.timestamp_us < start_us);
        let pin = last
            .and_then(|header| ledger.pin_height(header.height).ok())
            .map(|pin| (Arc::new(pin), Instant::now()));
        for slot in &slots {
            let mut state = slot.0.lock();
            (state.start_us, state.pin) = (Some(start_us), pin.clone());
        }
    })
}

pub struct SnapshotWriter {
    slot: Arc<SnapshotSlot>,
    /// Reads the ledger at normal priority, because execution may wait for its lock.
    ledger_thread: ThreadPool,
    /// The archive has the snapshot for the interval that begins here.
    settled_start_us: Option<u64>,
}

impl SnapshotWriter {
    pub fn new(slot: Arc<SnapshotSlot>) -> anyhow::Result<Self> {
        let ledger_thread =
            ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "archive-state".into()).build()?;
        Ok(Self { slot, ledger_thread, settled_start_us: None })
    }

    pub fn write_due_snapshot(
        &mut self,
        replica: &Replica,
        archive: &Archive,
        reader: &ArchiveReader,
    ) -> Result<()> {
        let (start_us, pinned_height) = {
            let state = &mut *self.slot.0.lock();
            let Some(start_us) = state.start_us.filter(|_| state.start_us != self.settled_start_us) else {
                return Ok(());
            };
            state.active_pin.clone_from(&state.pin);
            (start_us, state.pin.as_ref().map(|(pin, _)| pin.get_header().height))
        };
        let _release = scopeguard::guard(self.slot.clone(), |slot| slot.0.lock().active_pin = None);
        let latest = match reader.find_snapshot(if pinned_height.is_some() { start_us - 1 } else { u64::MAX })
        {
            Err(error @ ArchiveError::Unavailable { .. }) => return Err(error),
            result => result.ok().flatten(),
        };
        let is_recent = |header: &Header| match pinned_height {
            Some(height) => header.height == height,
            None => header.timestamp_us + MAX_BLOCK_INTERVAL_US >= start_us,
        };
        if !latest.is_some_and(|state| is_recent(&state.finality.header)) {
            let Some(height) = pinned_height.or_else(|| self.pin_final_height(replica)) else {
                return Ok(());
            };
            match self.write_snapshot(replica, archive, reader, height) {
                // The pin has expired, or a state sync has replaced the ledger. The next pass takes the current state.
                Err(ArchiveError::Unusable(reason)) => {
                    tracing::warn!(height, "cannot archive the state: {reason}");
                    self.slot.0.lock().pin.take_if(|(pin, _)| pin.get_header().height == height);
                    return Ok(());
                }
                result => result?,
            }
        }
        self.settled_start_us = Some(start_us);
        let state = &mut *self.slot.0.lock();
        state.pin.take_if(|_| state.start_us == Some(start_us));
        Ok(())
    }

    fn pin_final_height(&self, replica: &Replica) -> Option<u64> {
        let pin = self.read_ledger(replica, |ledger| ledger.pin_height(ledger.get_final_height())).ok()?;
        let height = pin.get_header().height;
        self.slot.0.lock().active_pin = Some((Arc::new(pin), Instant::now()));
        (height > 0).then_some(height)
    }

    fn write_snapshot(
        &self,
        replica: &Replica,
        archive: &Archive,
        reader: &ArchiveReader,
        height: u64,
    ) -> Result<()> {
        let start = Instant::now();
        let manifest = self.read_ledger(replica, |ledger| ledger.read_manifest(height))?;
        let finality = replica
            .chain
            .read_finality_proof(height)
            .map_err(|error| ArchiveError::Unusable(error.to_string()))?;
        archive.write_snapshot(&finality, &manifest, |index| {
            self.ledger_thread.install(|| std::thread::sleep(CHUNK_DELAY));
            Ok(self.read_ledger(replica, |ledger| ledger.read_chunk(height, index))?.encode())
        })?;
        match reader
            .find_snapshot(finality.header.timestamp_us)?
            .filter(|state| state.finality.header == finality.header)
        {
            Some(state) => state.read_back_chunks()?,
            None => {
                return Err(ArchiveError::MissingObject { url: format!("the snapshot of height {height}") });
            }
        }
        tracing::info!(height, location = %archive.get_store().get_location(), duration = ?start.elapsed(), "archived the state");
        Ok(())
    }

    fn read_ledger<T: Send>(
        &self,
        replica: &Replica,
        read: impl FnOnce(&Ledger) -> Result<T, ReadError> + Send,
    ) -> Result<T> {
        let result = self.ledger_thread.install(|| replica.ledger.read().as_ref().map(read));
        let result = result.ok_or_else(|| ArchiveError::Unusable("the state is not loaded".into()))?;
        result.map_err(|error| ArchiveError::Unusable(error.to_string()))
    }
}
