//! Every limit of a sequencer's intake, derived from the size of a block. `docs/intake.md` explains each.
//!
//! Amounts are weights: see `Envelope::get_weight`.

use attestlog_types::{ENVELOPE_WEIGHT, MAX_BLOCK_ENTRIES, MAX_ENVELOPE_OPERATIONS};

/// The least time between two batches of a stream. Each is a packet to the leader.
pub(super) const BATCH_INTERVAL_US: u64 = 1_000;
/// How often an origin announces its position, and a receiver asks for the batches that it has missed.
pub(super) const REPAIR_INTERVAL_US: u64 = 100_000;
/// An origin that has waited this long beyond the block interval for any final block sends its stream to the successor too.
pub(super) const STALL_US: u64 = 25_000;
/// A stream is dropped if its origin is silent for this long, and ignored for this long after a forgery.
pub(super) const STREAM_TIMEOUT_US: u64 = 5_000_000;
/// How long an envelope takes through a full window, unless sites or a block interval add to that. It keeps blocks full
/// through a handover.
pub(super) const TARGET_LATENCY_US: u64 = 120_000;
/// Sites raise the target to this. With a handover or a slow verifier's stall it stays below `MAX_LAG_US`.
pub(super) const MAX_TARGET_LATENCY_US: u64 = 220_000;
/// A stream is reported once it is this far behind, even if every block has served it.
pub(super) const MAX_LAG_US: u64 = 400_000;
/// A new leader has this long to clear an inherited lag. A report after it still ends a short term on time.
pub(super) const NEW_VIEW_GRACE_US: u64 = 300_000;
/// A sequencer whose stream has waited this long gives it priority, for twice as long.
pub(super) const PRIORITY_DELAY_US: u64 = 500_000;
/// A stalled origin collects at most what it executes in this time, so that a short term can clear it.
pub(super) const BACKLOG_EXECUTION_US: u64 = 200_000;
/// A batch that has spent this long in its origin's terms has outlasted a short one. The cluster is then slow, and a
/// larger backlog would only cause copies.
pub(super) const MAX_OWN_DELAY_US: u64 = 1_000_000;
/// A stream with priority gets this many shares of a block. If it got all, the other origins would report censorship.
pub(super) const PRIORITY_SHARE_COUNT: usize = 8;
/// Verifying more signatures at once would hold receipts back for several milliseconds.
pub(super) const MAX_BATCH_WEIGHT: usize = 4096;
/// A leader verifies this much of the next block on arrival. More would delay the blocks that the same thread receives.
pub(super) const MAX_EARLY_WEIGHT: usize = 2048;
/// The largest attachment weighs no more than the most operations do.
pub(super) const MAX_ENVELOPE_WEIGHT: usize = ENVELOPE_WEIGHT + 1 + MAX_ENVELOPE_OPERATIONS;

#[derive(Clone, Copy, Debug)]
pub struct IntakeLimits {
    /// The most operations in a block.
    pub block_operations: usize,
}

impl Default for IntakeLimits {
    fn default() -> Self {
        Self { block_operations: MAX_BLOCK_ENTRIES }
    }
}

impl IntakeLimits {
    /// The streams share what 2,000,000 weight a second has in flight in 200 ms. Each may have a quarter, and up to three
    /// while the others hold only `other_weight`.
    pub(super) fn get_max_window(&self, other_weight: usize) -> usize {
        let share = 3 * self.get_initial_window();
        (4 * share).saturating_sub(other_weight).clamp(share, 3 * share)
    }

    /// It suffices for the promised load, so no other leader can shrink a window below it.
    pub(super) fn get_initial_window(&self) -> usize {
        self.block_operations.max(16 * ENVELOPE_WEIGHT)
    }

    /// Four streams of this size take two cores 150 ms.
    pub(super) fn get_min_window(&self) -> usize {
        3 * self.get_initial_window() / 16
    }

    /// A leader whose stream holds this sends its clients away. The promised load and its bursts stay below it.
    pub(super) fn get_busy_stream_weight(&self) -> usize {
        self.get_initial_window() / 2
    }

    /// A sequencer's capacity is measured over about this much of the last blocks.
    pub(super) fn get_history_weight(&self) -> usize {
        3 * self.get_initial_window()
    }

    /// Returns the sum of all credits. The quarter beyond the window refills it while receipts travel.
    pub(super) fn get_total_credit(window: usize) -> usize {
        window + window / 4
    }

    /// Returns the credit that each of `connection_count` connections holds without having asked, so that it can send at
    /// once. The least holds a few payments, which would otherwise each need a grant and its packet.
    pub(super) fn get_spare_credit(&self, connection_count: usize) -> usize {
        3 * self.get_initial_window() / 2 / connection_count.clamp(8, 256)
    }

    /// Beyond this, the idle connections of a token lose their right to one envelope of any size.
    pub(super) fn get_max_token_weight(&self) -> usize {
        8 * (3 * self.get_initial_window()).max(MAX_ENVELOPE_WEIGHT)
    }

    /// A token holds more only through the envelopes that idle connections send without credit. It then has a backlog,
    /// whatever they state, and must not overtake the tokens that state theirs.
    pub(super) fn get_max_overtaking_token_weight(&self, total_credit: usize) -> usize {
        2 * total_credit.max(Self::get_total_credit(3 * self.get_initial_window()))
    }

    /// With the queue, it holds 5 s of the promised load in the larger envelopes of a stall.
    pub(super) fn get_max_stream_weight(&self) -> usize {
        10 * self.get_initial_window()
    }

    /// An origin appends while its window has any room, so the last envelope can exceed it.
    pub(super) fn get_max_received_weight(&self) -> usize {
        self.get_max_stream_weight() + MAX_ENVELOPE_WEIGHT
    }

    /// The promised 25,000 transfers a second, in envelopes of three, weigh 150,000, and the default block has 32,768
    /// operations. The rest clears a backlog.
    pub(super) fn get_promised_weight_per_second(&self) -> u64 {
        5 * self.get_initial_window() as u64
    }

    /// A leader never lowers its block limit to less than twice this.
    pub(super) fn get_min_full_block_weight(&self) -> usize {
        self.block_operations / 16
    }
}
