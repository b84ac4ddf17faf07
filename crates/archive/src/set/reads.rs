//! Reads of pruned blocks from a node's archives.

use std::cell::OnceCell;
use std::ops::RangeInclusive;
use std::sync::Arc;

use attestlog_types::epoch::EpochChain;

use super::inventory::is_candidate;
use super::record::Defect;
use super::{ArchiveSet, Heights, Member};
use crate::archive::Archive;
use crate::catalog::{Catalog, Coordinate};
use crate::error::{ArchiveError, Result};
use crate::name::ObjectName;
use crate::object::BlockObject;
use crate::reader::ArchiveReader;
use crate::store::map_concurrently;

/// How often [`ArchiveSet::read_checked`] turns to other objects after a read has failed.
const MAX_RETRY_COUNT: usize = 3;

pub struct CheckedReads<T> {
    /// In ascending order. The objects may overlap.
    pub results: Vec<(ObjectName, T)>,
    /// The heights that may overlap the values, and that no archive names.
    pub unarchived: Vec<RangeInclusive<u64>>,
}

impl ArchiveSet {
    /// Returns the first `Some` of `read`, which verifies what it reads. Fails if no archive gives one and any has failed.
    pub fn read_any<T>(
        &self,
        epochs: &EpochChain,
        read: impl Fn(&ArchiveReader) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let mut first_error = None;
        for member in &self.members {
            match member.get_usable_archive().and_then(|it| read(&ArchiveReader::new(&it, epochs.clone())?)) {
                Ok(None) => {}
                Err(error) => _ = first_error.get_or_insert(error),
                found => return found,
            }
        }
        first_error.map_or(Ok(None), Err)
    }

    /// Runs `read` on objects that this node has verified whole, and that together hold every archived block of `heights`
    /// that overlaps `values`. An object is verified and recorded at its first use. An error proves nothing.
    pub fn read_checked<T: Send>(
        &self,
        epochs: &EpochChain,
        heights: RangeInclusive<u64>,
        coordinate: Coordinate,
        values: RangeInclusive<u64>,
        read: impl Fn(&ObjectName, &BlockObject) -> Result<T> + Sync,
    ) -> Result<CheckedReads<T>> {
        let mut archives = Vec::from_iter(self.members.iter().map(Member::get_usable_archive));
        let mut retry_count = 0;
        loop {
            let search = Search::new(self, epochs, &archives);
            let (mut objects, unarchived) = search.find_objects(&heights, coordinate, &values)?;
            // A time may lie between two objects, and then belongs to the last block of the first.
            let is_time = matches!(coordinate, Coordinate::TimeUs) && values.start() == values.end();
            let earlier_count =
                objects.partition_point(|it| coordinate.get_span(&it.name.range).start <= *values.start());
            let earlier = earlier_count.checked_sub(1).filter(|_| is_time).map(|index| objects[index].name);
            objects
                .retain(|it| Some(it.name) == earlier || coordinate.overlaps_range(&it.name.range, &values));
            let results = map_concurrently(&objects, |CheckedObject { archive, name, .. }| {
                Ok((*name, read(name, &BlockObject::open_cached(archive, name)?)?))
            });
            if results.iter().all(Result::is_ok) || retry_count == MAX_RETRY_COUNT {
                return Ok(CheckedReads { results: results.into_iter().collect::<Result<_>>()?, unarchived });
            }
            drop(search);
            retry_count += 1;
            for (CheckedObject { index, name, .. }, result) in objects.into_iter().zip(results) {
                match result.map(drop) {
                    Ok(()) => {}
                    Err(error @ ArchiveError::Unavailable { .. }) => archives[index] = Err(error),
                    Err(error @ (ArchiveError::Damaged { .. } | ArchiveError::MissingObject { .. })) => {
                        let defect = Defect { reason: error.to_string(), is_foreign: false };
                        self.members[index].record.set_defect(&name, Some(defect));
                    }
                    Err(error) => return Err(error),
                }
            }
        }
    }
}

struct CheckedObject {
    /// Of the member.
    index: usize,
    archive: Arc<Archive>,
    name: ObjectName,
}

/// One usable archive. It is listed only if the record does not suffice.
struct Source<'a> {
    index: usize,
    member: &'a Member,
    archive: &'a Arc<Archive>,
    recorded: Catalog<'a>,
    reader: OnceCell<ArchiveReader<'a>>,
}

struct Search<'a> {
    set: &'a ArchiveSet,
    epochs: &'a EpochChain,
    sources: Vec<Source<'a>>,
    /// Why some archive cannot be searched.
    failure: Option<String>,
}

impl<'a> Source<'a> {
    fn get_reader(&self, epochs: &EpochChain) -> Result<&ArchiveReader<'a>> {
        if let Some(reader) = self.reader.get() {
            return Ok(reader);
        }
        ArchiveReader::new(self.archive, epochs.clone()).map(|reader| self.reader.get_or_init(|| reader))
    }

    fn find_recorded_name(&self, catalog: &Catalog, height: u64) -> Option<ObjectName> {
        catalog.find_by_height(height).ok()?.into_iter().rfind(|name| is_candidate(name, &self.member.record))
    }

    /// Returns `None` only if the archive has no name with `height`.
    fn read_back_name(&self, epochs: &EpochChain, height: u64) -> Result<Option<ObjectName>> {
        let (reader, record) = (self.get_reader(epochs)?, &self.member.record);
        let mut names = reader.catalog.find_by_height(height)?;
        if names.is_empty() {
            return self.archive.check_descriptor().map(|()| None);
        }
        let _lock = self.member.verification_lock.lock();
        if let Some(name) =
            self.find_recorded_name(&Catalog::list_days(record, epochs.get_lineage())?, height)
        {
            return Ok(Some(name));
        }
        names.sort_by_key(|name| std::cmp::Reverse(name.range.last_height));
        let mut last_error = None;
        for name in names.iter().filter(|name| is_candidate(name, record)) {
            match self.member.read_back_object(reader, None, name) {
                Ok(true) => return Ok(Some(*name)),
                result => last_error = result.err().or(last_error),
            }
        }
        let reason = format!("no permanent object with height {height} is intact");
        Err(last_error.unwrap_or(ArchiveError::Damaged { url: self.archive.format_url(), reason }))
    }

    fn create_object(&self, name: ObjectName) -> CheckedObject {
        CheckedObject { index: self.index, archive: self.archive.clone(), name }
    }
}

impl<'a> Search<'a> {
    fn new(set: &'a ArchiveSet, epochs: &'a EpochChain, archives: &'a [Result<Arc<Archive>>]) -> Self {
        let mut search = Self { set, epochs, sources: Vec::new(), failure: None };
        for (index, (member, archive)) in set.members.iter().zip(archives).enumerate() {
            let recorded = Catalog::list_days(&member.record, epochs.get_lineage());
            match (archive, recorded) {
                (Ok(archive), Ok(recorded)) => {
                    search.sources.push(Source { index, member, archive, recorded, reader: OnceCell::new() })
                }
                (Err(error), _) => search.failure = Some(error.to_string()),
                (_, Err(error)) => search.failure = Some(error.to_string()),
            }
        }
        search
    }

    /// Returns consecutive objects from one that begins before `values` to one that ends after them, and the gaps between.
    fn find_objects(
        &self,
        heights: &RangeInclusive<u64>,
        coordinate: Coordinate,
        values: &RangeInclusive<u64>,
    ) -> Result<(Vec<CheckedObject>, Heights)> {
        let (mut objects, mut unarchived) = (Vec::new(), Vec::new());
        let heights = (*heights.start()).max(1)..=(*heights.end()).min(u64::MAX - 1);
        let mut height =
            self.estimate_first_height(coordinate, *values.start()).min(*heights.end()).max(*heights.start());
        // The estimate rests on names, which may be false.
        while height > *heights.start() && !matches!(coordinate, Coordinate::Height) {
            let next_height = match self.find_object(height)?.map(|object| object.name.range) {
                Some(range) if coordinate.get_span(&range).start <= *values.start() => break,
                Some(range) => range.first_height - 1,
                None => self
                    .set
                    .list_stored_heights()
                    .iter()
                    .map(|it| *it.end())
                    .rfind(|end| *end < height)
                    .unwrap_or(0),
            };
            height = next_height.max(*heights.start());
        }
        while height <= *heights.end() {
            let Some(object) = self.find_object(height)? else {
                let stored = self.set.list_stored_heights();
                let next_height = stored.iter().map(|it| *it.start()).find(|start| *start > height);
                let last_height = next_height.map_or(u64::MAX, |next| next - 1).min(*heights.end());
                unarchived.push(height..=last_height);
                height = last_height + 1;
                continue;
            };
            let range = object.name.range;
            objects.push(object);
            if coordinate.get_span(&range).end > *values.end() {
                break;
            }
            height = range.last_height + 1;
        }
        Ok((objects, unarchived))
    }

    /// Returns a height of the last object that begins at or before `value`, or 0.
    fn estimate_first_height(&self, coordinate: Coordinate, value: u64) -> u64 {
        if let Coordinate::Height = coordinate {
            return value;
        }
        let find_recorded =
            |source: &Source| source.recorded.find_objects(coordinate, value..=value).ok()?.pop();
        let find_listed = |source: &Source| {
            let is_eligible = |name: &ObjectName| is_candidate(name, &source.member.record);
            source
                .get_reader(self.epochs)
                .ok()?
                .catalog
                .find_last_before(coordinate, value, is_eligible)
                .ok()?
        };
        let name = (self.sources.iter().find_map(find_recorded)).or_else(|| {
            self.sources.iter().filter_map(find_listed).max_by_key(|name| name.range.first_height)
        });
        name.map_or(0, |name| name.range.first_height)
    }

    /// Returns `None` only if every archive has been listed, and none names `height`.
    fn find_object(&self, height: u64) -> Result<Option<CheckedObject>> {
        for source in &self.sources {
            if let Some(name) = source.find_recorded_name(&source.recorded, height) {
                return Ok(Some(source.create_object(name)));
            }
        }
        let mut first_error = self.failure.clone().map(ArchiveError::Unusable);
        for source in &self.sources {
            match source.read_back_name(self.epochs, height) {
                Ok(Some(name)) => return Ok(Some(source.create_object(name))),
                result => first_error = first_error.or(result.err()),
            }
        }
        first_error.map_or(Ok(None), Err)
    }
}
