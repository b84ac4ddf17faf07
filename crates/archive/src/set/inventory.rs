//! The heights of one archive, by day. After the first listing of every day, a pass lists only a few.

use std::collections::{BTreeMap, BTreeSet};

use attestlog_types::holdings::{has_overlap, subtract_ranges};
use attestlog_types::recovery::Lineage;

use super::Heights;
use super::record::Record;
use crate::catalog::{Catalog, ObjectPrefix, list_objects};
use crate::error::Result;
use crate::name::{ObjectName, format_object_prefix};
use crate::store::{Store, map_concurrently};

/// Twice the default limit of an object. A name is verified only once the log has reached its end, so a false one
/// without this bound could stand for every later block.
const MAX_BLOCK_COUNT: u64 = 1 << 17;
/// Just after midnight, both of the last two days grow.
const RECENT_DAY_COUNT: usize = 2;

#[derive(Default)]
struct DayHeights {
    stored: Heights,
    checked: Heights,
}

#[derive(Default)]
pub(super) struct Inventory {
    days: BTreeMap<ObjectPrefix, DayHeights>,
    /// The days that a failure has left unlisted.
    changed_prefixes: BTreeSet<String>,
    update_count: usize,
}

/// Returns whether `name` may stand for its blocks.
pub(super) fn is_candidate(name: &ObjectName, record: &Record) -> bool {
    let block_count = name.range.last_height - name.range.first_height + 1;
    !name.is_tail() && block_count <= MAX_BLOCK_COUNT && !record.has_defect(name)
}

impl Inventory {
    /// Lists the new, recent and changed days, those that pruning reaches next above `pruned_height`, and one other in
    /// turn, which finds the objects that have disappeared.
    pub fn update(
        &mut self,
        store: &Store,
        catalog: &Catalog,
        lineage: &Lineage,
        record: &Record,
        pruned_height: u64,
    ) -> Result<()> {
        let mut prefixes = catalog.get_day_prefixes();
        prefixes.sort_by_key(|(_, day)| *day);
        let listed = BTreeSet::from_iter(prefixes.iter().copied());
        self.days.retain(|prefix, _| listed.contains(prefix));
        self.changed_prefixes.append(&mut record.take_changed_prefixes());
        let mut defects = Vec::from_iter(record.list_defects().into_iter().map(|(name, _)| name));
        let mut changed = self.changed_prefixes.clone();
        changed.extend(defects.iter().map(ObjectName::format_prefix));
        self.update_count += 1;
        let pruned_next = pruned_height + 1..=pruned_height + MAX_BLOCK_COUNT;
        let is_due = |(index, prefix): &(usize, &ObjectPrefix)| {
            index + RECENT_DAY_COUNT >= prefixes.len()
                || *index == self.update_count % prefixes.len()
                || self.days.get(prefix).is_none_or(|day| has_overlap(&day.checked, &pruned_next))
                || changed.contains(&format_object_prefix(prefix.0, prefix.1))
        };
        let due = Vec::from_iter(prefixes.iter().enumerate().filter(is_due).map(|(_, prefix)| *prefix));
        let results = map_concurrently(&due, |prefix| {
            let mut names = list_objects(store, lineage, *prefix)?;
            let listed_defects = Vec::from_iter(names.iter().copied().filter(|name| defects.contains(name)));
            names.retain(|name| is_candidate(name, record));
            let recorded = list_objects(record, lineage, *prefix)?;
            let recorded = BTreeSet::from_iter(recorded.iter().map(ObjectName::format_path));
            let checked = names.iter().filter(|name| recorded.contains(&name.format_path()));
            let heights = DayHeights {
                stored: subtract_ranges(names.iter().map(|name| name.get_own_heights()), []),
                checked: subtract_ranges(checked.map(|name| name.get_own_heights()), []),
            };
            Ok((heights, listed_defects))
        });
        let mut first_error: Result<()> = Ok(());
        for (prefix, result) in due.iter().zip(results) {
            first_error = first_error.and(result.map(|(heights, listed_defects)| {
                self.days.insert(*prefix, heights);
                defects.retain(|name| !listed_defects.contains(name));
            }));
        }
        first_error?;
        // They are deleted, or a recovery has replaced them.
        defects.iter().for_each(|name| record.set_defect(name, None));
        self.changed_prefixes.clear();
        Ok(())
    }

    pub fn list_stored_heights(&self) -> Heights {
        subtract_ranges(self.days.values().flat_map(|day| day.stored.clone()), [])
    }

    pub fn list_checked_heights(&self) -> Heights {
        subtract_ranges(self.days.values().flat_map(|day| day.checked.clone()), [])
    }
}
