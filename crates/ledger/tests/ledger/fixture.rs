//! A ledger with known keys, and shorthand for building blocks on it.

use std::sync::{Arc, LazyLock};

use attestlog_ledger::{ExecutionPath, Ledger, LedgerConfig, StateBuilder, compute_manifest};
use attestlog_types::state::{StateChunk, generate_accounts};
use attestlog_types::testing::{TestCluster, derive_test_key};
use attestlog_types::{
    Account, AccountState, Action, Block, Envelope, Genesis, KeyHash, Operation, Permissions, ResultCode,
    Signer, SignerIndex, SigningKey, TransferId,
};
use rayon::ThreadPool;

pub const PATHS: [ExecutionPath; 2] = [ExecutionPath::Tuned, ExecutionPath::Plain];

pub const OPERATOR: SignerIndex = 0;
/// May only transfer.
pub const SUBMITTER: SignerIndex = 1;

/// The first two are the genesis signers.
pub static KEYS: LazyLock<Vec<SigningKey>> =
    LazyLock::new(|| (0..12).map(|index| derive_test_key(&format!("signer-{index}"))).collect());

pub fn create_genesis(accounts: &[impl Copy + Into<AccountState>]) -> Arc<Genesis> {
    create_versioned_genesis(accounts, None)
}

pub fn create_versioned_genesis(
    accounts: &[impl Copy + Into<AccountState>],
    protocol_version: Option<u16>,
) -> Arc<Genesis> {
    let cluster = TestCluster::with_changes(&[1], 1, 0, |document| {
        document.protocol_version = protocol_version;
        let public_key = KEYS[usize::from(SUBMITTER)].get_public_key();
        document.signers.push(Signer { public_key, permissions: Permissions::TRANSFER, revoked: false });
        document.account_count = accounts.len() as u64;
        document.state_root =
            compute_manifest(accounts.iter().copied(), &document.signers).unwrap().compute_state_root();
    });
    cluster.genesis
}

pub fn create_pool(thread_count: usize) -> Arc<ThreadPool> {
    Arc::new(rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap())
}

pub fn link(operation: Operation) -> Operation {
    Operation { linked: true, ..operation }
}

pub fn create_key(number: u64) -> KeyHash {
    KeyHash((u128::from(number) + 1).to_le_bytes())
}

pub fn read_all_accounts(ledger: &Ledger, height: u64) -> Vec<Account> {
    let chunk_count = ledger.read_manifest(height).unwrap().chunk_roots.len() as u32;
    (0..chunk_count)
        .flat_map(|index| ledger.read_chunk(height, index).unwrap().get_accounts().to_vec())
        .collect()
}

/// Fills the missing chunks of `builder` from `source` at `height`, last chunk first.
pub fn finish_builder(mut builder: StateBuilder, source: &Ledger, height: u64) -> Ledger {
    for index in builder.get_missing_chunks().into_iter().rev() {
        let bytes = source.read_chunk(height, index).unwrap().encode();
        builder.add_chunk(&StateChunk::decode(&bytes).unwrap()).unwrap();
    }
    builder.finish(source.get_header(height).unwrap()).unwrap()
}

pub fn create_builder(source: &Ledger, height: u64) -> StateBuilder {
    let config = LedgerConfig { hash_seed: [9; 4], ..LedgerConfig::default() };
    StateBuilder::new(source.get_genesis().clone(), config, source.read_manifest(height).unwrap()).unwrap()
}

pub fn copy_ledger(source: &Ledger, height: u64) -> Ledger {
    finish_builder(create_builder(source, height), source, height)
}

pub struct Fixture {
    pub genesis: Arc<Genesis>,
    pub ledger: Ledger,
    /// The time of new ids and of the next block.
    pub time_ms: u64,
    id_count: u128,
}

impl Fixture {
    /// Creates the wallets 1 to `account_count`, each with 1,000,000.
    pub fn new(account_count: u64) -> Self {
        Self::with_accounts(generate_accounts(account_count).collect(), LedgerConfig::default())
    }

    pub fn with_accounts(accounts: Vec<Account>, config: LedgerConfig) -> Self {
        let genesis = create_genesis(&accounts);
        let ledger = Ledger::from_accounts(genesis.clone(), config, accounts).unwrap();
        Self { time_ms: genesis.timestamp_us / 1000 + 1, genesis, ledger, id_count: 0 }
    }

    pub fn create_id(&mut self) -> TransferId {
        self.id_count += 1;
        TransferId::new(self.time_ms, self.id_count)
    }

    pub fn create_transfer(&mut self, debit: u64, credit: u64, amount: u64) -> Operation {
        Operation::new_transfer(self.create_id(), debit, credit, amount)
    }

    pub fn create_operation(&mut self, action: Action) -> Operation {
        Operation::new(self.create_id(), action)
    }

    pub fn sign_envelope(&self, signer: SignerIndex, operations: &[Operation]) -> Envelope {
        Envelope::sign(&self.genesis, signer, &KEYS[usize::from(signer)], operations.to_vec()).unwrap()
    }

    /// Builds a block on the tip at `time_ms`, and advances `time_ms` by one.
    pub fn build_from_envelopes(&mut self, envelopes: &[Envelope]) -> Block {
        let timestamp_us = self.time_ms * 1000;
        self.time_ms += 1;
        self.ledger
            .build_block(self.ledger.get_tip_hash(), timestamp_us, envelopes, ExecutionPath::Tuned)
            .unwrap()
    }

    pub fn build_block(&mut self, operations: &[Operation]) -> Block {
        let envelopes: Vec<_> =
            operations.chunks(8192).map(|part| self.sign_envelope(OPERATOR, part)).collect();
        self.build_from_envelopes(&envelopes)
    }

    pub fn build_transfer_block(&mut self, debit: u64, credit: u64, amount: u64) -> Block {
        let transfer = self.create_transfer(debit, credit, amount);
        self.build_block(&[transfer])
    }

    pub fn execute_operations(&mut self, signer: SignerIndex, operations: &[Operation]) -> Vec<ResultCode> {
        self.build_from_envelopes(&[self.sign_envelope(signer, operations)]).get_results().to_vec()
    }

    /// Finalizes the tip and releases everything that may be released.
    pub fn finalize_and_release(&mut self) {
        self.ledger.finalize(self.ledger.get_tip().height);
        self.ledger.release_history(u64::MAX);
        self.ledger.release_ids(u64::MAX);
    }

    pub fn get_balance(&self, id: u64) -> i128 {
        self.ledger.read_account(id, self.ledger.get_tip().height).unwrap().unwrap().balance
    }
}
