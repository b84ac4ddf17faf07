//! Recovery from disk, the restart handshake and amnesia.

use std::collections::BTreeSet;

use attestlog_types::record::{DiskCondition, RecoveredState};
use attestlog_types::recovery::DiskNonce;
use attestlog_types::{Certificate, Domain, NodeIndex, Phase, Role, VerifyError, get_view_epoch};

use super::{Context, Core, ProtocolState, VerifierState};
use crate::handover::{get_first_base, get_view_block};
use crate::recovery::start_incarnation;
use crate::rules::{OwnSignature, SigningRules};
use crate::safety_store::{SafetyWriter, StoredSafety};
use crate::{HandoverCertificate, HandshakeReply, Message, Recipients, Report};

const DISK_NONCE_DOMAIN: Domain = Domain::new("attestlog/4/disk-nonce");
const NONCE_DOMAIN: Domain = Domain::new("attestlog/1/next-nonce");

#[derive(Debug)]
pub(super) struct Handshake {
    nonce: [u8; 32],
    replied_verifiers: BTreeSet<NodeIndex>,
    request_us: u64,
}

impl Handshake {
    pub fn new(nonce: [u8; 32]) -> Self {
        Self { nonce, replied_verifiers: BTreeSet::new(), request_us: 0 }
    }

    pub fn sum_replied_stake(&self, context: &Context, protocol: &ProtocolState) -> u64 {
        let own_reply = can_answer_handshake(context, protocol).then_some(context.node);
        context.sum_stake(self.replied_verifiers.iter().copied().chain(own_reply))
    }

    pub fn advance(&mut self, context: &mut Context, protocol: &mut ProtocolState) {
        if protocol.is_handshake_complete() {
            return;
        }
        if context.committee.is_quorum(self.sum_replied_stake(context, protocol)) {
            protocol.rules.complete_handshake(context.committee.is_verifier(context.node));
            protocol.ready_height = Some(protocol.rules.get_lock().block.height);
            protocol.view.failed_view_count = 0;
        } else if context.clock.poll_periodic(&mut self.request_us, context.config.resend_interval_us) {
            context
                .committee
                .get_verifiers()
                .for_each(|verifier| self.send_request(context, protocol, verifier));
        }
    }

    pub fn send_request(&self, context: &mut Context, protocol: &ProtocolState, peer: NodeIndex) {
        let is_awaited = !protocol.is_handshake_complete()
            && peer != context.node
            && context.committee.is_verifier(peer)
            && !self.replied_verifiers.contains(&peer);
        if is_awaited {
            context.outbox.send(Recipients::Node(peer), Message::HandshakeRequest { nonce: self.nonce });
        }
    }

    pub fn restart(&mut self, protocol: &mut ProtocolState) {
        *self = Self::new(NONCE_DOMAIN.hash_bytes(&self.nonce).0);
        protocol.ready_height = None;
    }
}

fn can_answer_handshake(context: &Context, protocol: &ProtocolState) -> bool {
    context.role == Role::Verifier && !protocol.rules.get_record().is_amnesiac
}

pub(super) fn handle_handshake_request(
    context: &mut Context,
    protocol: &ProtocolState,
    from: NodeIndex,
    nonce: [u8; 32],
) {
    if can_answer_handshake(context, protocol) {
        let reply = HandshakeReply::sign(
            &context.committee,
            &context.key,
            nonce,
            protocol.get_highest_certificates(),
        );
        context.outbox.send(Recipients::Node(from), Message::HandshakeReply(Box::new(reply)));
    }
}

impl Core {
    pub(super) fn restore_state(&mut self, mut recovered: RecoveredState, nonce: &[u8; 32]) {
        let Context { membership, config, outbox, .. } = &mut self.context;
        let disk_nonce =
            DiskNonce(*DISK_NONCE_DOMAIN.hash_bytes(nonce).0.first_chunk().expect("a hash is longer"));
        let (records, approved_id) = start_incarnation(&mut recovered, membership, config, disk_nonce);
        // Every signature waits for a later sync.
        if !records.is_empty() {
            outbox.append_records(records);
        }
        self.protocol.approved_incarnation = approved_id;
        let decoded = StoredSafety::decode(&recovered.safety);
        let amnesia_reason = match (recovered.disk, &decoded) {
            (DiskCondition::Empty, _) => Some("the data directory is empty".to_owned()),
            (DiskCondition::Damaged, _) => Some("synced data is missing or corrupt".to_owned()),
            (DiskCondition::Restored, _) => Some("the data directory was restored from a backup".to_owned()),
            (DiskCondition::Intact, Err(error)) => Some(format!("the vote record does not decode: {error}")),
            (DiskCondition::Intact, Ok(stored))
                if get_view_epoch(stored.get_last_view()) > self.context.committee.epoch =>
            {
                Some("the proof of the vote record's epoch is missing".to_owned())
            }
            (DiskCondition::Intact, Ok(_)) => None,
        };
        let mut stored = decoded.unwrap_or_default();
        stored.lock.take_if(|lock| !self.context.is_own_incarnation(lock));
        let writer = SafetyWriter::new(amnesia_reason.is_none().then_some(&stored));
        self.verifier = VerifierState::new(writer, stored.votes.tips);
        self.protocol.rules =
            SigningRules::new(self.context.genesis.get_header().compute_hash(), stored.votes.record);
        #[cfg(feature = "fault-injection")]
        self.protocol.rules.disable_rule(self.context.config.faults.disabled_rule);

        for block in recovered.unfinalized_blocks {
            if let Some(node) = self.protocol.tree.insert_block(block) {
                node.is_persisted = true;
            }
        }
        let (membership, epoch) = (self.context.membership.clone(), self.context.committee.epoch);
        membership.epochs.get_proofs(0).iter().for_each(|proof| self.protocol.adopt_boundary(proof));
        let recovery = membership.committee.find_recovery();
        if recovery.is_some() {
            self.protocol.rules.observe_recovery(get_first_base(&membership.committee));
        }
        // The journal can take a final block after the node has stored the recovery that replaces it.
        if let Some(Err(VerifyError::ReplacedBlock { height })) =
            recovered.final_certificate.as_ref().map(|it| it.check_survival(membership.epochs.get_lineage()))
        {
            self.protocol.tree.record_fork(height);
        }
        let base_certificate = recovery.and_then(|recovery| recovery.certificate.as_ref());
        let certificates = recovered.final_certificate.iter().chain(base_certificate).chain(&stored.lock);
        for certificate in certificates.filter(|certificate| certificate.vote.get_epoch() <= epoch) {
            self.adopt_certificate(certificate);
        }
        if let Some(handover) = stored.handover.filter(|it| get_view_epoch(it.timeouts.view) == epoch) {
            self.adopt_handover(handover);
        }
        // A verifier that is no member of this epoch may have voted in a later one.
        match amnesia_reason {
            Some(reason) if membership.own.role == Role::Verifier => self.declare_amnesia(reason),
            _ if self.context.role == Role::Sequencer => self.replace_term(),
            _ => {}
        }
    }

    pub(super) fn handle_handshake_reply(&mut self, from: NodeIndex, reply: HandshakeReply) {
        let is_counted = !self.protocol.is_handshake_complete()
            && reply.nonce == self.handshake.nonce
            && self.context.committee.is_verifier(from)
            && reply.verify(&self.context.committee, from).is_ok();
        if is_counted {
            self.handshake.replied_verifiers.insert(from);
        }
        // A late reply can still expose an old disk.
        self.accept_certificates(from, reply.certificates);
    }

    pub(super) fn detect_amnesia_in_certificate(&mut self, certificate: &Certificate) {
        let rank = get_view_block(&certificate.vote).get_rank();
        let signature = match certificate.vote.phase {
            Phase::Attest => OwnSignature::Attest(rank),
            Phase::Commit => OwnSignature::Commit(rank),
        };
        if self.context.is_own_incarnation(certificate)
            && self.protocol.rules.is_unrecorded(signature)
            && certificate.iter_signers().any(|signer| signer == self.context.node)
            && self.context.membership.epochs.verify_certificate(certificate).is_ok()
        {
            self.declare_amnesia(format!("a certificate holds {signature:?}, which the vote record lacks"));
        }
    }

    pub(super) fn detect_amnesia_in_handover(&mut self, handover: &HandoverCertificate) {
        let timeouts = &handover.timeouts;
        let signature = OwnSignature::Timeout { view: timeouts.view };
        if self.protocol.rules.is_unrecorded(signature)
            && timeouts.signatures.iter().any(|signature| signature.verifier == self.context.node)
            && timeouts.verify(&self.context.committee).is_ok()
        {
            self.declare_amnesia(format!("a certificate holds {signature:?}, which the vote record lacks"));
        }
        if let Some(lock) = &handover.lock {
            self.detect_amnesia_in_certificate(lock);
        }
    }

    fn declare_amnesia(&mut self, reason: String) {
        self.protocol.rules.declare_amnesia();
        self.context.outbox.discard_held_messages();
        self.verifier.reset_view();
        self.monitor.reset_timestamp_timer();
        self.handshake.restart(&mut self.protocol);
        // A joining verifier starts with an empty disk by design.
        if self.context.membership.is_member() {
            self.context.emit_report(Report::Amnesia { reason });
        }
    }
}
