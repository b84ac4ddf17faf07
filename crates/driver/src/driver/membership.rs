//! Keeps the node's `Membership` current: from its own ledger, and from its peers' proofs.

use std::sync::Arc;

use attestlog_consensus::{Input, Message, Recipients};
use attestlog_types::epoch::{EpochChain, EpochConfig, EpochProof, Member};
use attestlog_types::membership::is_in_transition;
use attestlog_types::protocol_version::get_supported_versions;
use attestlog_types::{Membership, NodeIndex, PublicKey, VerifyError};

use super::Driver;
use crate::Host;

/// Why a node cannot take part in the latest epoch. It stops, so that nobody counts on it.
#[derive(Debug, thiserror::Error)]
pub enum MembershipError {
    #[error(
        "epoch {epoch} uses protocol version {version} from height {height} on, and this binary speaks versions \
         {} to {}; install another binary",
        get_supported_versions().start(),
        get_supported_versions().end()
    )]
    UnsupportedVersion { epoch: u64, version: u16, height: u64 },
    #[error(
        "epoch {epoch} gives {name} the public key {key}, which is neither its node.key nor its next.key"
    )]
    MissingKey { epoch: u64, name: String, key: PublicKey },
    #[error(
        "epoch {epoch} gives id {id} to {owner}, so the change that was to add {name} has been cancelled"
    )]
    IdTaken { epoch: u64, id: NodeIndex, name: String, owner: String },
}

pub fn check_protocol_version(epochs: &EpochChain) -> Result<(), MembershipError> {
    let latest = epochs.get_latest();
    let (epoch, version) = (latest.epoch, latest.get_config().protocol_version);
    let height = latest.get_base_header().height + 1;
    let is_supported = get_supported_versions().contains(&version);
    is_supported.then_some(()).ok_or(MembershipError::UnsupportedVersion { epoch, version, height })
}

/// Returns `own` as of the latest of `epochs`.
fn update_member(epochs: &EpochChain, own: &Member) -> Result<Member, MembershipError> {
    let (latest, id) = (epochs.get_latest(), own.id);
    match latest.find_member(id) {
        Some(member) if (&member.name, member.role) != (&own.name, own.role) => {
            let (name, owner) = (own.name.clone(), member.name.clone());
            Err(MembershipError::IdTaken { epoch: latest.epoch, id, name, owner })
        }
        member => Ok(member.unwrap_or(own).clone()),
    }
}

impl Driver {
    /// Exchanges proofs with the sender of `message`.
    pub(super) fn follow_peer_epoch<H: Host>(
        &mut self,
        host: &mut H,
        peer: NodeIndex,
        message: &Message,
        now_us: u64,
    ) -> Result<(), H::Error> {
        let reply = match message {
            // The peer may hold more proofs than fit into one message.
            Message::EpochProofs(proofs) => (self.accept_peer_proofs(host, Some(peer), proofs)?)
                .then(|| Message::EpochProofsRequest { from_epoch: self.membership.committee.epoch }),
            _ => self.exchange.handle_message(&self.membership.epochs, peer, message, now_us),
        };
        if let Some(reply) = reply {
            self.peers.send_message(host, now_us, Recipients::Node(peer), reply);
        }
        Ok(())
    }

    /// Returns whether `proofs` led to a later epoch.
    pub(super) fn accept_proofs<H: Host>(
        &mut self,
        host: &mut H,
        proofs: &[Arc<EpochProof>],
    ) -> Result<bool, H::Error> {
        self.accept_peer_proofs(host, None, proofs)
    }

    /// `peer` is the sender of `proofs`, if it is authenticated.
    fn accept_peer_proofs<H: Host>(
        &mut self,
        host: &mut H,
        peer: Option<NodeIndex>,
        proofs: &[Arc<EpochProof>],
    ) -> Result<bool, H::Error> {
        if self.core.is_stopped() {
            return Ok(false);
        }
        let mut epochs = self.membership.epochs.clone();
        // Retired keys can sign another boundary at any time, so stopping here would let them stop the log.
        if let Err(error @ VerifyError::ConflictingBoundaries { .. }) =
            epochs.append_proofs(proofs.iter().cloned())
        {
            tracing::error!(%error, "ignoring a peer's epoch proof; a quorum of that epoch's keys is compromised");
        }
        // Retired keys have forged the proof or this node's blocks, or a recovery by release 0.3.0 has replaced one of them.
        let (epoch, head) = (self.membership.committee.epoch, self.replica.chain.get_head());
        if epochs.get_proof(epoch).is_some_and(|proof| proof.contradicts_header(&head))
            && !self.exchange.record_conflict(&self.membership.committee, peer)
        {
            let now_us = host.read_clocks().monotonic_us;
            if self.exchange.poll_conflict_request(now_us) {
                tracing::error!(epoch, peer, "ignoring a peer's epoch proof that contradicts the final log");
                let request = Message::EpochProofsRequest { from_epoch: epoch };
                self.peers.send_message(host, now_us, Recipients::Verifiers, request);
            }
            return Ok(false);
        }
        let has_advanced = epochs.get_latest().epoch > epoch;
        if has_advanced {
            self.change_membership(host, epochs, None)?;
        }
        Ok(has_advanced)
    }

    /// Proves the final block if it is a boundary. Without a loaded state, the proof comes from a peer instead.
    pub(super) fn prove_final_boundary<H: Host>(&mut self, host: &mut H) -> Result<(), H::Error> {
        let Some(&boundary) = self.core.find_unproven_boundary() else { return Ok(()) };
        let certificate =
            self.replica.chain.read_finality_proof(boundary.height).ok().and_then(|it| it.certificate);
        let state =
            self.replica.ledger.read().as_ref().and_then(|ledger| ledger.get_epoch_state(boundary.height));
        if let Some((certificate, state)) = certificate.zip(state) {
            let proof = EpochProof { boundary, certificate, next_config: state.current.clone() };
            self.accept_proofs(host, &[Arc::new(proof)])?;
        }
        Ok(())
    }

    /// Admits the nodes that the final state schedules, and drops the previous epoch's after the transition.
    pub(super) fn refresh_membership<H: Host>(&mut self, host: &mut H) -> Result<(), H::Error> {
        let (head, membership) = (self.replica.chain.get_head(), self.membership.clone());
        let state =
            self.replica.ledger.try_read().and_then(|ledger| ledger.as_ref()?.get_epoch_state(head.height));
        let scheduled = match state.filter(|state| state.current.epoch == membership.committee.epoch) {
            Some(state) => state.scheduled.clone(),
            None => membership.scheduled.clone(),
        };
        let is_in_transition = is_in_transition(&membership.epochs, &head, host.read_clocks().wall_us);
        if (&scheduled, is_in_transition) != (&membership.scheduled, membership.is_in_transition) {
            self.change_membership(host, membership.epochs.clone(), scheduled)?;
        }
        Ok(())
    }

    fn change_membership<H: Host>(
        &mut self,
        host: &mut H,
        epochs: EpochChain,
        scheduled: Option<Arc<EpochConfig>>,
    ) -> Result<(), H::Error> {
        let now = host.read_clocks();
        // The boundary's certificate is for the old committee, and must leave even if this node now stops.
        self.peers.flush_certificates(host, now.monotonic_us);
        let membership = match self.create_membership(host, epochs, scheduled) {
            Ok(membership) => Arc::new(membership),
            Err(error) => return Err(host.convert_membership_error(error)),
        };
        let previous = std::mem::replace(&mut self.membership, membership.clone());
        self.replica.set_membership(membership.clone());
        self.peers.set_committee(membership.committee.clone());
        host.apply_membership(&membership)?;
        let (epoch, height) = (membership.committee.epoch, membership.committee.get_base_header().height);
        self.run_core(host, now, Input::MembershipChanged(membership))?;
        if epoch > previous.committee.epoch {
            tracing::info!(
                epoch,
                boundary_height = height,
                is_member = self.membership.is_member(),
                "entered an epoch"
            );
            for input in self.exchange.enter_epoch(now.monotonic_us) {
                self.run_core(host, now, input)?;
            }
        }
        Ok(())
    }

    fn create_membership(
        &self,
        host: &mut impl Host,
        epochs: EpochChain,
        scheduled: Option<Arc<EpochConfig>>,
    ) -> Result<Membership, MembershipError> {
        check_protocol_version(&epochs)?;
        let own = update_member(&epochs, &self.membership.own)?;
        let key = match own.public_key == self.membership.own.public_key {
            true => self.membership.key.clone(),
            false => host.load_key(&own.public_key).ok_or_else(|| MembershipError::MissingKey {
                epoch: epochs.get_latest().epoch,
                name: own.name.clone(),
                key: own.public_key,
            })?,
        };
        let is_in_transition =
            is_in_transition(&epochs, &self.replica.chain.get_head(), host.read_clocks().wall_us);
        Ok(Membership::new(epochs, scheduled, is_in_transition, own, key))
    }
}
