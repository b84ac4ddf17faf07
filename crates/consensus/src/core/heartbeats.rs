//! Sequencers' heartbeats, which show either side that the other has missed certificates.

use std::collections::BTreeMap;

use attestlog_types::{NodeIndex, Role};

use super::{Context, Core, OverdueState, ProtocolState};
use crate::{Message, Recipients, Score};

/// About this many verifiers answer each heartbeat of a lagging sequencer.
const CERTIFICATE_SENDER_COUNT: u128 = 4;

/// A heartbeat that was ahead of this node when it arrived.
#[derive(Clone, Copy, Debug)]
struct LeadingHeartbeat {
    view: u64,
    certified_height: u64,
    arrival_us: u64,
}

/// What this node knew when a sequencer's previous heartbeat arrived. The sequencer should know it by now.
#[derive(Debug)]
struct Follower {
    view: u64,
    certified_height: u64,
    /// It is this node's turn to answer when this reaches the total stake.
    credit: u128,
}

#[derive(Debug, Default)]
pub(super) struct Heartbeats {
    send_us: u64,
    /// By sequencer, the oldest heartbeat that this node has not caught up with.
    leading: BTreeMap<NodeIndex, LeadingHeartbeat>,
    followers: BTreeMap<NodeIndex, Follower>,
}

impl Heartbeats {
    pub fn send_heartbeat(
        &mut self,
        context: &mut Context,
        protocol: &ProtocolState,
        overdue: &OverdueState,
        score: Score,
    ) {
        if context.clock.poll_periodic(&mut self.send_us, context.config.heartbeat_interval_us) {
            let heartbeat = Message::Heartbeat {
                view: protocol.rules.get_view(),
                certified_height: protocol.get_certified_height(),
                score,
            };
            context.outbox.send(Recipients::All, heartbeat);
            // A heartbeat shows no missed lock, and the own term is too short to fetch and execute a hidden chain.
            if overdue.suspects_leaders(context) && protocol.get_view_sequencer(context) != context.node {
                let verifier = context.sampler.draw_verifier(&context.committee);
                context.outbox.send(Recipients::Node(verifier), Message::CertificatesRequest);
            }
        }
    }

    /// A leader could otherwise keep the standbys too far behind to take over. Verifiers share the work by stake.
    fn inform_lagging_sequencer(
        &mut self,
        context: &mut Context,
        protocol: &ProtocolState,
        sequencer: NodeIndex,
        view: u64,
        certified_height: u64,
    ) {
        let (own_view, own_height) = (protocol.rules.get_view(), protocol.get_certified_height());
        let (stake, total_stake) =
            (context.committee.get_stake(context.node), context.committee.get_total_stake());
        let follower = self.followers.entry(sequencer).or_insert_with(|| Follower {
            view: 0,
            certified_height: 0,
            credit: u128::from(total_stake) * u128::from(context.node)
                / context.committee.get_id_limit() as u128,
        });
        let is_lagging = view < follower.view || certified_height < follower.certified_height;
        (follower.view, follower.certified_height) = (own_view, own_height);
        if is_lagging {
            follower.credit += u128::from(stake) * CERTIFICATE_SENDER_COUNT;
        }
        if follower.credit >= total_stake.into() {
            follower.credit %= u128::from(total_stake);
            protocol.send_certificates(context, Recipients::Node(sequencer));
        }
    }

    /// A heartbeat that is ahead has usually only overtaken the next certificate. If every node asked at once,
    /// the answers would cost a sequencer more than its blocks do. See `journal/large-clusters.md`.
    pub fn request_missed_certificates(&mut self, context: &mut Context, protocol: &ProtocolState) {
        let (view, certified_height) = (protocol.rules.get_view(), protocol.get_certified_height());
        let (progress_us, delay_us) = (protocol.view.progress_us, context.config.resend_interval_us / 2);
        self.leading.retain(|sequencer, heartbeat| {
            let is_ahead = heartbeat.view > view || heartbeat.certified_height > certified_height;
            let is_due =
                is_ahead && context.clock.poll_deadline(heartbeat.arrival_us.max(progress_us) + delay_us);
            if is_due {
                context.outbox.send(Recipients::Node(*sequencer), Message::CertificatesRequest);
            }
            is_ahead && !is_due
        });
    }
}

impl Core {
    pub(super) fn handle_heartbeat(&mut self, from: NodeIndex, view: u64, certified_height: u64) {
        if self.context.committee.is_sequencer(from) {
            let heartbeat =
                LeadingHeartbeat { view, certified_height, arrival_us: self.context.clock.get_now_us() };
            self.heartbeats.leading.entry(from).or_insert(heartbeat);
            let (is_leading, now_us) =
                (from == self.protocol.get_view_sequencer(&self.context), self.context.clock.get_now_us());
            // A leader's heartbeats queue behind its blocks, and under overload anybody's wait for the processor.
            let is_delay_expected = is_leading || self.monitor.is_overloaded(&self.context);
            if self.context.role == Role::Verifier
                && self.monitor.links.record_heartbeat(from, is_delay_expected, now_us)
                && is_leading
            {
                self.overdue.restart_timers(now_us);
            }
            self.heartbeats.inform_lagging_sequencer(
                &mut self.context,
                &self.protocol,
                from,
                view,
                certified_height,
            );
        }
    }
}
