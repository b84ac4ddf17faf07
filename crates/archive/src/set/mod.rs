//! The archives of one node: what each holds, what the node has verified, and reads from that. `docs/archives.md` has the rules.
//!
//! The node runs one [`Archiver`] for each archive on a thread of its own, so that an archive that hangs delays no other.

mod archiver;
mod copying;
mod history_runs;
mod inventory;
mod log_reads;
mod opening;
mod reads;
mod record;
mod status;
mod verification;
mod writing;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use attestlog_config::ArchiveConfig;
use attestlog_storage::codec::ObjectLimits;
use attestlog_types::holdings::subtract_ranges;
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};

pub use self::archiver::Archiver;
pub use self::log_reads::FoundOutcomes;
pub use self::reads::CheckedReads;
use self::record::Record;
pub use self::status::{ArchiveStatus, Condition};
use crate::archive::Archive;
use crate::error::{ArchiveError, Result};
use crate::location::Location;
use crate::store::{PendingCalls, Store};

/// Disjoint and ascending.
type Heights = Vec<RangeInclusive<u64>>;

const POLL_INTERVALS: RangeInclusive<Duration> = Duration::from_millis(250)..=Duration::from_secs(30);

pub struct ArchiveSettings {
    pub archives: Vec<ArchiveConfig>,
    /// The setting of that name, which is also among `archives`.
    pub archive_directory: Option<PathBuf>,
    pub retention: Option<Duration>,
    pub limits: ObjectLimits,
    /// The environment, for its `AWS_*` variables.
    pub variables: Vec<(String, String)>,
    /// For each archive, how many objects are encoded or verified at once.
    pub thread_count: NonZeroUsize,
    pub on_thread_start: fn(),
}

impl ArchiveSettings {
    /// Returns the shorter of the retention and the snapshot interval, by which the periodic work is paced.
    fn get_period(&self) -> Duration {
        let interval = Duration::from_micros(self.limits.snapshot_interval_us.get());
        self.retention.map_or(interval, |retention| retention.min(interval))
    }

    /// Returns the pause between two listings of an archive.
    pub fn get_poll_interval(&self) -> Duration {
        (self.get_period() / 4).clamp(*POLL_INTERVALS.start(), *POLL_INTERVALS.end())
    }
}

pub struct ArchiveSet {
    settings: ArchiveSettings,
    members: Vec<Member>,
    /// For each directory without links, the location that first led there.
    resolved_directories: Mutex<BTreeMap<PathBuf, Location>>,
    may_begin_archives: AtomicBool,
}

struct Member {
    location: Location,
    is_written: bool,
    record: Record,
    pool: ThreadPool,
    pending_calls: Arc<PendingCalls>,
    /// Held during a reader's verification of an object, so that concurrent lookups download it once.
    verification_lock: Mutex<()>,
    state: Mutex<MemberState>,
}

/// Only the member's [`Archiver`] changes it.
#[derive(Clone, Default)]
struct MemberState {
    archive: Option<Arc<Archive>>,
    /// `None` until the archive has been listed, and while its location holds no archive of this log.
    stored: Option<Heights>,
    /// The stored heights that the node has read back, as of a listing that has not failed since.
    checked: Heights,
    /// Whether the archive has the proofs of the node's epochs. `None` until that is known.
    has_links: Option<bool>,
    /// What the latest pass could not do.
    failures: BTreeMap<Condition, String>,
}

impl ArchiveSet {
    /// Fails if a location or an `AWS_*` variable is invalid, and touches no archive. The records go to `record_directory`,
    /// whose parent is the node's data directory.
    pub fn new(settings: ArchiveSettings, record_directory: &Path) -> Result<Self> {
        let create_member = |config: &ArchiveConfig| {
            let location: Location = config.location.parse()?;
            if let Location::S3 { .. } = location {
                Store::connect(&location, settings.variables.clone())?;
            }
            let on_thread_start = settings.on_thread_start;
            let pool = ThreadPoolBuilder::new()
                .num_threads(settings.thread_count.get())
                .thread_name(|_| "archive-pool".into())
                .start_handler(move |_| on_thread_start())
                .build();
            Ok(Member {
                pool: pool.map_err(|error| ArchiveError::new_unavailable("open", &location, error))?,
                record: Record::open(record_directory, &location),
                location,
                is_written: config.is_written,
                pending_calls: Arc::default(),
                verification_lock: Mutex::default(),
                state: Mutex::default(),
            })
        };
        Ok(Self {
            members: settings.archives.iter().map(create_member).collect::<Result<_>>()?,
            settings,
            resolved_directories: Mutex::default(),
            may_begin_archives: true.into(),
        })
    }

    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    pub fn get_settings(&self) -> &ArchiveSettings {
        &self.settings
    }

    /// Returns one for each archive, in the order of the settings. Call it once.
    pub fn create_archivers(self: &Arc<Self>) -> Vec<Archiver> {
        Vec::from_iter((0..self.members.len()).map(|index| Archiver::new(self.clone(), index)))
    }

    /// Returns the heights that any archive stores.
    fn list_stored_heights(&self) -> Heights {
        subtract_ranges(self.members.iter().flat_map(|it| it.state.lock().stored.clone()).flatten(), [])
    }
}

fn intersect_heights(left: &[RangeInclusive<u64>], right: &[RangeInclusive<u64>]) -> Heights {
    subtract_ranges(left.to_vec(), subtract_ranges(left.to_vec(), right.to_vec()))
}
