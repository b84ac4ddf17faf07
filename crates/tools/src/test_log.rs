//! An executed, certified log in memory, with no checksums to detect a change before the tools do.

use std::path::PathBuf;

use anyhow::{Context, Result};
use attestlog_ledger::{ExecutionPath, Ledger, LedgerConfig};
use attestlog_types::state::{StateChunk, StateManifest, generate_accounts};
use attestlog_types::testing::{GENESIS_TIMESTAMP_US, TestCluster, derive_test_key};
use attestlog_types::wire::BlockSelector;
use attestlog_types::{
    Account, AccountKind, Block, Certificate, Currency, Envelope, FinalityProof, Header, Operation,
    Permissions, TransferId,
};
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::source::{EncodedBatch, LogAccess, OfferedState, Source};

pub const ACCOUNT_COUNT: u64 = 20;
pub const BLOCK_INTERVAL_US: u64 = 100_000;
const BLOCKS_PER_BATCH: usize = 5;

/// Index `i` of each vector belongs to height `i + 1`.
#[derive(Clone, Default)]
pub struct TestLog {
    pub blocks: Vec<Bytes>,
    pub certificates: Vec<Certificate>,
    pub states: Vec<(StateManifest, Vec<Account>)>,
    /// The height of the state that the source serves, if any.
    pub served_height: Option<u64>,
}

pub fn create_cluster() -> TestCluster {
    TestCluster::new(&[1, 1, 1, 1], 1, ACCOUNT_COUNT)
}

impl TestLog {
    /// Executes `block_count` blocks with every kind of operation, rejections and repeated ids.
    pub fn generate(cluster: &TestCluster, block_count: u64) -> Self {
        let accounts = generate_accounts(ACCOUNT_COUNT);
        let mut ledger =
            Ledger::from_accounts(cluster.genesis.clone(), LedgerConfig::default(), accounts).unwrap();
        let (mut log, mut random) = (Self::default(), StdRng::seed_from_u64(7));
        for height in 1..=block_count {
            let timestamp_us = GENESIS_TIMESTAMP_US + height * BLOCK_INTERVAL_US;
            let envelopes = generate_envelopes(cluster, &mut random, height, timestamp_us / 1000);
            let block =
                ledger.build_block(ledger.get_tip_hash(), timestamp_us, &envelopes, ExecutionPath::Plain);
            log.append_block(cluster, &block.unwrap());
            ledger.finalize(height);
            log.states.push((
                ledger.read_manifest(height).unwrap(),
                ledger.read_chunk(height, 0).unwrap().get_accounts().to_vec(),
            ));
        }
        log
    }

    pub fn append_block(&mut self, cluster: &TestCluster, block: &Block) {
        self.blocks.push(block.as_bytes().clone());
        self.certificates.push(cluster.certify_header(block.get_header()));
    }

    pub fn get_header(&self, height: u64) -> Header {
        Header::decode(&mut &self.blocks[height as usize - 1][..]).unwrap()
    }

    pub fn into_source(self, cluster: &TestCluster) -> Source {
        let genesis = cluster.genesis.clone();
        Source {
            name: "test".into(),
            genesis,
            genesis_path: PathBuf::new(),
            access: Box::new(self),
            min_height: 0,
        }
    }
}

fn generate_envelopes(
    cluster: &TestCluster,
    random: &mut StdRng,
    height: u64,
    time_ms: u64,
) -> Vec<Envelope> {
    let mut operations: Vec<_> = (0..12).map(|_| generate_operation(random, time_ms)).collect();
    operations.push(operations[0]);
    let added_key = derive_test_key("added");
    let id = TransferId::new(time_ms, random.random());
    match height {
        3 => operations.push(Operation::new_add_signer(id, added_key.get_public_key(), Permissions::ALL)),
        9 => operations.push(Operation::new_revoke_signer(id, 1)),
        _ => {}
    }
    let envelope = match height {
        4..=8 => Envelope::sign(&cluster.genesis, 1, &added_key, operations).unwrap(),
        _ => cluster.sign_envelope(operations),
    };
    if height.is_multiple_of(7) { Vec::new() } else { vec![envelope] }
}

fn generate_operation(random: &mut StdRng, time_ms: u64) -> Operation {
    let id = TransferId::new(time_ms, random.random());
    let [account, other_account] = [(); 2].map(|()| random.random_range(1..=ACCOUNT_COUNT + 8));
    match random.random_range(0..12) {
        0 => Operation::new_freeze(id, account),
        1..=2 => Operation::new_unfreeze(id, account),
        3..=4 => Operation::new_open_account(id, account, Currency::TEST, AccountKind::Issuer),
        _ => Operation::new_transfer(id, account, other_account, random.random_range(0..900_000)),
    }
}

impl LogAccess for TestLog {
    fn read_finality(&self, selector: BlockSelector) -> Result<FinalityProof> {
        let height = match selector {
            BlockSelector::Latest => self.blocks.len() as u64,
            BlockSelector::Height(height) => height,
            // Deliberately one block early for a time that equals a timestamp.
            BlockSelector::TimeUs(time_us) => (time_us - GENESIS_TIMESTAMP_US - 1) / BLOCK_INTERVAL_US,
            BlockSelector::Position(_) => unreachable!("no offline tool selects by position"),
        };
        let certificate = self.certificates.get(height as usize - 1).context("not final")?.clone();
        Ok(FinalityProof {
            header: self.get_header(height),
            descendants: Vec::new(),
            certificate: Some(certificate),
        })
    }

    fn read_batch(&self, parent: &Header, last_height: u64) -> Result<EncodedBatch> {
        let end = (last_height as usize).min(parent.height as usize + BLOCKS_PER_BATCH);
        let range = parent.height as usize..end;
        Ok(EncodedBatch {
            blocks: self.blocks[range.clone()].into(),
            certificates: self.certificates[range].into(),
        })
    }

    fn open_state(&self) -> Result<Option<OfferedState<'_>>> {
        let Some(height) = self.served_height else { return Ok(None) };
        let (manifest, accounts) = &self.states[height as usize - 1];
        Ok(Some(OfferedState {
            finality: self.read_finality(BlockSelector::Height(height))?,
            manifest: manifest.clone(),
            read_chunk: Box::new(|index| Ok(StateChunk::from_accounts(index, accounts))),
        }))
    }
}
