//! The leader puts the envelopes that verifiers are timing into its next blocks.

use std::collections::{BTreeMap, VecDeque};

use attestlog_types::{Envelope, MAX_BLOCK_BODY_BYTES, NodeIndex};

use super::check_envelope;
use crate::MAX_BLOCK_ENVELOPES;
use crate::core::{Context, OverdueState, ProtocolState};
use crate::executor_queue::EnvelopeCheck;

#[derive(Debug, Default)]
pub(in crate::core) struct Relays {
    view: u64,
    /// By verifier, how many envelopes it has relayed.
    counts: BTreeMap<NodeIndex, u64>,
    distinct_envelopes: Vec<Envelope>,
    required_envelopes: VecDeque<Envelope>,
}

impl Relays {
    pub fn require_envelope(&mut self, view: u64, envelope: Envelope) {
        self.required_envelopes.extend((view == self.view).then_some(envelope));
    }

    pub fn has_required_envelopes(&self) -> bool {
        !self.required_envelopes.is_empty()
    }

    /// Takes the required envelopes that fit into one block, and at least one.
    pub fn take_required_envelopes(&mut self, max_operations: usize) -> Vec<Envelope> {
        let (mut operation_count, mut byte_count) = (0, 0);
        let fitting = self.required_envelopes.iter().take(MAX_BLOCK_ENVELOPES).take_while(|envelope| {
            operation_count += envelope.get_operations().len();
            byte_count += envelope.as_bytes().len();
            operation_count <= max_operations && byte_count <= MAX_BLOCK_BODY_BYTES
        });
        let count = fitting.count().max(usize::from(self.has_required_envelopes()));
        self.required_envelopes.drain(..count).collect()
    }
}

impl OverdueState {
    /// An origin can give each verifier a different envelope, so even one that a single verifier relays is required.
    pub fn handle_relay(
        &mut self,
        context: &mut Context,
        protocol: &mut ProtocolState,
        verifier: NodeIndex,
        view: u64,
        envelope: Envelope,
    ) {
        // One shortens the term, and one is timed for each other sequencer.
        let (max_count, relays) = (context.get_cycle_length(), &mut self.relays);
        if relays.view != view {
            *relays = Relays { view, ..Relays::default() };
        }
        let count = relays.counts.entry(verifier).or_default();
        *count += 1;
        if *count <= max_count && !relays.distinct_envelopes.contains(&envelope) {
            relays.distinct_envelopes.push(envelope.clone());
            check_envelope(
                context,
                protocol,
                EnvelopeCheck { view, sender: verifier, blames_leader: false },
                envelope,
            );
        }
        self.shorten_own_term(context, protocol);
    }

    pub fn shorten_own_term(&mut self, context: &Context, protocol: &ProtocolState) {
        let relays = &self.relays;
        if relays.view == protocol.rules.get_view()
            && context.committee.is_blocking(context.sum_stake(relays.counts.keys().copied()))
        {
            self.overdue_us.get_or_insert(context.clock.get_now_us());
        }
    }
}
