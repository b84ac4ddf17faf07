//! The list of segments. A segment's file name holds its range, so start-up opens none of them.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use attestlog_types::Header;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::error::Result;
use crate::file_system::Directory;

pub(crate) const SEGMENT_DIRECTORY: &str = "segments";
const SEGMENT_SUFFIX: &str = ".segment";
/// Typical sealed sizes, which let the catalog estimate a file's size without opening it.
const TYPICAL_ENTRY_BYTES: u64 = 40;
const TYPICAL_BLOCK_BYTES: u64 = 150;

/// Consecutive final blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeldRange {
    pub first_height: u64,
    pub last_height: u64,
    pub first_position: u64,
    /// The position after the last entry.
    pub end_position: u64,
    pub first_timestamp_us: u64,
    pub last_timestamp_us: u64,
}

impl HeldRange {
    pub fn get_heights(&self) -> RangeInclusive<u64> {
        self.first_height..=self.last_height
    }

    pub fn from_header(header: &Header) -> Self {
        Self {
            first_height: header.height,
            last_height: header.height,
            first_position: header.first_position,
            end_position: header.get_end_position(),
            first_timestamp_us: header.timestamp_us,
            last_timestamp_us: header.timestamp_us,
        }
    }

    /// Moves the end of this range to the end of `later`.
    pub fn extend_to(&mut self, later: &Self) {
        self.last_height = later.last_height;
        self.end_position = later.end_position;
        self.last_timestamp_us = later.last_timestamp_us;
    }

    pub fn estimate_sealed_bytes(&self) -> u64 {
        let entry_bytes = (self.end_position - self.first_position).saturating_mul(TYPICAL_ENTRY_BYTES);
        entry_bytes
            .saturating_add((self.last_height - self.first_height + 1).saturating_mul(TYPICAL_BLOCK_BYTES))
    }

    pub(crate) fn format_file_name(&self) -> String {
        format!("{}{SEGMENT_SUFFIX}", self.format_fields())
    }

    /// Returns the six fields as part of a file name.
    pub fn format_fields(&self) -> String {
        format!(
            "{:012}-{:012}-{}-{}-{}-{}",
            self.first_height,
            self.last_height,
            self.first_position,
            self.end_position,
            self.first_timestamp_us,
            self.last_timestamp_us
        )
    }

    pub(crate) fn parse_file_name(name: &str) -> Option<Self> {
        Self::parse_fields(name.strip_suffix(SEGMENT_SUFFIX)?)
    }

    /// The inverse of [`Self::format_fields`].
    pub fn parse_fields(text: &str) -> Option<Self> {
        let mut fields = text.split('-').map(str::parse::<u64>);
        let mut take_field = || fields.next()?.ok().filter(|value| *value < u64::MAX);
        let range = Self {
            first_height: take_field()?,
            last_height: take_field()?,
            first_position: take_field()?,
            end_position: take_field()?,
            first_timestamp_us: take_field()?,
            last_timestamp_us: take_field()?,
        };
        let is_ordered = (1..=range.last_height).contains(&range.first_height)
            && range.first_position <= range.end_position;
        (is_ordered && range.format_fields() == text).then_some(range)
    }
}

/// Joins the adjacent and overlapping ones of `sorted_ranges`, which ascend by first height.
pub fn coalesce_ranges(sorted_ranges: impl IntoIterator<Item = HeldRange>) -> Vec<HeldRange> {
    let mut joined: Vec<HeldRange> = Vec::new();
    for range in sorted_ranges {
        match joined.last_mut() {
            Some(last) if range.last_height <= last.last_height => {}
            Some(last) if range.first_height <= last.last_height + 1 => last.extend_to(&range),
            _ => joined.push(range),
        }
    }
    joined
}

/// Returns the parts of `heights` that `sorted_ranges`, which ascend by first height, do not cover.
pub(crate) fn list_uncovered_heights(
    heights: RangeInclusive<u64>,
    sorted_ranges: &[HeldRange],
) -> Vec<RangeInclusive<u64>> {
    let (mut next_height, last_height) = heights.into_inner();
    let mut gaps = Vec::new();
    for range in sorted_ranges {
        gaps.push(next_height..=last_height.min(range.first_height - 1));
        next_height = next_height.max(range.last_height + 1);
    }
    gaps.push(next_height..=last_height);
    gaps.retain(|gap| !gap.is_empty());
    gaps
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Segment {
    pub range: HeldRange,
    /// Unique in the process. It keys the caches, because a repair can reuse a file name.
    pub id: u64,
}

/// Segments in ascending order, none inside another. They overlap only in an archive directory that
/// a node filled twice, for example after it lost its disk and backfilled.
#[derive(Default)]
pub(crate) struct Catalog {
    segments: Vec<Segment>,
    coalesced_ranges: Vec<HeldRange>,
    next_id: u64,
}

/// The segments in a directory.
pub(crate) struct Listing {
    pub current: Vec<HeldRange>,
    /// Segments inside a larger one: left over from an interrupted merge or repair.
    pub superseded: Vec<HeldRange>,
}

pub(crate) fn list_segments(directory: &Directory) -> Result<Listing> {
    let mut ranges: Vec<_> =
        directory.list_files()?.iter().filter_map(|name| HeldRange::parse_file_name(name)).collect();
    let superseded = extract_contained(&mut ranges, |range| *range);
    Ok(Listing { current: ranges, superseded })
}

/// Sorts `items`, and removes and returns those whose range lies inside another's.
fn extract_contained<T>(items: &mut Vec<T>, get_range: impl Fn(&T) -> HeldRange) -> Vec<T> {
    items.sort_by_key(|item| (get_range(item).first_height, Reverse(get_range(item).last_height)));
    let mut covered_height = 0;
    let is_contained = |item: &mut T| {
        let last_height = get_range(item).last_height;
        let is_contained = last_height <= covered_height;
        covered_height = covered_height.max(last_height);
        is_contained
    };
    items.extract_if(.., is_contained).collect()
}

impl Catalog {
    pub fn get_segments(&self) -> &[Segment] {
        &self.segments
    }

    pub fn get_ranges(&self) -> &[HeldRange] {
        &self.coalesced_ranges
    }

    /// Returns the segments from the first whose range satisfies the monotonic `predicate`.
    pub fn get_segments_from(&self, predicate: impl Fn(&HeldRange) -> bool) -> &[Segment] {
        let segments = self.get_segments();
        &segments[segments.partition_point(|segment| !predicate(&segment.range))..]
    }

    pub fn find_segment(&self, height: u64) -> Option<Segment> {
        let segment = self.get_segments_from(|range| range.last_height >= height).first()?;
        (segment.range.first_height <= height).then_some(*segment)
    }

    pub fn contains(&self, segment: &Segment) -> bool {
        // Last heights are unique. The first height can also lie in an overlapping predecessor.
        self.get_segments_from(|range| range.last_height >= segment.range.last_height).first()
            == Some(segment)
    }

    pub fn replace_segments(&mut self, removed: &[Segment], added: &[HeldRange]) {
        self.segments.retain(|segment| !removed.contains(segment));
        for range in added {
            self.next_id += 1;
            self.segments.push(Segment { range: *range, id: self.next_id });
        }
        extract_contained(&mut self.segments, |segment| segment.range);
        self.coalesced_ranges = coalesce_ranges(self.get_segments().iter().map(|segment| segment.range));
    }

    /// Replaces every segment. `ranges` come from [`list_segments`].
    pub fn reset_segments(&mut self, ranges: &[HeldRange]) {
        self.segments.clear();
        self.replace_segments(&[], ranges);
    }
}
