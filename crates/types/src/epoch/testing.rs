//! Signs changes of the epoch with publicly known keys, for tests and the simulator.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::state::compute_next_epoch_hash;
use super::{EpochChain, EpochConfig, EpochProof, EpochProposal, EpochState, Readiness, SignedProposal};
use crate::recovery::{DiskNonce, RecoveryApproval, RecoveryProof, RecoveryProposal};
use crate::testing::{TestCluster, build_unexecuted_block, derive_test_key};
use crate::wire::encode_frame;
use crate::{
    Action, Certificate, Committee, Envelope, FinalityProof, Hash, Header, Operation, Phase, PublicKey, Role,
    SigningKey, TransferId, Vote, compute_attachment_hash,
};

/// The private keys of a `TestCluster` and of the members that a test adds.
#[derive(Clone, Default)]
pub struct TestKeys(BTreeMap<PublicKey, SigningKey>);

impl TestKeys {
    pub fn new(cluster: &TestCluster) -> Self {
        Self(cluster.node_keys.iter().map(|key| (key.get_public_key(), key.clone())).collect())
    }

    /// Remembers `derive_test_key(label)`.
    pub fn add_key(&mut self, label: &str) -> PublicKey {
        let key = derive_test_key(label);
        let public_key = key.get_public_key();
        self.0.insert(public_key, key);
        public_key
    }

    pub fn get_key(&self, public_key: &PublicKey) -> &SigningKey {
        &self.0[public_key]
    }

    /// Returns the successor of `config`, in which every node has a new key.
    pub fn replace_keys(&mut self, config: &EpochConfig) -> EpochConfig {
        let mut next_config = config.create_successor();
        for node in &mut next_config.nodes {
            node.public_key = self.add_key(&format!("{}/{}", node.name, next_config.epoch));
        }
        next_config
    }

    /// Signs with every verifier of `current` and with every new key.
    pub fn sign_proposal(&self, current: &EpochConfig, proposal: EpochProposal) -> SignedProposal {
        let verifiers = current.nodes.iter().filter(|node| node.role == Role::Verifier);
        let signers = verifiers.chain(proposal.config.iter_new_keys(current));
        let signatures = signers.map(|node| proposal.sign(self.get_key(&node.public_key))).collect();
        SignedProposal { proposal, signatures }
    }

    /// Returns a statement of every node of `config`.
    pub fn sign_readiness(&self, config: &EpochConfig, timestamp_us: u64) -> Vec<Readiness> {
        let (config_hash, nodes) = (config.compute_hash(), config.nodes.iter());
        nodes
            .map(|it| Readiness::sign(&config_hash, it.id, self.get_key(&it.public_key), timestamp_us, true))
            .collect()
    }

    /// Returns a finality certificate of the first view of `committee`, from all its verifiers.
    pub fn certify_header(&self, committee: &Committee, header: &Header) -> Certificate {
        let (view, block_hash) = (committee.get_base_view() + 1, header.compute_hash());
        let vote = Vote { phase: Phase::Commit, view, height: header.height, block_hash };
        let sign_vote =
            |node| (node, vote.sign(committee, self.get_key(&committee.get_node(node).public_key)));
        Certificate::from_committee(committee, vote, committee.get_verifiers().map(sign_vote))
    }

    pub fn prove_header(&self, committee: &Committee, header: Header) -> FinalityProof {
        let certificate = Some(self.certify_header(committee, &header));
        FinalityProof { header, descendants: Vec::new(), certificate }
    }

    /// Returns a recovery of `chain` that keeps `base` and `locked_hashes`, with every verifier's approval.
    pub fn prove_recovery(
        &self,
        chain: &EpochChain,
        base: Header,
        locked_hashes: Vec<Hash>,
        start_us: u64,
    ) -> Arc<RecoveryProof> {
        let (committee, base_committee) = (chain.get_latest(), &chain.get_committees()[base.epoch as usize]);
        let proposal = RecoveryProposal {
            parent: chain.get_incarnation(),
            base,
            certificate: (base.height > 0).then(|| self.certify_header(base_committee, &base)),
            locked_hashes,
            start_us,
            disk_nonces: committee.get_verifiers().map(|node| (node, DiskNonce([node as u8; 16]))).collect(),
        };
        let id = proposal.compute_id();
        let sign_approval = |node| {
            RecoveryApproval::sign(committee, node, self.get_key(&committee.get_node(node).public_key), id)
        };
        Arc::new(RecoveryProof::new(proposal, committee.get_verifiers().map(sign_approval)))
    }

    /// Ends the latest epoch of `chain` with an empty child of `parent`.
    pub fn prove_boundary(
        &self,
        chain: &EpochChain,
        parent: &Header,
        next_config: EpochConfig,
    ) -> EpochProof {
        let committee = chain.get_latest();
        let previous_boundary_hash =
            if committee.epoch == 0 { Hash::ZERO } else { committee.get_base_header().compute_hash() };
        let boundary = Header {
            version: crate::header::FORMAT_2,
            next_epoch_hash: Some(compute_next_epoch_hash(&next_config, &previous_boundary_hash)),
            ..*build_unexecuted_block(parent, parent.timestamp_us + 1, &[]).get_header()
        };
        let certificate = self.certify_header(committee, &boundary);
        EpochProof { boundary, certificate, next_config: Arc::new(next_config) }
    }
}

impl TestCluster {
    /// Returns the envelopes with `ids` that schedule and activate `config` as the successor of the current epoch of
    /// `state`, in a block of the time of the first id.
    pub fn sign_epoch_change(
        &self,
        keys: &TestKeys,
        state: &EpochState,
        config: &EpochConfig,
        ids: [TransferId; 2],
    ) -> [Envelope; 2] {
        let proposal =
            keys.sign_proposal(&state.current, state.create_proposal(&self.genesis, config.clone()));
        let statements = keys.sign_readiness(config, ids[0].get_time_ms() * 1000);
        [self.sign_schedule_envelope(ids[0], &proposal), self.sign_activation_envelope(ids[1], &statements)]
    }

    pub fn sign_schedule_envelope(&self, id: TransferId, signed: &SignedProposal) -> Envelope {
        self.sign_attachment(id, &encode_frame(signed), |attachment_hash| Action::ScheduleEpoch {
            attachment_hash,
        })
    }

    pub fn sign_activation_envelope(&self, id: TransferId, statements: &[Readiness]) -> Envelope {
        self.sign_attachment(id, &encode_frame(&statements), |attachment_hash| Action::ActivateEpoch {
            attachment_hash,
        })
    }

    fn sign_attachment(
        &self,
        id: TransferId,
        attachment: &[u8],
        create_action: fn(Hash) -> Action,
    ) -> Envelope {
        let operation = Operation::new(id, create_action(compute_attachment_hash(attachment)));
        Envelope::sign_with_attachment(&self.genesis, 0, &self.signer_key, operation, attachment)
            .expect("a valid attachment")
    }
}
