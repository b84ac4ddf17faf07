//! Returns envelopes that mix many logged ids with new ones, so that retries do not displace a backlog from
//! blocks. Only the signer can remove operations from an envelope. See `journal/retry-floods.md`.

use attestlog_storage::Cache;
use attestlog_types::{Hash, TransferId};

use crate::PooledEnvelope;

/// The duplicates of a smaller envelope cost less than signing it again.
const MIN_ENVELOPE_OPERATIONS: usize = 64;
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

    /// If `pooled` is to be returned, returns whether each of its ids is logged.
    pub fn find_duplicates(
        &mut self,
        pooled: &PooledEnvelope,
        is_logged: impl Fn(TransferId) -> bool,
    ) -> Option<Vec<bool>> {
        let operations = pooled.envelope.get_operations();
        if operations.len() < MIN_ENVELOPE_OPERATIONS || self.returned_hashes.get(&pooled.hash).is_some() {
            return None;
        }
        let check_ids = |stride| {
            let flags: Vec<_> =
                operations.iter().step_by(stride).map(|operation| is_logged(operation.id)).collect();
            let logged_count = flags.iter().filter(|flag| **flag).count();
            (logged_count * IDS_PER_DUPLICATE >= flags.len()).then_some(flags)
        };
        let flags = check_ids(SAMPLE_STRIDE).and_then(|_| check_ids(1))?;
        self.returned_hashes.insert(pooled.hash, (), 0);
        Some(flags)
    }
}

#[cfg(test)]
mod tests {
    use attestlog_types::Operation;
    use attestlog_types::testing::TestCluster;

    use super::*;

    /// The time of each id is its index.
    fn create_envelope(operation_count: u64) -> PooledEnvelope {
        let operations =
            (0..operation_count).map(|index| Operation::new_transfer(TransferId::new(index, 0), 1, 2, 3));
        let envelope = TestCluster::new(&[1], 1, 0).sign_envelope(operations.collect());
        PooledEnvelope { hash: envelope.compute_hash(), envelope }
    }

    fn is_even(id: TransferId) -> bool {
        id.get_time_ms().is_multiple_of(2)
    }

    #[test]
    fn envelope_with_many_duplicates_is_returned_once() {
        let (mut filter, pooled) = (DuplicateFilter::new(), create_envelope(100));
        let flags = filter.find_duplicates(&pooled, is_even);
        assert_eq!(flags, Some([true, false].repeat(50)));
        assert_eq!(filter.find_duplicates(&pooled, is_even), None);
    }

    #[test]
    fn envelope_passes_if_it_is_small_or_has_few_duplicates() {
        let (mut filter, pooled) = (DuplicateFilter::new(), create_envelope(100));
        assert_eq!(filter.find_duplicates(&create_envelope(63), is_even), None);
        let is_sampled = |id: TransferId| id.get_time_ms().is_multiple_of(SAMPLE_STRIDE as u64);
        assert_eq!(filter.find_duplicates(&pooled, is_sampled), None);
    }
}
