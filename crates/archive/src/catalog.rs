//! Finds the names of block objects by listing: the days of each incarnation, and then the objects of one day.

use std::collections::HashMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use attestlog_storage::HeldRange;
use attestlog_types::IncarnationId;
use attestlog_types::recovery::Lineage;
use parking_lot::Mutex;

use crate::error::Result;
use crate::name::{DAY_US, DayPrefix, ObjectName, format_blocks_prefix, format_object_prefix};
use crate::store::{Listing, Store, map_concurrently};

/// About 100 kB each.
const MAX_CACHED_LISTINGS: usize = 128;

/// A quantity that never falls along the log.
#[derive(Clone, Copy)]
pub enum Coordinate {
    Height,
    Position,
    TimeUs,
}

impl Coordinate {
    fn get_start(self, prefix: &DayPrefix) -> u64 {
        match self {
            Self::Height => prefix.first_height,
            Self::Position => prefix.first_position,
            Self::TimeUs => prefix.day.saturating_mul(DAY_US),
        }
    }

    pub(crate) fn get_span(self, range: &HeldRange) -> Range<u64> {
        match self {
            Self::Height => range.first_height..range.last_height + 1,
            Self::Position => range.first_position..range.end_position,
            Self::TimeUs => range.first_timestamp_us..range.last_timestamp_us + 1,
        }
    }

    pub(crate) fn overlaps_range(self, range: &HeldRange, values: &RangeInclusive<u64>) -> bool {
        let held = self.get_span(range);
        !held.is_empty() && held.start <= *values.end() && *values.start() < held.end
    }
}

/// An incarnation with one of its days, or with `None` for its tails.
pub(crate) type ObjectPrefix = (IncarnationId, Option<DayPrefix>);
/// Its lock is held during the request, so that concurrent searches share one.
type CachedListing = Arc<Mutex<Option<Vec<ObjectName>>>>;

/// An archive, or a node's record of one.
pub(crate) trait NameSource: Sync {
    fn list_names(&self, prefix: &str) -> Result<Listing>;

    /// Returns the valid names below `prefix`.
    fn list_objects(&self, prefix: ObjectPrefix) -> Result<Arc<[ObjectName]>> {
        Ok(parse_names(prefix, &self.list_names(&format_object_prefix(prefix.0, prefix.1))?.objects))
    }

    fn has_tails(&self) -> bool {
        true
    }
}

impl NameSource for Store {
    fn list_names(&self, prefix: &str) -> Result<Listing> {
        self.list_names(prefix)
    }
}

/// The objects of one lineage. Objects that are written after its creation may be missing.
pub(crate) struct Catalog<'a> {
    store: &'a dyn NameSource,
    lineage: Lineage,
    /// Each list ascends.
    days: Vec<(IncarnationId, Vec<DayPrefix>)>,
    listings: Mutex<HashMap<ObjectPrefix, CachedListing>>,
}

impl<'a> Catalog<'a> {
    pub fn list_days(store: &'a dyn NameSource, lineage: &Lineage) -> Result<Self> {
        let days = map_concurrently(&Vec::from_iter(lineage.iter_incarnations()), |incarnation| {
            let names = store.list_names(&format_blocks_prefix(*incarnation))?.prefixes;
            let mut days = Vec::from_iter(names.iter().filter_map(|name| DayPrefix::parse(name)));
            days.sort_unstable();
            Ok((*incarnation, days))
        });
        let days = days.into_iter().collect::<Result<_>>()?;
        Ok(Self { store, lineage: lineage.clone(), days, listings: Mutex::default() })
    }

    /// Returns the objects that overlap `values` and that no recovery has replaced, in ascending order and the tails last.
    pub fn find_objects(
        &self,
        coordinate: Coordinate,
        values: RangeInclusive<u64>,
    ) -> Result<Vec<ObjectName>> {
        let mut prefixes = Vec::new();
        for (incarnation, day_prefixes) in &self.days {
            // A day has several prefixes if its first blocks were archived after later ones.
            let days = Vec::from_iter(day_prefixes.chunk_by(|left, right| left.day == right.day));
            for (index, day) in days.iter().enumerate() {
                let next_start = days.get(index + 1).map(|next| coordinate.get_start(&next[0]));
                if coordinate.get_start(&day[0]) <= *values.end()
                    && next_start.is_none_or(|next| next > *values.start())
                {
                    prefixes.extend(day.iter().map(|prefix| (*incarnation, Some(*prefix))));
                }
            }
            prefixes.extend(self.store.has_tails().then_some((*incarnation, None)));
        }
        self.select_objects(&prefixes, |name| coordinate.overlaps_range(&name.range, &values))
    }

    pub fn find_by_height(&self, height: u64) -> Result<Vec<ObjectName>> {
        self.find_objects(Coordinate::Height, height..=height)
    }

    /// Returns the lowest object that reaches `min_value`, and lists no later day than its own.
    pub fn find_first_object(&self, coordinate: Coordinate, min_value: u64) -> Result<Option<ObjectName>> {
        let starts = self.days.iter().flat_map(|(_, days)| days).map(|day| coordinate.get_start(day));
        let mut bounds =
            Vec::from_iter(starts.filter(|start| *start > min_value).chain([min_value, u64::MAX]));
        bounds.sort_unstable();
        for bounds in bounds.windows(2) {
            let names = self.find_objects(coordinate, bounds[0]..=bounds[1])?;
            if let Some(name) = names.into_iter().min_by_key(|name| name.range.first_height) {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    /// Returns the last permanent object that begins at or before `value` and satisfies `predicate`.
    pub fn find_last_before(
        &self,
        coordinate: Coordinate,
        value: u64,
        predicate: impl Fn(&ObjectName) -> bool,
    ) -> Result<Option<ObjectName>> {
        let mut prefixes = self.get_day_prefixes();
        prefixes.retain(|(_, day)| day.is_some_and(|day| coordinate.get_start(&day) <= value));
        prefixes.sort_by_key(|(_, day)| *day);
        let get_day = |(_, day): &ObjectPrefix| day.map(|day| day.day);
        for day in prefixes.chunk_by(|left, right| get_day(left) == get_day(right)).rev() {
            let is_eligible =
                |name: &ObjectName| coordinate.get_span(&name.range).start <= value && predicate(name);
            if let Some(name) = self.select_objects(day, is_eligible)?.pop() {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    pub fn get_day_prefixes(&self) -> Vec<ObjectPrefix> {
        self.days.iter().flat_map(|(id, days)| days.iter().map(|day| (*id, Some(*day)))).collect()
    }

    /// Returns a catalog with the same days, and no listing yet.
    pub fn copy_days(&self) -> Self {
        Self {
            store: self.store,
            lineage: self.lineage.clone(),
            days: self.days.clone(),
            listings: Mutex::default(),
        }
    }

    pub fn list_tails(&self) -> Result<Vec<ObjectName>> {
        self.select_objects(
            &Vec::from_iter(self.days.iter().map(|(incarnation, _)| (*incarnation, None))),
            |_| true,
        )
    }

    /// Returns the highest height that a name claims, or 0.
    pub fn find_last_height(&self) -> Result<u64> {
        let mut last_height = self.list_tails()?.iter().map(|name| name.range.last_height).max().unwrap_or(0);
        for (incarnation, day_prefixes) in &self.days {
            // A recovery may have replaced the last days.
            for day in day_prefixes.chunk_by(|left, right| left.day == right.day).rev() {
                let prefixes = Vec::from_iter(day.iter().map(|prefix| (*incarnation, Some(*prefix))));
                let names = self.select_objects(&prefixes, |_| true)?;
                if let Some(height) = names.iter().map(|name| name.range.last_height).max() {
                    last_height = last_height.max(height);
                    break;
                }
            }
        }
        Ok(last_height)
    }

    /// Returns the prefix for a new object, and remembers it for the next.
    pub fn assign_prefix(&mut self, incarnation: IncarnationId, range: &HeldRange) -> DayPrefix {
        let own = DayPrefix::from_range(range);
        let Some((_, days)) = self.days.iter_mut().find(|(id, _)| *id == incarnation) else { return own };
        days.iter().copied().find(|prefix| prefix.accepts_range(range)).unwrap_or_else(|| {
            days.insert(days.partition_point(|prefix| *prefix < own), own);
            own
        })
    }

    fn select_objects(
        &self,
        prefixes: &[ObjectPrefix],
        predicate: impl Fn(&ObjectName) -> bool,
    ) -> Result<Vec<ObjectName>> {
        let listings = Vec::from_iter(prefixes.iter().map(|prefix| (*prefix, self.get_listing(*prefix))));
        let unlisted = Vec::from_iter(
            listings.iter().filter(|(_, listing)| listing.try_lock().is_none_or(|names| names.is_none())),
        );
        let results = map_concurrently(&unlisted, |(prefix, listing)| {
            let mut names = listing.lock();
            if names.is_none() {
                *names = Some(list_objects(self.store, &self.lineage, *prefix)?);
            }
            Ok(())
        });
        results.into_iter().collect::<Result<()>>()?;
        let mut names = Vec::new();
        for (_, listing) in listings {
            names.extend(listing.lock().iter().flatten().filter(|name| predicate(name)));
        }
        names.sort_by_key(|name: &ObjectName| (name.is_tail(), name.range.first_height, name.content_hash));
        Ok(names)
    }

    fn get_listing(&self, prefix: ObjectPrefix) -> CachedListing {
        let mut listings = self.listings.lock();
        if listings.len() >= MAX_CACHED_LISTINGS && !listings.contains_key(&prefix) {
            listings.clear();
        }
        listings.entry(prefix).or_default().clone()
    }
}

/// Returns the objects that no recovery of `lineage` has replaced.
pub(crate) fn list_objects(
    store: &dyn NameSource,
    lineage: &Lineage,
    prefix: ObjectPrefix,
) -> Result<Vec<ObjectName>> {
    Ok(store.list_objects(prefix)?.iter().copied().filter(|name| name.survives_in(lineage)).collect())
}

pub(crate) fn parse_names((incarnation, day): ObjectPrefix, file_names: &[String]) -> Arc<[ObjectName]> {
    file_names.iter().filter_map(|file_name| ObjectName::parse(incarnation, day, file_name)).collect()
}
