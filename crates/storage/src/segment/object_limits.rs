//! Where an archive's object ends. Two adjacent headers decide, so writers with equal limits produce equal ranges.

use std::num::NonZeroU64;

use attestlog_types::Header;

const DEFAULT_DURATION_US: u64 = 600_000_000;
const DAY_US: u64 = 86_400_000_000;

/// Readers depend on none of these. `journal/archive-objects.md` has the measurements behind the defaults.
#[derive(Clone, Copy, Debug)]
pub struct ObjectLimits {
    /// An object ends with the block that reaches a multiple of this position.
    pub entry_count: NonZeroU64,
    /// An object ends at each multiple of this height.
    pub block_count: NonZeroU64,
    /// An object ends before each multiple of this time, so an archive trails the log by about this much at most.
    pub duration_us: NonZeroU64,
    /// Likewise, so that each snapshot follows an object's last block.
    pub snapshot_interval_us: NonZeroU64,
    /// Headers do not state their blocks' sizes, so an object also ends at the first certificate after this many bytes.
    /// At the default, only attachments can cause that.
    pub byte_count: usize,
    /// The entries of a frame, which a receipt reads and hashes. At most 32,768.
    pub frame_entry_count: u32,
}

impl Default for ObjectLimits {
    fn default() -> Self {
        let [entry_count, block_count, duration_us, snapshot_interval_us] =
            [1 << 20, 1 << 16, DEFAULT_DURATION_US, DAY_US]
                .map(|limit| NonZeroU64::new(limit).expect("no limit is 0"));
        Self {
            entry_count,
            block_count,
            duration_us,
            snapshot_interval_us,
            byte_count: 256 << 20,
            frame_entry_count: 1024,
        }
    }
}

impl ObjectLimits {
    /// Returns whether the next object begins after `header`. `child` is `None` while no later block is final.
    pub fn is_object_end(&self, header: &Header, child: Option<&Header>) -> bool {
        let crosses_time = |interval_us: u64| {
            child.is_some_and(|child| child.timestamp_us / interval_us != header.timestamp_us / interval_us)
        };
        header.is_boundary()
            || header.height % self.block_count == 0
            || header.first_position / self.entry_count != header.get_end_position() / self.entry_count
            || crosses_time(DAY_US)
            || crosses_time(self.duration_us.get())
            || crosses_time(self.snapshot_interval_us.get())
    }
}
