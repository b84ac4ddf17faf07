//! The pauses that recoveries have left in the log, as nodes state them in their holdings.
//!
//! A recovered log pauses between the backup's last block and its next one. Every replaced block was made during that
//! pause, so a client needs no query for each old block to find the doubtful ones.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
// Not `parking_lot`, whose process-wide table a child of `fork` could inherit while it is locked.
use std::sync::{Arc, Mutex};
use std::time::Duration;

use attestlog_types::Header;
use attestlog_types::holdings::Holdings;
use tokio::time::Instant;

/// Older statements are renewed in the background.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// A read waits for the renewal of older statements, which may precede a restore.
const MAX_AGE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct StatedPauses<Source> {
    times_us: Mutex<BTreeMap<Source, Vec<RangeInclusive<u64>>>>,
    refresh_time: Arc<Mutex<Option<Instant>>>,
    refresh_lock: Arc<tokio::sync::Mutex<()>>,
}

impl<Source: Clone + Ord> StatedPauses<Source> {
    fn is_older_than(&self, age: Duration) -> bool {
        self.refresh_time.lock().expect("no holder panics").is_none_or(|time| time.elapsed() >= age)
    }

    /// Runs `refresh` if it is due. That must call `record_holdings` with each reply, and have a timeout.
    pub async fn ensure_recent<F: Future<Output = ()> + Send + 'static>(&self, refresh: impl FnOnce() -> F) {
        if self.is_older_than(REFRESH_INTERVAL)
            && let Ok(guard) = self.refresh_lock.clone().try_lock_owned()
        {
            let (refresh, refresh_time) = (refresh(), self.refresh_time.clone());
            // A task, so that reads with a shorter timeout do not cancel it every time.
            tokio::spawn(async move {
                refresh.await;
                *refresh_time.lock().expect("no holder panics") = Some(Instant::now());
                drop(guard);
            });
        }
        if self.is_older_than(MAX_AGE) {
            drop(self.refresh_lock.lock().await);
        }
    }

    pub fn record_holdings(&self, source: Source, holdings: Holdings) {
        let mut times_us = holdings.replaced_times_us;
        // A range of one microsecond is a recovery whose pause is not known yet, and a kept block may have that time.
        times_us.retain(|times_us| times_us.start() < times_us.end());
        self.times_us.lock().expect("no holder panics").insert(source, times_us);
    }

    pub fn remove_source(&self, source: &Source) {
        self.times_us.lock().expect("no holder panics").remove(source);
    }

    /// Returns the sources that state a pause at the time of `header`.
    pub fn list_sources(&self, header: &Header) -> Vec<Source> {
        let times_us = self.times_us.lock().expect("no holder panics");
        let statements =
            times_us.iter().filter(|(_, ranges)| ranges.iter().any(|it| it.contains(&header.timestamp_us)));
        statements.map(|(source, _)| source.clone()).collect()
    }
}
