//! The paths of block objects. A path is only a claim until its object has been verified.

use attestlog_storage::HeldRange;
use attestlog_types::recovery::Lineage;
use attestlog_types::{Hash, IncarnationId};

pub(crate) const LOGS_PREFIX: &str = "logs";
pub(crate) const DAY_US: u64 = 86_400_000_000;

/// The prefix of the objects that begin on one day. It names the first block of that day that its writer had, so
/// that a listing of the prefixes finds a height or a position too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct DayPrefix {
    /// UTC days since the Unix epoch.
    pub day: u64,
    pub first_height: u64,
    pub first_position: u64,
}

impl DayPrefix {
    pub fn from_range(range: &HeldRange) -> Self {
        let HeldRange { first_height, first_position, first_timestamp_us, .. } = *range;
        Self { day: first_timestamp_us / DAY_US, first_height, first_position }
    }

    pub fn parse(text: &str) -> Option<Self> {
        let mut fields = text.split('-').map(|field| field.parse().ok());
        let prefix =
            Self { day: fields.next()??, first_height: fields.next()??, first_position: fields.next()?? };
        (prefix.to_string() == text).then_some(prefix)
    }

    pub fn accepts_range(&self, range: &HeldRange) -> bool {
        let own = Self::from_range(range);
        self.day == own.day
            && self.first_height <= own.first_height
            && self.first_position <= own.first_position
    }
}

impl std::fmt::Display for DayPrefix {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:06}-{:012}-{}", self.day, self.first_height, self.first_position)
    }
}

pub(crate) fn format_blocks_prefix(incarnation: IncarnationId) -> String {
    format!("{LOGS_PREFIX}/{incarnation}/blocks")
}

/// Returns the prefix of one day's objects, or of the tails.
pub(crate) fn format_object_prefix(incarnation: IncarnationId, day: Option<DayPrefix>) -> String {
    match day {
        Some(day) => format!("{}/{day}", format_blocks_prefix(incarnation)),
        None => format!("{LOGS_PREFIX}/{incarnation}/tails"),
    }
}

/// Determines every byte of a block object, so a process that has verified one can trust later ranged reads by its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ObjectName {
    /// That of the last block's certificate.
    pub incarnation: IncarnationId,
    /// `None` for a tail.
    pub(crate) day: Option<DayPrefix>,
    pub range: HeldRange,
    /// Where the next object begins. The blocks from there on only lead to a certificate, and are in both objects.
    pub next_height: u64,
    /// The hash of the block at `range.last_height`.
    pub last_hash: Hash,
    /// The length of the table of contents, with which the object begins.
    pub(crate) contents_length: u32,
    /// The hash of the table of contents, which has the hash of every section.
    pub content_hash: Hash,
}

impl ObjectName {
    /// A tail ends at a backup's head instead of a boundary. A later backup deletes it, so it never permits pruning.
    pub fn is_tail(&self) -> bool {
        self.day.is_none()
    }

    /// Returns the heights below the overlap. Only those are found by their time, since the overlap may reach the next day.
    pub(crate) fn get_own_heights(&self) -> std::ops::RangeInclusive<u64> {
        self.range.first_height..=self.next_height - 1
    }

    /// Returns the path within the archive.
    pub fn format_path(&self) -> String {
        format!("{}/{}", self.format_prefix(), self.format_file_name())
    }

    pub(crate) fn format_prefix(&self) -> String {
        format_object_prefix(self.incarnation, self.day)
    }

    /// The inverse of [`Self::format_path`] for a permanent object.
    pub(crate) fn parse_path(path: &str) -> Option<Self> {
        let [_, incarnation, _, day, file_name] = Vec::from_iter(path.split('/')).try_into().ok()?;
        Self::parse(incarnation.parse().ok()?, Some(DayPrefix::parse(day)?), file_name)
    }

    fn format_file_name(&self) -> String {
        let Self { range, next_height, last_hash, contents_length, content_hash, .. } = self;
        let overlap_count = range.last_height + 1 - next_height;
        format!("{}.{overlap_count}.{last_hash}.{contents_length}.{content_hash}", range.format_fields())
    }

    pub(crate) fn parse(incarnation: IncarnationId, day: Option<DayPrefix>, file_name: &str) -> Option<Self> {
        let mut fields = file_name.split('.');
        let range = HeldRange::parse_fields(fields.next()?)?;
        let next_height = (range.last_height + 1).checked_sub(fields.next()?.parse().ok()?)?;
        let name = Self {
            incarnation,
            day,
            range,
            next_height,
            last_hash: fields.next()?.parse().ok()?,
            contents_length: fields.next()?.parse().ok()?,
            content_hash: fields.next()?.parse().ok()?,
        };
        let is_valid = next_height > range.first_height
            && day.is_none_or(|day| day.accepts_range(&range))
            && name.format_file_name() == file_name;
        is_valid.then_some(name)
    }

    /// Returns whether every recovery of `lineage` has kept the last block, and so all of them.
    pub(crate) fn survives_in(&self, lineage: &Lineage) -> bool {
        lineage.check_survival(self.incarnation, self.range.last_height, &self.last_hash).is_ok()
    }
}
