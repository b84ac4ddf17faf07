//! The signed statements other than votes and timeouts.

use attestlog_types::{Committee, Domain, Hash, NodeIndex, Signature, SigningKey, VerifyError};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::rules::{BlockId, ViewBlock};
use crate::{Certificates, ExecutionTrace};

/// The statement of a view's sequencer that it proposes a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub view: u64,
    pub height: u64,
    pub block_hash: Hash,
    pub signature: Signature,
}

impl Proposal {
    const DOMAIN: Domain = Domain::new("attestlog/1/proposal");

    pub fn sign(committee: &Committee, key: &SigningKey, view: u64, height: u64, block_hash: Hash) -> Self {
        let signature = committee.sign_value(key, &Self::DOMAIN, &(view, height, block_hash));
        Self { view, height, block_hash, signature }
    }

    pub fn verify(&self, committee: &Committee) -> Result<(), VerifyError> {
        committee.check_view(self.view)?;
        let statement = (self.view, self.height, self.block_hash);
        committee.verify_value(
            committee.get_view_sequencer(self.view),
            &Self::DOMAIN,
            &statement,
            &self.signature,
        )
    }

    pub(crate) fn get_block(&self) -> BlockId<Hash> {
        BlockId { height: self.height, hash: self.block_hash }
    }

    pub(crate) fn get_view_block(&self) -> ViewBlock<Hash> {
        ViewBlock { view: self.view, block: self.get_block() }
    }
}

/// A verifier's statement that its execution of a block differs from the header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dissent {
    pub height: u64,
    pub block_hash: Hash,
    pub trace: ExecutionTrace,
    pub signature: Signature,
}

impl Dissent {
    const DOMAIN: Domain = Domain::new("attestlog/1/dissent");

    pub fn sign(
        committee: &Committee,
        key: &SigningKey,
        height: u64,
        block_hash: Hash,
        trace: ExecutionTrace,
    ) -> Self {
        let signature = committee.sign_value(key, &Self::DOMAIN, &(height, block_hash, &trace));
        Self { height, block_hash, trace, signature }
    }

    pub fn verify(&self, committee: &Committee, verifier: NodeIndex) -> Result<(), VerifyError> {
        let statement = (self.height, self.block_hash, &self.trace);
        committee.verify_value(verifier, &Self::DOMAIN, &statement, &self.signature)
    }
}

/// A verifier's highest certificates, bound to the nonce of a restarting node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HandshakeReply {
    pub nonce: [u8; 32],
    pub certificates: Certificates,
    pub signature: Signature,
}

impl HandshakeReply {
    const DOMAIN: Domain = Domain::new("attestlog/1/handshake");

    pub fn sign(
        committee: &Committee,
        key: &SigningKey,
        nonce: [u8; 32],
        certificates: Certificates,
    ) -> Self {
        let signature = committee.sign_value(key, &Self::DOMAIN, &(nonce, &certificates));
        Self { nonce, certificates, signature }
    }

    /// Checks the reply's own signature, and not the certificates.
    pub fn verify(&self, committee: &Committee, verifier: NodeIndex) -> Result<(), VerifyError> {
        committee.verify_value(verifier, &Self::DOMAIN, &(self.nonce, &self.certificates), &self.signature)
    }
}
