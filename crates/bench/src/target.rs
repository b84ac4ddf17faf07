//! Where the load goes: to the nodes through the Rust client, or to the gateway over HTTP.

mod direct;
mod gateway;
mod http_client;

use std::sync::{Arc, Once};
use std::time::Duration;

use anyhow::{Result, ensure};
use attestlog_client::Reader;
use attestlog_config::ClusterDirectory;
use attestlog_types::TransferId;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::LoadOptions;
use crate::measurement::Counts;
use crate::recorder::Recorder;
use crate::workload::{Batch, ReadKind, ReadSubject, ScheduledRead};
use direct::DirectTarget;
use gateway::GatewayTarget;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone)]
enum Route {
    Direct(Arc<DirectTarget>),
    Gateway(Arc<GatewayTarget>),
}

impl Route {
    async fn read_account(&self, account: u64) -> Result<()> {
        match self {
            Self::Direct(target) => target.read_account(account).await,
            Self::Gateway(target) => target.read_account(account).await,
        }
    }

    /// `id` has a receipt, so every other answer is a failure.
    async fn look_up_transfer(&self, id: TransferId) -> Result<()> {
        let is_found = match self {
            Self::Direct(target) => target.is_transfer_found(id).await?,
            Self::Gateway(target) => target.is_transfer_found(id).await?,
        };
        ensure!(is_found, "the lookup of {id} found no outcome, although the transfer has a receipt");
        Ok(())
    }
}

/// Its methods never block. Every transfer passed to it is recorded exactly once: at the latest, as
/// pending, when the runtime is dropped.
pub(crate) struct Target {
    route: Route,
    /// By `ReadKind`, like `read_slots`.
    runtimes: [Handle; 2],
    read_slots: [Arc<Semaphore>; 2],
    read_slot_count: usize,
}

/// Records a read as failed unless it was answered, also if its task is dropped.
struct ReadGuard {
    recorder: Arc<Recorder>,
    kind: ReadKind,
    scheduled_us: u64,
    is_answered: bool,
}

impl Drop for ReadGuard {
    fn drop(&mut self) {
        self.recorder.record_read(self.kind, self.scheduled_us, self.is_answered);
    }
}

impl Target {
    /// Returns once the target can take load, so that connecting is not measured.
    pub async fn connect(
        directory: &ClusterDirectory,
        options: &LoadOptions,
        key_indexes: &[usize],
        lookup_runtime: Handle,
    ) -> Result<Self> {
        let (route, read_slot_count) = if options.gateway {
            (
                Route::Gateway(GatewayTarget::connect(directory, options).await?),
                options.gateway_read_connections as usize,
            )
        } else {
            (
                Route::Direct(DirectTarget::connect(directory, options, key_indexes).await?.into()),
                options.max_reads_in_flight as usize,
            )
        };
        Ok(Self {
            route,
            runtimes: [Handle::current(), lookup_runtime],
            read_slots: std::array::from_fn(|_| Semaphore::new(read_slot_count).into()),
            read_slot_count,
        })
    }

    pub fn send_batch(&self, client: usize, batch: Batch, recorder: &Arc<Recorder>) {
        match &self.route {
            Route::Direct(target) => target.send_batch(client, batch, recorder),
            Route::Gateway(target) => target.send_batch(batch, recorder),
        }
    }

    /// Returns `None` for the gateway, whose client may be unable to reach the nodes.
    pub fn get_reader(&self) -> Option<&Reader> {
        match &self.route {
            Route::Direct(target) => Some(&target.reader),
            Route::Gateway(_) => None,
        }
    }

    pub fn can_start_read(&self, read: &ScheduledRead) -> bool {
        self.read_slots[read.subject.get_kind() as usize].available_permits() > 0
    }

    pub fn has_running_reads(&self) -> bool {
        self.read_slots.iter().any(|slots| slots.available_permits() < self.read_slot_count)
    }

    /// The read fails unless `can_start_read`. A lookup before the first receipt is skipped.
    pub fn start_read(&self, read: ScheduledRead, recorder: &Arc<Recorder>) {
        let route = self.route.clone();
        match read.subject {
            ReadSubject::Account(account) => {
                self.spawn_read(read, recorder, async move { route.read_account(account).await });
            }
            ReadSubject::RecentTransfer(random_number) => {
                if let Some(id) = recorder.select_recent_id(random_number) {
                    self.spawn_read(read, recorder, async move { route.look_up_transfer(id).await });
                }
            }
        }
    }

    fn spawn_read(
        &self,
        read: ScheduledRead,
        recorder: &Arc<Recorder>,
        request: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        let kind = read.subject.get_kind();
        let mut guard =
            ReadGuard { recorder: recorder.clone(), kind, scheduled_us: read.at_us, is_answered: false };
        let Ok(slot) = self.read_slots[kind as usize].clone().try_acquire_owned() else { return };
        self.runtimes[kind as usize].spawn(async move {
            guard.is_answered = request.await.map_err(log_first_read_failure).is_ok();
            drop((guard, slot));
        });
    }

    /// Returns the counts that only the target knows: refusals, resends and envelopes.
    pub fn get_counts(&self) -> Counts {
        match &self.route {
            Route::Direct(target) => target.get_counts(),
            Route::Gateway(target) => target.get_counts(),
        }
    }
}

/// The report only counts failed reads, and there may be thousands a second.
fn log_first_read_failure(error: anyhow::Error) {
    static FIRST_FAILURE: Once = Once::new();
    FIRST_FAILURE
        .call_once(|| tracing::warn!("a read failed, and further failures are only counted: {error:#}"));
}
