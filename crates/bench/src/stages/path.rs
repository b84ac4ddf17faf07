//! Follows one payment through the traces of the client and the nodes.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Instant;

use attestlog_types::NodeIndex;
use attestlog_types::trace::{
    BlockEvent, BlockTrace, EnvelopeEvent, EnvelopeTrace, NodeTraces, PaymentStage as Stage,
};

use super::Sample;
use super::clocks::Process::{Client, Node};
use super::clocks::{ClockOffsets, Microseconds};
use super::profile::TracedPayment;

/// The answers to one round of queries.
pub(super) struct ClusterTraces {
    nodes: BTreeMap<NodeIndex, NodeTraces>,
    offsets: ClockOffsets,
    start_time: Instant,
}

/// One node's traces of a payment.
#[derive(Clone, Copy, Default)]
struct Hop<'a> {
    node: Option<NodeIndex>,
    /// How far its clock is ahead of the client's.
    offset_us: Option<Microseconds>,
    envelope: Option<&'a EnvelopeTrace>,
    block: Option<&'a BlockTrace>,
}

/// Its methods return times on the client's clock.
impl Hop<'_> {
    fn convert_time(&self, time_us: Option<u64>) -> Option<Microseconds> {
        Some(Microseconds::from(time_us?) - self.offset_us?)
    }

    fn find_envelope_time(&self, event: EnvelopeEvent) -> Option<Microseconds> {
        self.convert_time(self.envelope?.find_time_us(event))
    }

    fn find_block_time(&self, event: BlockEvent) -> Option<Microseconds> {
        self.convert_time(self.block?.find_time_us(event))
    }

    fn find_forwarding_time(&self, leader: &Self) -> Option<Microseconds> {
        if self.node == leader.node {
            return self.find_envelope_time(EnvelopeEvent::Verified);
        }
        self.convert_time(self.envelope?.batch_sends.find_time_us(leader.node?))
    }

    fn list_wait_ends(&self) -> Option<impl Iterator<Item = (Stage, Option<Microseconds>)>> {
        let arrival_us = self.envelope?.find_time_us(EnvelopeEvent::BatchReceived)?;
        let mut end_us = self.convert_time(Some(arrival_us))?;
        Some(self.block?.split_wait(arrival_us).into_iter().map(move |(stage, duration_us)| {
            end_us += Microseconds::from(duration_us);
            (stage, Some(end_us))
        }))
    }
}

impl ClusterTraces {
    /// `start_time` is the start of the run.
    pub fn new(nodes: BTreeMap<NodeIndex, NodeTraces>, samples: &[Sample], start_time: Instant) -> Self {
        let mut traces = Self { nodes, offsets: ClockOffsets::default(), start_time };
        let mut offsets = ClockOffsets::default();
        samples.iter().for_each(|sample| traces.record_client_messages(&mut offsets, sample));
        traces.nodes.keys().for_each(|node| traces.record_node_messages(&mut offsets, *node));
        traces.offsets = offsets;
        traces
    }

    fn convert_instant(&self, time: Instant) -> u64 {
        (time - self.start_time).as_micros() as u64
    }

    fn record_client_messages(&self, offsets: &mut ClockOffsets, sample: &Sample) {
        let (send, reply) = (&sample.trace.send, sample.trace.reply);
        let find_time = |node, event| self.nodes.get(&node)?.envelopes.get(&send.id)?.find_time_us(event);
        for &(node, time) in &send.sends {
            let arrival = (Node(node), find_time(node, EnvelopeEvent::Received));
            offsets.record_message((Client, Some(self.convert_instant(time))), arrival);
        }
        let receipt = (Node(reply.sequencer), find_time(reply.sequencer, EnvelopeEvent::ReceiptEncoded));
        offsets.record_message(receipt, (Client, Some(self.convert_instant(reply.arrival_time))));
    }

    /// Records the batches that `node` sent, and the messages about the blocks that it built.
    fn record_node_messages(&self, offsets: &mut ClockOffsets, node: NodeIndex) {
        for (id, envelope) in &self.nodes[&node].envelopes {
            for &(peer, send_us) in &envelope.batch_sends.0 {
                let received = self.nodes.get(&peer).and_then(|traces| traces.envelopes.get(id));
                let received = received.filter(|received| received.origin == Some(node));
                let arrival_us = received.and_then(|it| it.find_time_us(EnvelopeEvent::BatchReceived));
                offsets.record_message((Node(node), Some(send_us)), (Node(peer), arrival_us));
            }
        }
        for (key, built) in self.nodes[&node].blocks.iter().filter(|(_, block)| is_builder(block)) {
            let is_collector = |block: &BlockTrace| block.last_attester.or(block.last_committer).is_some();
            let is_only_collector = (self.nodes.iter())
                .all(|(other, traces)| traces.blocks.get(key).is_some_and(is_collector) == (*other == node));
            for (&peer, traces) in &self.nodes {
                let Some(received) = traces.blocks.get(key) else { continue };
                let get_own = |event| (Node(node), built.find_time_us(event));
                let get_remote = |event| (Node(peer), received.find_time_us(event));
                offsets.record_message(get_own(BlockEvent::Proposed), get_remote(BlockEvent::Received));
                let arrival = (Node(node), built.attest_arrivals.find_time_us(peer));
                offsets.record_message(get_remote(BlockEvent::AttestSent), arrival);
                // Certificates are smaller and so faster than proposals, but another collector's could arrive first.
                if is_only_collector {
                    for event in [BlockEvent::Locked, BlockEvent::Certified] {
                        offsets.record_message(get_own(event), get_remote(event));
                    }
                }
            }
        }
    }

    /// Relates the clock of `node` to the client's through `previous`, or directly without that.
    fn find_hop(&self, sample: &Sample, node: Option<NodeIndex>, previous: Option<&Hop>) -> Hop<'_> {
        let Some((&index, traces)) = node.and_then(|node| self.nodes.get_key_value(&node)) else {
            return Hop { node, ..Hop::default() };
        };
        let find_offset = || match previous {
            Some(hop) => Some(hop.offset_us? + self.offsets.find_offset_us(Node(hop.node?), Node(index))?),
            None => self.offsets.find_offset_us(Client, Node(index)),
        };
        Hop {
            node,
            offset_us: find_offset(),
            envelope: traces.envelopes.get(&sample.trace.send.id),
            block: traces.blocks.get(&sample.trace.block),
        }
    }

    pub fn trace_payment(&self, sample: &Sample, get_name: impl Fn(NodeIndex) -> String) -> TracedPayment {
        let (send, reply, key) = (&sample.trace.send, sample.trace.reply, sample.trace.block);
        let builder = self.nodes.iter().find(|(_, traces)| traces.blocks.get(&key).is_some_and(is_builder));
        // Of several copies, the one that reached the leader first counts.
        let origin = builder.and_then(|(_, traces)| traces.envelopes.get(&send.id)?.origin);
        let origin = self.find_hop(sample, origin.or(Some(reply.sequencer)), None);
        let replier = self.find_hop(sample, Some(reply.sequencer), None);
        let previous = if origin.offset_us.is_some() { &origin } else { &replier };
        let leader = self.find_hop(sample, builder.map(|(node, _)| *node), Some(previous));
        // A node that formed a certificate from votes did not wait for the leader's.
        let find_last_committer = |hop: &Hop| hop.block?.last_committer;
        let find_last_attester = |hop: &Hop| hop.block?.last_attester;
        let certifier = if find_last_committer(&replier).is_some() { &replier } else { &leader };
        let committer = self.find_hop(sample, find_last_committer(certifier), Some(&leader));
        let locker = if find_last_attester(&committer).is_some() { &committer } else { &leader };
        let attester = self.find_hop(sample, find_last_attester(locker), Some(&leader));

        let convert_instant = |time| Microseconds::from(self.convert_instant(time));
        let find_send_time = |hop: &Hop| send.find_send_time(hop.node?).map(convert_instant);
        let published_us = replier.find_block_time(BlockEvent::Published);
        let mut ends = vec![
            (Stage::Generator, Some(sample.submitted_us.into())),
            (Stage::ClientBacklog, Some(convert_instant(send.batch_time))),
            (Stage::ClientSigning, send.sends.first().map(|(_, time)| convert_instant(*time))),
            (Stage::ClientRetry, find_send_time(&origin)),
            (Stage::NetworkToOrigin, origin.find_envelope_time(EnvelopeEvent::Received)),
            (Stage::OriginQueue, origin.find_envelope_time(EnvelopeEvent::Dequeued)),
            (Stage::OriginVerification, origin.find_envelope_time(EnvelopeEvent::Verified)),
            (Stage::OriginForwarding, origin.find_forwarding_time(&leader)),
            (Stage::NetworkToLeader, leader.find_envelope_time(EnvelopeEvent::BatchReceived)),
        ];
        ends.extend(leader.list_wait_ends().into_iter().flatten());
        ends.extend([
            (Stage::Build, leader.find_block_time(BlockEvent::Proposed)),
            (Stage::Dissemination, attester.find_block_time(BlockEvent::Received)),
            (Stage::VerifierExecution, attester.find_block_time(BlockEvent::Executed)),
            (Stage::AttestSync, attester.find_block_time(BlockEvent::AttestSynced)),
            (Stage::AttestSend, attester.find_block_time(BlockEvent::AttestSent)),
            (Stage::AttestNetwork, locker.find_block_time(BlockEvent::AttestQuorum)),
            (Stage::LockAssembly, locker.find_block_time(BlockEvent::Locked)),
            (Stage::LockNetwork, committer.find_block_time(BlockEvent::Locked)),
            (Stage::CommitSync, committer.find_block_time(BlockEvent::CommitSynced)),
            (Stage::CommitSend, committer.find_block_time(BlockEvent::CommitSent)),
            (Stage::CommitNetwork, certifier.find_block_time(BlockEvent::CommitQuorum)),
            (Stage::CertificateAssembly, certifier.find_block_time(BlockEvent::Certified)),
            (Stage::CertificateNetwork, replier.find_block_time(BlockEvent::Certified)),
            (Stage::Publication, published_us),
            // If the first origin sends no receipt, the copy that gets one can follow the block.
            (Stage::ClientRetry, published_us.and(published_us.max(find_send_time(&replier)))),
            (
                Stage::NetworkToOrigin,
                published_us.and(published_us.max(replier.find_envelope_time(EnvelopeEvent::Received))),
            ),
            (Stage::ReceiptBuilding, replier.find_envelope_time(EnvelopeEvent::ReceiptEncoded)),
            (Stage::NetworkToClient, Some(convert_instant(reply.arrival_time))),
            (Stage::ClientCertificate, Some(convert_instant(reply.verification_time))),
            (Stage::ClientReceipt, Some(sample.finished_us.into())),
        ]);
        let is_first_of_term = |block: &BlockTrace| {
            block.find_time_us(BlockEvent::TermStarted) == block.find_time_us(BlockEvent::Cut)
        };
        TracedPayment {
            scheduled_ms: sample.scheduled_us as f64 / 1000.0,
            latency_ms: (sample.finished_us - sample.scheduled_us) as f64 / 1000.0,
            height: key.0,
            leader: leader.node.map(&get_name),
            origin: origin.node.map(&get_name),
            last_attester: attester.node.map(&get_name),
            last_committer: committer.node.map(&get_name),
            is_copied: send.sends.len() > 1,
            is_first_of_term: leader.block.is_some_and(is_first_of_term),
            stages_ms: split_latency(sample, &ends),
        }
    }
}

fn is_builder(block: &BlockTrace) -> bool {
    block.find_time_us(BlockEvent::Cut).is_some()
}

/// Turns the end of each stage into its duration. Whatever the nodes reported, none is negative, and their sum is the
/// latency of `sample`: an end that follows a later stage's end is moved back to that.
fn split_latency(sample: &Sample, ends: &[(Stage, Option<Microseconds>)]) -> BTreeMap<Stage, f64> {
    let (scheduled_us, mut end_us) =
        (Microseconds::from(sample.scheduled_us), Microseconds::from(sample.finished_us));
    let mut stages_ms = BTreeMap::new();
    for (index, &(stage, own_end_us)) in ends.iter().enumerate().rev() {
        let start_us = index.checked_sub(1).map_or(Some(scheduled_us), |previous| ends[previous].1);
        let Some(start_us) = start_us.map(|time_us| time_us.clamp(scheduled_us, end_us)) else { continue };
        let stage = if own_end_us.is_some() { stage } else { Stage::Unattributed };
        *stages_ms.entry(stage).or_default() += (end_us - start_us) as f64 / 1000.0;
        end_us = start_us;
    }
    stages_ms
}
