//! A deterministic cluster with publicly known keys, for tests and benchmarks.

pub mod sample;

use std::sync::Arc;

use crate::state::{CHUNK_ACCOUNTS, StateManifest, compute_chunk_root, generate_accounts};
use crate::{
    Block, BlockBody, Certificate, Committee, Domain, Envelope, FORMAT_1, Genesis, GenesisDocument,
    GenesisNode, Hash, Header, NodeIndex, Operation, Permissions, Phase, ResultCode, Role, Signer,
    SigningKey, Vote,
};

/// 2027-01-01T00:00:00Z.
pub const GENESIS_TIMESTAMP_US: u64 = 1_798_761_600_000_000;

pub fn derive_test_key(label: &str) -> SigningKey {
    SigningKey::from_seed(Domain::new("attestlog/test-key").hash_bytes(label.as_bytes()).0)
}

pub struct TestCluster {
    pub genesis: Arc<Genesis>,
    /// That of epoch 0.
    pub committee: Arc<Committee>,
    /// By node index.
    pub node_keys: Vec<SigningKey>,
    /// The key of signer 0, which has every permission.
    pub signer_key: SigningKey,
}

impl TestCluster {
    pub fn new(stakes: &[u64], sequencer_count: usize, account_count: u64) -> Self {
        Self::with_changes(stakes, sequencer_count, account_count, |_| {})
    }

    /// Lets `change` edit the genesis. The key of each node is `derive_test_key(name)`.
    pub fn with_changes(
        stakes: &[u64],
        sequencer_count: usize,
        account_count: u64,
        change: impl FnOnce(&mut GenesisDocument),
    ) -> Self {
        let create_node = |name: String, role, stake| GenesisNode {
            public_key: derive_test_key(&name).get_public_key(),
            name,
            role,
            stake,
        };
        let verifiers = stakes
            .iter()
            .enumerate()
            .map(|(index, stake)| create_node(format!("verifier-{index}"), Role::Verifier, *stake));
        let sequencers =
            (0..sequencer_count).map(|index| create_node(format!("sequencer-{index}"), Role::Sequencer, 0));
        let signer_key = derive_test_key("signer-0");
        let signers = vec![Signer {
            public_key: signer_key.get_public_key(),
            permissions: Permissions::ALL_OF_FORMAT_1,
            revoked: false,
        }];
        let accounts: Vec<_> = generate_accounts(account_count).collect();
        let chunk_roots = accounts.chunks(CHUNK_ACCOUNTS).map(compute_chunk_root).collect();
        let mut document = GenesisDocument {
            version: FORMAT_1,
            timestamp_us: GENESIS_TIMESTAMP_US,
            id_window_before_ms: GenesisDocument::DEFAULT_ID_WINDOW_BEFORE_MS,
            id_window_after_ms: GenesisDocument::DEFAULT_ID_WINDOW_AFTER_MS,
            max_clock_skew_ms: GenesisDocument::DEFAULT_MAX_CLOCK_SKEW_MS,
            block_interval_ms: None,
            account_count,
            generated_accounts: true,
            state_root: StateManifest::new(account_count, chunk_roots, signers.clone()).compute_state_root(),
            nodes: verifiers.chain(sequencers).collect(),
            signers,
            protocol_version: None,
        };
        change(&mut document);
        let node_keys = document.nodes.iter().map(|node| derive_test_key(&node.name)).collect();
        let genesis = Arc::new(Genesis::new(document).expect("valid test genesis"));
        Self { committee: genesis.get_first_committee().clone(), genesis, node_keys, signer_key }
    }

    pub fn sign_envelope(&self, operations: Vec<Operation>) -> Envelope {
        Envelope::sign(&self.genesis, 0, &self.signer_key, operations).expect("valid test operations")
    }

    pub fn sign_certificate(&self, vote: Vote, signers: impl IntoIterator<Item = NodeIndex>) -> Certificate {
        let sign_vote = |signer| (signer, vote.sign(&self.committee, &self.node_keys[usize::from(signer)]));
        Certificate::new(vote, signers.into_iter().map(sign_vote))
    }

    /// Returns a finality certificate of view 1 from the shortest prefix of the verifiers that is a quorum.
    pub fn certify_header(&self, header: &Header) -> Certificate {
        let vote =
            Vote { phase: Phase::Commit, view: 1, height: header.height, block_hash: header.compute_hash() };
        let mut signer_prefixes = self.committee.get_verifiers().map(|last| 0..=last);
        let signers = signer_prefixes.find(|signers| self.committee.check_quorum(signers.clone()).is_ok());
        self.sign_certificate(vote, signers.expect("all verifiers are a quorum"))
    }
}

/// Builds a well-formed block without a ledger: every result is `Committed` and the state is unchanged.
pub fn build_unexecuted_block(parent: &Header, timestamp_us: u64, envelopes: &[Envelope]) -> Block {
    let body = BlockBody::from_envelopes(envelopes).expect("test envelopes within the block limits");
    let results = vec![ResultCode::Committed; body.get_operations().len()];
    Block::assemble(parent, timestamp_us, body, results, Hash::ZERO, parent.state_root)
}
