//! The engines that the submitters of one reader share. See `journal/shared-submitters.md`.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::{self, Handle};
use tokio::sync::{mpsc, watch};

use super::SubmitterStatistics;
use super::task::Command;

/// An engine signs on one thread, so there is one for each worker thread. More than these would only add packets.
const MAX_ENGINE_COUNT: usize = 8;

/// The engine's task ends when this is dropped.
pub(super) struct EngineHandle {
    /// The submissions in it are bounded by each submitter's `max_in_flight_operations`.
    pub commands: mpsc::UnboundedSender<Command>,
    pub is_accepting: watch::Receiver<bool>,
    /// Only the fields about connections are set.
    pub statistics: Arc<Mutex<SubmitterStatistics>>,
    pub next_submitter_id: AtomicU64,
}

/// An engine runs on one runtime, and sends at one interval.
type EngineKey = (runtime::Id, Duration);

#[derive(Default)]
pub(crate) struct EnginePool {
    engines: Mutex<Vec<(EngineKey, Weak<EngineHandle>)>>,
}

impl EnginePool {
    /// Returns the engine of the current runtime and `linger` that has the fewest submitters, or a new one.
    pub(super) fn select_engine(
        &self,
        linger: Duration,
        start_engine: impl FnOnce() -> Arc<EngineHandle>,
    ) -> Arc<EngineHandle> {
        let (runtime, mut engines) = (Handle::current(), self.engines.lock());
        engines.retain(|(_, engine)| engine.upgrade().is_some_and(|engine| !engine.commands.is_closed()));
        let key = (runtime.id(), linger);
        let matching =
            Vec::from_iter(engines.iter().filter(|it| it.0 == key).filter_map(|it| it.1.upgrade()));
        let is_full = matching.len() >= runtime.metrics().num_workers().min(MAX_ENGINE_COUNT);
        matching.into_iter().filter(|_| is_full).min_by_key(Arc::strong_count).unwrap_or_else(|| {
            let engine = start_engine();
            engines.push((key, Arc::downgrade(&engine)));
            engine
        })
    }
}
