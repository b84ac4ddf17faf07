//! The longest gap in receipts.

/// What finished in one millisecond of the run.
#[derive(Clone, Copy)]
struct Bucket {
    earliest_scheduled_ms: u32,
    has_receipt: bool,
}

/// Finds the longest time without a receipt during which a transfer was outstanding, to 1 ms.
/// Transfers may be recorded in any order.
#[derive(Default)]
pub(crate) struct GapTracker {
    buckets: Vec<Bucket>,
}

impl GapTracker {
    /// Records a transfer that was outstanding from `scheduled_us` to `finished_us`.
    pub(crate) fn record_transfer(&mut self, scheduled_us: u64, finished_us: u64, has_receipt: bool) {
        let index = (finished_us / 1000) as usize;
        if index >= self.buckets.len() {
            self.buckets.resize(index + 1, Bucket { earliest_scheduled_ms: u32::MAX, has_receipt: false });
        }
        let bucket = &mut self.buckets[index];
        let scheduled_ms = u32::try_from(scheduled_us / 1000).unwrap_or(u32::MAX);
        bucket.earliest_scheduled_ms = bucket.earliest_scheduled_ms.min(scheduled_ms);
        bucket.has_receipt |= has_receipt;
    }

    pub(crate) fn compute_longest_gap_ms(&self) -> u64 {
        let (mut longest_gap_ms, mut gap_ms) = (0, 0);
        // Walking backwards, this is the earliest send time of all transfers that finish later.
        let mut earliest_scheduled_ms = u32::MAX;
        for (time_ms, bucket) in self.buckets.iter().enumerate().rev() {
            let is_outstanding = earliest_scheduled_ms as usize <= time_ms;
            gap_ms = if is_outstanding { gap_ms + 1 } else { 0 };
            longest_gap_ms = longest_gap_ms.max(gap_ms);
            if bucket.has_receipt {
                gap_ms = 0;
            }
            earliest_scheduled_ms = earliest_scheduled_ms.min(bucket.earliest_scheduled_ms);
        }
        longest_gap_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_gap_ms(transfers: &[(u64, u64, bool)]) -> u64 {
        let mut tracker = GapTracker::default();
        for &(scheduled_ms, finished_ms, has_receipt) in transfers {
            tracker.record_transfer(scheduled_ms * 1000, finished_ms * 1000, has_receipt);
        }
        tracker.compute_longest_gap_ms()
    }

    #[test]
    fn idle_time_is_not_a_gap() {
        assert_eq!(compute_gap_ms(&[(0, 10, true), (5000, 5020, true)]), 20);
        assert_eq!(compute_gap_ms(&[]), 0);
    }

    #[test]
    fn gap_runs_between_receipts_while_a_transfer_is_outstanding() {
        assert_eq!(compute_gap_ms(&[(5, 900, true), (0, 10, true), (690, 700, true)]), 690);
    }

    #[test]
    fn transfer_without_receipt_does_not_end_a_gap() {
        assert_eq!(compute_gap_ms(&[(0, 10, true), (5, 400, false), (300, 1000, false)]), 990);
    }
}
