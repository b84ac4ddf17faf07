//! Timers and limits. None of them affects safety.

use attestlog_types::{Committee, Header, MAX_BLOCK_ENTRIES};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CoreConfig {
    /// A sequencer cuts a block only while fewer of its blocks than this lack a lock. `None` derives it from the
    /// measured voting round.
    pub max_unlocked_blocks: Option<u64>,
    /// With this many operations pending, `max_unlocked_blocks` does not apply.
    pub backlog_operations: usize,
    /// Likewise for unfinalized blocks. At most 16 applies.
    pub max_unfinalized_blocks: Option<u64>,
    /// A sixth of the measured voting round applies if that is longer.
    pub min_block_spacing_us: u64,
    /// An idle sequencer cuts an empty block this long after the previous one.
    pub max_block_spacing_us: u64,
    /// Overload lowers the limit in use, down to an eighth of this.
    pub max_block_operations: usize,
    /// A verifier checks the view's finality certificates at most this often, and only the latest, which
    /// covers the others. At 250 blocks a second the default saves over a third of its consensus work. Its
    /// reads lag by up to this long; receipts do not. See `journal/handover.md`.
    pub verifier_finality_spacing_us: u64,
    /// Up to this many verifiers send their attestations to each other, at a packet for each pair and block.
    pub max_mesh_verifiers: usize,

    /// The length of a term in which the verifiers ask for a rotation, from the entry into its view. It lasts at least until
    /// a block is final.
    pub term_us: u64,
    /// The length of any other term. Across sites, a handover then delays about 0.3% of the payments.
    pub long_term_us: u64,
    /// How long after the end of a term a verifier times out, or complains if it has only asked for that end.
    pub term_grace_us: u64,
    /// A verifier's timeout ends the term early, so that a restarted verifier passes its fence, but not
    /// before the term is this old.
    pub min_term_us: u64,
    /// After a short burst, a sequencer does so at most this often, because faulty verifiers can always ask.
    pub early_rotation_interval_us: u64,
    /// How long a sequencer that is far behind at the start of its view catches up before it declines.
    pub catch_up_wait_us: u64,
    /// The length of a term in which an envelope is overdue. Verifiers allow a grace of 200 to 300 ms.
    pub short_term_us: u64,
    /// The least time for which an envelope may wait. Three times the latency of finality applies if that is longer.
    pub min_overdue_timeout_us: u64,
    /// A listed sequencer gets its turns back while it reports envelopes whose ids are this old.
    pub starvation_us: u64,
    /// How long a slow sequencer loses its turns at first. Worse and repeated offences cost up to 32 times as long.
    pub penalty_us: u64,
    pub progress_timeout_us: u64,
    /// The cap of the exponential backoff of `progress_timeout_us`.
    pub max_progress_timeout_us: u64,
    pub heartbeat_interval_us: u64,
    /// A verifier times out of the view of a sequencer that has sent nothing for this long. It complains earlier:
    /// after three heartbeat intervals, or twice the longest recent pause of a typical sequencer.
    pub silence_timeout_us: u64,
    /// After a proposal, a verifier complains about a silence of this length, or of the latency of finality. A leader
    /// that proposes nothing for a third of it sends `Message::Idle`.
    pub busy_silence_timeout_us: u64,
    /// The period of retransmission for everything that the network may have dropped.
    pub resend_interval_us: u64,
    /// After a sequencer failure, how long the next one waits for reports beyond a quorum.
    pub report_wait_us: u64,
    /// How long a new sequencer tries to fetch a reported block before passing over it.
    pub carry_over_timeout_us: u64,

    /// How long a missing block may be in transit before it is requested. A quarter of this applies
    /// once a descendant has arrived.
    pub fetch_delay_us: u64,
    pub replay_timeout_us: u64,
    pub max_replay_requests: usize,
    /// Replay pauses its requests while this many fetched entries await execution.
    pub max_replay_buffer_entries: u64,
    /// `None` disables state sync for a node that is only behind, as long as a peer has the blocks.
    pub state_sync_threshold: Option<StateSyncThreshold>,
    /// Whether a node that lost data emits `Action::CheckHistory` and waits for its answer. A node always does.
    /// Only tests that have no catch-up to answer turn it off.
    pub has_history_gate: bool,
    /// How long a sequencer leaves out an envelope whose execution diverged.
    pub quarantine_us: u64,

    #[cfg(feature = "fault-injection")]
    pub faults: crate::faults::FaultConfig,
}

impl Default for CoreConfig {
    fn default() -> Self {
        Self {
            max_unlocked_blocks: None,
            backlog_operations: 8192,
            max_unfinalized_blocks: None,
            min_block_spacing_us: 4_000,
            max_block_spacing_us: 200_000,
            max_block_operations: MAX_BLOCK_ENTRIES,
            verifier_finality_spacing_us: 15_000,
            max_mesh_verifiers: 48,
            term_us: 2_000_000,
            long_term_us: 40_000_000,
            term_grace_us: 500_000,
            min_term_us: 200_000,
            early_rotation_interval_us: 20_000_000,
            catch_up_wait_us: 200_000,
            short_term_us: 400_000,
            min_overdue_timeout_us: 100_000,
            starvation_us: 1_000_000,
            penalty_us: 30_000_000,
            progress_timeout_us: 500_000,
            max_progress_timeout_us: 2_000_000,
            heartbeat_interval_us: 50_000,
            silence_timeout_us: 450_000,
            busy_silence_timeout_us: 45_000,
            resend_interval_us: 100_000,
            report_wait_us: 20_000,
            carry_over_timeout_us: 200_000,
            fetch_delay_us: 200_000,
            replay_timeout_us: 1_000_000,
            max_replay_requests: 8,
            max_replay_buffer_entries: 1 << 20,
            state_sync_threshold: Some(StateSyncThreshold::default()),
            has_history_gate: true,
            quarantine_us: 120_000_000,
            #[cfg(feature = "fault-injection")]
            faults: crate::faults::FaultConfig::default(),
        }
    }
}

impl CoreConfig {
    /// Returns the defaults, with timers that grow with the cluster.
    ///
    /// A voting round costs the sequencer a message to and from each verifier. Blocks cut faster than that only
    /// queue, and a retransmission timer shorter than a round adds to the queue. See `journal/large-clusters.md`.
    pub fn for_verifier_count(verifier_count: usize) -> Self {
        const MAX_SCALED_SPACING_US: u64 = 50_000;
        let defaults = Self::default();
        let scale =
            |default_us: u64, us_per_verifier: u64| default_us.max(us_per_verifier * verifier_count as u64);
        Self {
            min_block_spacing_us: scale(defaults.min_block_spacing_us, 250).min(MAX_SCALED_SPACING_US),
            heartbeat_interval_us: scale(defaults.heartbeat_interval_us, 333)
                .min(2 * defaults.heartbeat_interval_us),
            busy_silence_timeout_us: scale(defaults.busy_silence_timeout_us, 750),
            min_overdue_timeout_us: scale(defaults.min_overdue_timeout_us, 1_000),
            resend_interval_us: scale(defaults.resend_interval_us, 1_000),
            progress_timeout_us: scale(defaults.progress_timeout_us, 2_000),
            ..defaults
        }
    }

    /// Whether the verifiers of `committee` assemble their locks themselves.
    pub fn uses_mesh(&self, committee: &Committee) -> bool {
        committee.get_verifiers().len() <= self.max_mesh_verifiers
    }

    /// Moves each timer that has the default for `previous_count` verifiers to the default for `count`.
    pub(crate) fn rescale_timers(&mut self, previous_count: usize, count: usize) {
        let (mut previous, mut next) =
            (Self::for_verifier_count(previous_count), Self::for_verifier_count(count));
        let defaults = previous.list_scaled_timers().into_iter().zip(next.list_scaled_timers());
        for (timer_us, (previous_us, next_us)) in self.list_scaled_timers().into_iter().zip(defaults) {
            if timer_us == previous_us {
                *timer_us = *next_us;
            }
        }
    }

    fn list_scaled_timers(&mut self) -> [&mut u64; 6] {
        [
            &mut self.min_block_spacing_us,
            &mut self.heartbeat_interval_us,
            &mut self.busy_silence_timeout_us,
            &mut self.min_overdue_timeout_us,
            &mut self.resend_interval_us,
            &mut self.progress_timeout_us,
        ]
    }
}

/// Compares the cost of replay with that of a state download. The unit is the replay of one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StateSyncThreshold {
    /// The fixed cost of replaying one block.
    pub cost_per_block: u64,
    /// The cost of a state sync, which downloads the accounts and the blocks of the id window.
    pub fixed_cost: u64,
}

impl Default for StateSyncThreshold {
    fn default() -> Self {
        Self { cost_per_block: 100, fixed_cost: 4_000_000 }
    }
}

impl StateSyncThreshold {
    /// Whether a download is cheaper than replaying the blocks after `base` up to `head`.
    pub fn is_exceeded(&self, base: &Header, head: &Header) -> bool {
        let block_count = head.height.saturating_sub(base.height);
        let entry_count = head.get_end_position().saturating_sub(base.get_end_position());
        let replay_cost = block_count.saturating_mul(self.cost_per_block).saturating_add(entry_count);
        replay_cost > self.fixed_cost
    }
}
