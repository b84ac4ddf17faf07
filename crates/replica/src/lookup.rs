//! Finds the outcomes of ids, and signs the absence of those that can no longer have one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use attestlog_storage::StorageError;
use attestlog_types::wire::{Answer, LookupAnswer, MAX_LOOKUP_IDS, QueryError};
use attestlog_types::{
    AbsenceStatement, BlockReceipt, FinalityProof, Header, HeightSet, MAX_ENVELOPE_OPERATIONS, Membership,
    ResultCode, TransferId,
};

use crate::{LogView, Replica};

/// Scanning a frame costs as much as finding this many ids, so it is done only if as many follow within `NEARBY_ID_MS`.
const MIN_NEARBY_IDS: usize = 4;
const NEARBY_ID_MS: u64 = 20;

impl Replica {
    /// Returns the answer and the head at which it holds.
    pub(crate) fn look_up_ids(
        &self,
        log: LogView,
        ids: &[TransferId],
        known_heights: &HeightSet,
    ) -> Result<(Header, Answer), QueryError> {
        if ids.len() > MAX_LOOKUP_IDS {
            return Err(QueryError::Invalid(format!(
                "{} ids exceed the limit of {MAX_LOOKUP_IDS}",
                ids.len()
            )));
        }
        // Memory comes before disk: the ledger releases an id only after its segment is sealed.
        let (head, recent_positions) = self.read_ledger(|ledger, _| ledger.find_ids(ids))?;
        let (mut found, mut older_ids) = (Vec::new(), BTreeSet::new());
        for (id, recent_position) in ids.iter().zip(recent_positions) {
            match recent_position {
                Some(position) => found.push((position, *id)),
                None => drop(older_ids.insert(*id)),
            }
        }
        let (mut answer, mut absent_ids) = (LookupAnswer::default(), Vec::new());
        let (mut unsearched_heights, mut ids_by_gaps) = (Vec::new(), Vec::<(Vec<_>, Vec<_>)>::new());
        while let Some(id) = older_ids.pop_first() {
            match self.chain.get_reader().search_id(&id, &mut unsearched_heights) {
                Ok(Some(position)) => {
                    found.push((position, id));
                    let is_near = |next: &&TransferId| next.get_time_ms() <= id.get_time_ms() + NEARBY_ID_MS;
                    if older_ids.iter().take(MIN_NEARBY_IDS).filter(is_near).count() == MIN_NEARBY_IDS {
                        // If this fails, the remaining ids are searched one by one.
                        let _ = self.take_nearby_ids(position, &mut older_ids, &mut found);
                    }
                }
                Ok(None) => absent_ids.push(id),
                // The log has a gap or damage where the id could be.
                Err(_) if log.archive.is_some() => match ids_by_gaps.last_mut() {
                    Some((gaps, ids)) if *gaps == unsearched_heights => ids.push(id),
                    _ => ids_by_gaps.push((unsearched_heights.clone(), vec![id])),
                },
                Err(error) => {
                    if self.chain.get_reader().is_permanent_absence(&error) {
                        answer.pruned.push(id);
                    }
                    answer.unavailable.push(id);
                }
            }
        }
        for (gaps, ids) in ids_by_gaps {
            absent_ids.extend(search_archives(log, &gaps, ids, &mut answer));
        }
        absent_ids.retain(|id| head.timestamp_us > *self.genesis.get_id_window_us(id).end());
        absent_ids.sort_unstable();
        answer.receipts.retain(|receipt| receipt.finality.header.height <= head.height);
        found.retain(|(position, _)| *position < head.get_end_position());
        found.sort_unstable();
        found.dedup();
        self.add_receipts(log, &found, known_heights, &mut answer);
        let Membership { committee, key, .. } = &*self.get_membership();
        let verifier_statement = committee.is_verifier(self.node) && !absent_ids.is_empty();
        answer.absence =
            verifier_statement.then(|| AbsenceStatement::sign(committee, self.node, key, absent_ids));
        Ok((head, Answer::Lookup(answer)))
    }

    /// Answers `Query::Entries`.
    pub(crate) fn read_entries(
        &self,
        log: LogView,
        position: u64,
        count: u32,
    ) -> Result<Option<BlockReceipt>, QueryError> {
        if !(1..=MAX_ENVELOPE_OPERATIONS).contains(&(count as usize)) {
            return Err(QueryError::Invalid(format!(
                "count is {count}, expected 1 to {MAX_ENVELOPE_OPERATIONS}"
            )));
        }
        let read_receipt = || {
            let Some(height) = log.find_height_by_position(position)? else { return Ok(None) };
            let finality = log.read_finality_proof(height)?;
            let first_index = (position - finality.header.first_position) as u32;
            let indexes = (first_index..finality.header.entry_count.min(first_index + count)).collect();
            log.read_receipt(indexes, finality).map(Some)
        };
        match read_receipt() {
            Ok(None) => Err(QueryError::NotFound(format!("position {position} is not final"))),
            Ok(receipt) => Ok(receipt),
            Err(error) if self.chain.get_reader().is_permanent_absence(&error) => Ok(None),
            Err(error) => Err(QueryError::Unavailable(error.to_string())),
        }
    }

    /// Moves the `ids` whose outcomes share a frame, or else a block, with `position` to `found`. The ids of a status
    /// check were usually sent together, and one scan is faster than a search of the index for each.
    fn take_nearby_ids(
        &self,
        position: u64,
        ids: &mut BTreeSet<TransferId>,
        found: &mut Vec<(u64, TransferId)>,
    ) -> Result<(), StorageError> {
        let (Some(&first_id), Some(&last_id)) = (ids.first(), ids.last()) else { return Ok(()) };
        let times_ms = first_id.get_time_ms()..=last_id.get_time_ms();
        let take_id = |(position, (id, result)): (u64, (TransferId, ResultCode))| {
            if times_ms.contains(&id.get_time_ms()) && result.is_outcome() && ids.remove(&id) {
                found.push((position, id));
            }
        };
        if let Some(frame) = self.chain.get_reader().read_frame(position)? {
            let entries = frame.entries.iter().map(|entry| (entry.operation.id, entry.result));
            frame.get_positions().zip(entries).for_each(take_id);
        } else if let Some(height) = self.chain.find_height_by_position(position)? {
            let block = self.chain.read_block(height)?;
            let entries = block.get_body().get_operations().iter().zip(block.get_results());
            let entries = entries.map(|(operation, result)| (operation.id, *result));
            (block.get_header().first_position..).zip(entries).for_each(take_id);
        }
        Ok(())
    }

    /// Adds one receipt for each block. `found` is sorted by position.
    fn add_receipts(
        &self,
        log: LogView,
        mut found: &[(u64, TransferId)],
        known_heights: &HeightSet,
        answer: &mut LookupAnswer,
    ) {
        while let Some(&(_, id)) = found.first() {
            let answered_count = match self.read_receipt(log, found, known_heights) {
                Ok(Some(receipt)) => {
                    let end_position = receipt.finality.header.get_end_position();
                    answer.receipts.push(receipt);
                    found.partition_point(|(position, _)| *position < end_position)
                }
                Ok(None) | Err(_) => {
                    answer.unavailable.push(id);
                    1
                }
            };
            found = &found[answered_count..];
        }
    }

    /// Returns the receipt of the first position of `found` and of the others in its block.
    fn read_receipt(
        &self,
        log: LogView,
        found: &[(u64, TransferId)],
        known_heights: &HeightSet,
    ) -> Result<Option<BlockReceipt>, StorageError> {
        let Some(height) = log.find_height_by_position(found[0].0)? else { return Ok(None) };
        let finality = match known_heights.contains(height) {
            true => FinalityProof::new_omitted(log.read_header(height)?),
            false => log.read_finality_proof(height)?,
        };
        let header = &finality.header;
        let positions = found.iter().map(|(position, _)| *position);
        let indexes = positions
            .take_while(|position| *position < header.get_end_position())
            .map(|position| (position - header.first_position) as u32);
        let indexes = BlockReceipt::add_adjacent_indexes(indexes, header.entry_count);
        log.read_receipt(indexes, finality).map(Some)
    }
}

/// Adds to `answer` what the archives show about the ascending `ids` in `gaps`. Returns the ids that have no outcome there.
fn search_archives(
    log: LogView,
    gaps: &[RangeInclusive<u64>],
    ids: Vec<TransferId>,
    answer: &mut LookupAnswer,
) -> Vec<TransferId> {
    // For each id without an outcome so far, whether each range that could not be searched is lost for good.
    let mut are_losses_permanent = BTreeMap::from_iter(ids.into_iter().map(|id| (id, Vec::new())));
    for (gap, archive) in gaps.iter().zip(log.archive.into_iter().cycle()) {
        let ids = Vec::from_iter(are_losses_permanent.keys().copied());
        let Ok(remaining_ids) = archive.find_outcomes(gap, &ids, &mut answer.receipts) else {
            are_losses_permanent.values_mut().for_each(|losses| losses.push(false));
            continue;
        };
        let is_permanent = |heights| matches!(log.explain_absence(heights), StorageError::NotHeld { .. });
        are_losses_permanent.retain(|id, losses| {
            remaining_ids
                .get(id)
                .map(|unarchived| losses.extend(unarchived.iter().map(is_permanent)))
                .is_some()
        });
    }
    let mut absent_ids = Vec::new();
    for (id, losses) in are_losses_permanent {
        if losses.is_empty() {
            absent_ids.push(id);
            continue;
        }
        answer.pruned.extend(losses.iter().all(|is_permanent| *is_permanent).then_some(id));
        answer.unavailable.push(id);
    }
    absent_ids
}
