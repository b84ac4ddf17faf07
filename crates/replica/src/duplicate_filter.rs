//! Returns envelopes that mix many logged ids with new ones, so that retries do not displace a backlog from
//! blocks. Only the signer can remove operations from an envelope. See `journal/retry-floods.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use attestlog_storage::Cache;
use attestlog_types::wire::MIN_RETURNED_OPERATIONS;
use attestlog_types::{Hash, Operation, TransferId};

use crate::HashedEnvelope;

/// An envelope is returned if at least one in this many of its ids is logged.
const IDS_PER_DUPLICATE: usize = 8;
/// Other envelopes cost only a sample of their ids. A prime avoids the period of a regular pattern.
const SAMPLE_STRIDE: usize = 31;
const MAX_RETURNED_HASHES: usize = 16_384;

pub(crate) struct DuplicateFilter {
    /// An envelope that comes back unchanged passes, because its sender may not hold the signer's key.
    returned_hashes: Cache<Hash, ()>,
}

impl DuplicateFilter {
    pub fn new() -> Self {
        Self { returned_hashes: Cache::new(usize::MAX, MAX_RETURNED_HASHES) }
    }

    /// If `hashed` is to be returned, returns whether each of its ids is logged.
    pub fn find_duplicates(
        &mut self,
        hashed: &HashedEnvelope,
        is_logged: impl Fn(TransferId) -> bool,
    ) -> Option<Vec<bool>> {
        let operations = hashed.envelope.get_operations();
        if operations.len() < MIN_RETURNED_OPERATIONS || self.returned_hashes.get(&hashed.hash).is_some() {
            return None;
        }
        let check_ids = |stride| {
            let flags: Vec<_> =
                operations.iter().step_by(stride).map(|operation| is_logged(operation.id)).collect();
            let logged_count = flags.iter().filter(|flag| **flag).count();
            (logged_count * IDS_PER_DUPLICATE >= flags.len()).then_some(flags)
        };
        let flags = check_ids(SAMPLE_STRIDE).and_then(|_| check_ids(1))?;
        self.returned_hashes.insert(hashed.hash, (), 0);
        Some(flags)
    }
}

/// Returns the ascending indexes of the `envelopes` whose new ids are all in an earlier one.
///
/// A copy of a returned envelope can be in another stream, and can meet its replacement in one block. The two have
/// the same signer and the same first new id, so no other pairs are compared.
pub(crate) fn find_superseded_envelopes<'a, I: Iterator<Item = TransferId>>(
    envelopes: &'a [Arc<HashedEnvelope>],
    list_new_ids: impl Fn(&'a [Operation]) -> I,
) -> Vec<usize> {
    let get_operations = |index: usize| envelopes[index].envelope.get_operations();
    let is_returnable = |index: usize| get_operations(index).len() >= MIN_RETURNED_OPERATIONS;
    if !(0..envelopes.len()).any(is_returnable) {
        return Vec::new();
    }
    // By signer and first new id: the first such envelope, and its ids once they are needed.
    let mut firsts = BTreeMap::<_, (usize, Option<BTreeSet<TransferId>>)>::new();
    let is_superseded = |&index: &usize| {
        let key = (envelopes[index].envelope.get_signer(), list_new_ids(get_operations(index)).next());
        let (first_index, ids) = firsts.entry(key).or_insert((index, None));
        if *first_index == index || !(is_returnable(*first_index) || is_returnable(index)) {
            return false;
        }
        let ids = ids.get_or_insert_with(|| get_operations(*first_index).iter().map(|it| it.id).collect());
        list_new_ids(get_operations(index)).all(|id| ids.contains(&id))
    };
    (0..envelopes.len()).filter(is_superseded).collect()
}

#[cfg(test)]
mod tests {
    use attestlog_types::testing::TestCluster;

    use super::*;

    /// The time of each id is its index.
    fn create_envelope(operation_count: u64) -> Arc<HashedEnvelope> {
        let operations =
            (0..operation_count).map(|index| Operation::new_transfer(TransferId::new(index, 0), 1, 2, 3));
        let envelope = TestCluster::new(&[1], 1, 0).sign_envelope(operations.collect());
        HashedEnvelope::new(envelope)
    }

    fn is_even(id: TransferId) -> bool {
        id.get_time_ms().is_multiple_of(2)
    }

    #[test]
    fn envelope_with_many_duplicates_is_returned_once() {
        let (mut filter, hashed) = (DuplicateFilter::new(), create_envelope(100));
        let flags = filter.find_duplicates(&hashed, is_even);
        assert_eq!(flags, Some([true, false].repeat(50)));
        assert_eq!(filter.find_duplicates(&hashed, is_even), None);
    }

    #[test]
    fn returned_envelope_and_its_replacement_do_not_share_a_block() {
        let cluster = TestCluster::new(&[1], 1, 0);
        let sign_transfers = |times: &mut dyn Iterator<Item = u64>| {
            let transfers = times.map(|time| Operation::new_transfer(TransferId::new(time, 0), 1, 2, 3));
            HashedEnvelope::new(cluster.sign_envelope(transfers.collect()))
        };
        let (returned, replacement) = (create_envelope(100), sign_transfers(&mut (1..100).step_by(2)));
        let longer = sign_transfers(&mut (1..102));
        let find_superseded = |envelopes: [&Arc<HashedEnvelope>; 3]| {
            let list_new_ids = |operations: &[Operation]| {
                Vec::from_iter(operations.iter().map(|it| it.id).filter(|id| !is_even(*id))).into_iter()
            };
            find_superseded_envelopes(&envelopes.map(Clone::clone), list_new_ids)
        };
        assert_eq!(find_superseded([&returned, &replacement, &longer]), [1]);
        assert_eq!(find_superseded([&replacement, &longer, &returned]), [2]);
    }

    #[test]
    fn envelope_passes_if_it_is_small_or_has_few_duplicates() {
        let (mut filter, hashed) = (DuplicateFilter::new(), create_envelope(100));
        assert_eq!(filter.find_duplicates(&create_envelope(63), is_even), None);
        let is_sampled = |id: TransferId| id.get_time_ms().is_multiple_of(SAMPLE_STRIDE as u64);
        assert_eq!(filter.find_duplicates(&hashed, is_sampled), None);
    }
}
