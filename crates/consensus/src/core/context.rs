//! What every part of the core needs: who this node is, its clock, its peers and its output.

use std::sync::Arc;

use attestlog_types::membership::TRANSITION_US;
use attestlog_types::transfers::Transfers;
use attestlog_types::{Certificate, Committee, Domain, Genesis, Membership, NodeIndex, Role, SigningKey};

use super::sampler::VerifierSampler;
use crate::clock::Clock;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::{Action, Announcement, CoreConfig, Report, Time};

const SAMPLER_SEED_DOMAIN: Domain = Domain::new("attestlog/1/sampler-seed");

pub(super) struct Context {
    pub config: CoreConfig,
    pub genesis: Arc<Genesis>,
    pub membership: Arc<Membership>,
    /// That of `membership`.
    pub committee: Arc<Committee>,
    pub node: NodeIndex,
    /// The role in the current epoch. A node that joins or leaves is an observer.
    pub role: Role,
    pub key: SigningKey,
    pub clock: Clock,
    pub outbox: Outbox,
    pub peers: Peers,
    pub transfers: Transfers<Announcement>,
    pub sampler: VerifierSampler,
}

impl Context {
    pub fn new(mut config: CoreConfig, membership: Arc<Membership>, nonce: [u8; 32], now: Time) -> Self {
        let (genesis, committee) = (membership.epochs.get_genesis().clone(), membership.committee.clone());
        let (node, key) = (membership.own.id, membership.key.clone());
        // An envelope that expired before it counted as starved could never give a listed sequencer its turn back.
        config.starvation_us = config.starvation_us.min(u64::from(genesis.id_window_after_ms) * 1000 / 3);
        // Peers see the nonce, but not its signature.
        let signature = committee.sign_value(&key, &SAMPLER_SEED_DOMAIN, &nonce);
        Self {
            node,
            role: committee.get_node(node).role,
            key,
            clock: Clock::new(now),
            outbox: Outbox::default(),
            peers: Peers::new(committee.get_id_limit(), config.silence_timeout_us),
            transfers: Transfers::default(),
            sampler: VerifierSampler::new(SAMPLER_SEED_DOMAIN.hash_bytes(&signature.0)),
            config,
            genesis,
            membership,
            committee,
        }
    }

    pub fn get_max_timestamp_us(&self) -> u64 {
        self.clock.now.wall_us.saturating_add(self.get_max_clock_skew_us())
    }

    pub fn get_max_clock_skew_us(&self) -> u64 {
        u64::from(self.committee.max_clock_skew_ms) * 1000
    }

    /// Returns the epoch that removed this node, once the other nodes may have disconnected it.
    pub fn find_retirement(&self) -> Option<u64> {
        let removal = self.membership.find_removal()?;
        let end_us = removal.get_base_header().timestamp_us.saturating_add(TRANSITION_US);
        (self.clock.now.wall_us >= end_us).then_some(removal.epoch)
    }

    pub fn is_own_incarnation(&self, certificate: &Certificate) -> bool {
        certificate.incarnation == self.committee.get_incarnation()
    }

    /// See `Lineage::get_min_timestamp_us`.
    pub fn get_min_timestamp_us(&self, height: u64) -> u64 {
        self.committee.get_lineage().get_min_timestamp_us(height)
    }

    pub fn is_peer(&self, node: NodeIndex) -> bool {
        node != self.node && self.committee.is_member(node)
    }

    /// Returns the number of views in which every sequencer has one.
    pub fn get_cycle_length(&self) -> u64 {
        self.committee.get_sequencers().len() as u64
    }

    pub fn sum_stake(&self, verifiers: impl IntoIterator<Item = NodeIndex>) -> u64 {
        verifiers.into_iter().map(|verifier| self.committee.get_stake(verifier)).sum()
    }

    pub fn emit_report(&mut self, report: Report) {
        self.outbox.actions.push(Action::Report(report));
    }

    pub fn get_block_interval_us(&self) -> u64 {
        u64::from(self.committee.block_interval_ms.unwrap_or(0)) * 1000
    }

    pub fn is_sequencer_live(&self, sequencer: NodeIndex) -> bool {
        sequencer == self.node || self.peers.is_live(sequencer, self.clock.get_now_us())
    }

    /// See `Transfers::is_in_transit`.
    pub fn is_in_transit(&self, height: u64) -> bool {
        self.transfers
            .is_in_transit(&self.committee, self.clock.get_now_us(), |it| it.contains_height(height))
    }

    pub fn is_link_slow(&self) -> bool {
        self.transfers.is_link_slow(&self.committee, self.clock.get_now_us())
    }

    pub fn has_live_sequencer(&self) -> bool {
        self.committee.get_sequencers().any(|sequencer| self.is_sequencer_live(sequencer))
    }
}
