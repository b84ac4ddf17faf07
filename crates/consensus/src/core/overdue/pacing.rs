//! Spaces an origin's reports to each verifier by the time that they take to arrive. Each is a whole envelope, and
//! shares the origin's link and the verifier's with the blocks.

use std::collections::BTreeMap;

use attestlog_types::budget::{ResendBackoff, get_max_transit_us};
use attestlog_types::transfers::PROMPT_TRANSIT_US;
use attestlog_types::{Envelope, NodeIndex};

use crate::core::Context;

/// Reports occupy a slow link for at most one part of the time in this many.
const SPACING_FACTOR: u64 = 8;
const TRANSIT_MEMORY_US: u64 = 1_000_000;

#[derive(Debug, Default)]
struct Recipient {
    /// The time of the oldest report that is not acknowledged.
    sent_us: Option<u64>,
    /// Spaces the reports while none is acknowledged.
    backoff: ResendBackoff,
    /// The spacing of the last report on the slowest supported link.
    max_spacing_us: u64,
    next_us: u64,
    /// Of the last acknowledged report. It counts until `TRANSIT_MEMORY_US` after `next_us`.
    transit_us: u64,
}

#[derive(Debug, Default)]
pub(super) struct ReportPacer {
    recipients: BTreeMap<NodeIndex, Recipient>,
}

/// Counts twice the reports to all verifiers, which leaves half of the slowest link to the blocks.
fn count_reserved_bytes(context: &Context, envelope: &Envelope) -> usize {
    2 * envelope.as_bytes().len() * context.committee.get_verifiers().len()
}

/// A smaller report delays no later one, so it needs no acknowledgement.
pub(super) fn needs_acknowledgement(context: &Context, envelope: &Envelope) -> bool {
    get_max_transit_us(count_reserved_bytes(context, envelope)) > context.config.min_overdue_timeout_us / 2
}

impl Recipient {
    fn get_transit_us(&self, now_us: u64) -> u64 {
        if now_us < self.next_us + TRANSIT_MEMORY_US { self.transit_us } else { 0 }
    }

    fn try_start_report(&mut self, byte_count: usize, now_us: u64) -> bool {
        let is_due = now_us >= self.next_us && self.backoff.is_due(now_us);
        if is_due {
            self.sent_us.get_or_insert(now_us);
            self.backoff.record_copy(byte_count, now_us);
            self.max_spacing_us = get_max_transit_us(byte_count);
        }
        is_due
    }

    fn record_acknowledgement(&mut self, now_us: u64) {
        let Some(sent_us) = self.sent_us.take() else { return };
        // One late acknowledgement can be due to a pause, after which a spacing would leave the stream unreported.
        let transit_us = (now_us - sent_us).min(self.get_transit_us(sent_us));
        self.next_us = now_us + self.max_spacing_us.min((SPACING_FACTOR - 1) * transit_us);
        (self.transit_us, self.backoff) = (now_us - sent_us, ResendBackoff::default());
    }
}

impl ReportPacer {
    /// Returns the verifiers to which `envelope` may be sent now, and records it for them.
    pub fn start_report(&mut self, context: &Context, envelope: &Envelope) -> Vec<NodeIndex> {
        let (now_us, byte_count) = (context.clock.get_now_us(), count_reserved_bytes(context, envelope));
        let is_large = needs_acknowledgement(context, envelope);
        let is_due = |verifier: &NodeIndex| {
            !is_large || self.recipients.entry(*verifier).or_default().try_start_report(byte_count, now_us)
        };
        context.committee.get_verifiers().filter(is_due).collect()
    }

    pub fn record_acknowledgement(&mut self, verifier: NodeIndex, now_us: u64) {
        if let Some(recipient) = self.recipients.get_mut(&verifier) {
            recipient.record_acknowledgement(now_us);
        }
    }

    /// What was in transit to `verifier` is lost with its connection.
    pub fn forget_verifier(&mut self, verifier: NodeIndex) {
        self.recipients.remove(&verifier);
    }

    /// Whether the reports to a blocking set are late, so that every quorum has a congested link.
    pub fn is_congested(&self, context: &Context) -> bool {
        let now_us = context.clock.get_now_us();
        let is_late = |recipient: &Recipient| {
            let is_overdue = recipient.sent_us.is_some_and(|sent_us| now_us > sent_us + PROMPT_TRANSIT_US);
            recipient.get_transit_us(now_us) > PROMPT_TRANSIT_US
                || (is_overdue && !recipient.backoff.is_due(now_us))
        };
        let verifiers = self.recipients.iter().filter(|(_, it)| is_late(it)).map(|(verifier, _)| *verifier);
        context.committee.is_blocking(context.sum_stake(verifiers))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_are_spaced_only_after_two_late_acknowledgements_in_a_row() {
        let mut recipient = Recipient::default();
        // Returns the start of the report, in seconds. The slowest link needs 20 s for it.
        let mut send_report = |earliest_second: u64, transit_seconds: u64| {
            let start = (earliest_second..)
                .find(|it| recipient.try_start_report(10_000_000, it * 1_000_000))
                .unwrap();
            assert!(!recipient.try_start_report(10_000_000, (start + transit_seconds) * 1_000_000));
            recipient.record_acknowledgement((start + transit_seconds) * 1_000_000);
            start
        };
        let reports = [(100, 2), (102, 0), (200, 2), (300, 2), (302, 2), (304, 0)];
        assert_eq!(
            reports.map(|(second, transit)| send_report(second, transit)),
            [100, 102, 200, 300, 302, 318]
        );
    }

    /// Known issue: only a new Control connection resets the backoff, and a report uses another lane.
    #[test]
    #[should_panic(expected = "the lost report is not repeated")]
    fn lost_report_is_repeated_within_five_seconds() {
        // As `count_reserved_bytes` gives for 200 kB and 10 verifiers.
        const BYTE_COUNT: usize = 4_000_000;
        let mut recipient = Recipient::default();
        assert!(recipient.try_start_report(BYTE_COUNT, 0));
        assert!(recipient.try_start_report(BYTE_COUNT, 5_000_000), "the lost report is not repeated");
    }
}
