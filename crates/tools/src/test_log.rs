//! An executed, certified log in memory, with no checksums to detect a change before the tools do.

use std::path::PathBuf;

use anyhow::{Context, Result};
use attestlog_ledger::{ExecutionPath, Ledger, LedgerConfig};
use attestlog_types::epoch::EpochChain;
use attestlog_types::state::{StateChunk, StateManifest, generate_accounts};
use attestlog_types::testing::{GENESIS_TIMESTAMP_US, TestCluster, derive_test_key};
use attestlog_types::wire::BlockSelector;
use attestlog_types::{
    Account, AccountKind, AccountState, Action, Block, Certificate, Currency, Envelope, FinalityProof,
    FreezeDirection, Header, KeyHash, Operation, Permissions, TransferId,
};
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::source::{EncodedBatch, LogAccess, OfferedState, Source};

pub const ACCOUNT_COUNT: u64 = 20;
pub const BLOCK_INTERVAL_US: u64 = 100_000;
const BLOCKS_PER_BATCH: usize = 5;

#[derive(Clone)]
pub struct TestState {
    manifest: StateManifest,
    pub chunks: Vec<StateChunk>,
    pub accounts: Vec<AccountState>,
}

impl TestState {
    fn read(ledger: &Ledger, height: u64) -> Self {
        let manifest = ledger.read_manifest(height).unwrap();
        let indexes = manifest.list_chunk_indexes().into_iter();
        let chunks: Vec<_> = indexes.map(|index| ledger.read_chunk(height, index).unwrap()).collect();
        let read_state = |account: &Account| ledger.read_account_state(account.id, height).unwrap().unwrap();
        Self { manifest, accounts: chunks[0].get_accounts().iter().map(read_state).collect(), chunks }
    }
}

/// Index `i` of each vector belongs to height `i + 1`.
#[derive(Clone, Default)]
pub struct TestLog {
    pub blocks: Vec<Bytes>,
    pub certificates: Vec<Certificate>,
    pub states: Vec<TestState>,
    /// The height of the state that the source serves, if any.
    pub served_height: Option<u64>,
    /// Ascending.
    pub snapshot_heights: Vec<u64>,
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
        let (mut log, mut random, mut hold_ids) = (Self::default(), StdRng::seed_from_u64(7), Vec::new());
        for height in 1..=block_count {
            let timestamp_us = GENESIS_TIMESTAMP_US + height * BLOCK_INTERVAL_US;
            let envelopes =
                generate_envelopes(cluster, &mut random, &mut hold_ids, height, timestamp_us / 1000);
            let block =
                ledger.build_block(ledger.get_tip_hash(), timestamp_us, &envelopes, ExecutionPath::Plain);
            log.append_block(cluster, &block.unwrap());
            ledger.finalize(height);
            log.states.push(TestState::read(&ledger, height));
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
        self.into_recovered_source(EpochChain::new(cluster.genesis.clone()))
    }

    pub fn into_recovered_source(self, epochs: EpochChain) -> Source {
        let genesis = epochs.get_genesis().clone();
        Source {
            name: "test".into(),
            epochs: epochs.into(),
            genesis,
            genesis_path: PathBuf::new(),
            access: Box::new(self),
            min_height: 0,
            is_archive: true,
            is_replaced: false,
        }
    }
}

fn generate_envelopes(
    cluster: &TestCluster,
    random: &mut StdRng,
    hold_ids: &mut Vec<TransferId>,
    height: u64,
    time_ms: u64,
) -> Vec<Envelope> {
    let mut operations: Vec<_> = (0..24).map(|_| generate_operation(random, hold_ids, time_ms)).collect();
    operations.push(operations[0]);
    let added_key = derive_test_key("added");
    let id = TransferId::new(time_ms, random.random());
    match height {
        3 => operations.push(Operation::new_add_signer(id, added_key.get_public_key(), Permissions::ALL)),
        6 => operations
            .push(Operation::new(id, Action::SetPermissions { signer: 1, permissions: Permissions(23) })),
        9 => operations.push(Operation::new_revoke_signer(id, 1)),
        _ => {}
    }
    let envelope = match height {
        4..=8 => Envelope::sign(&cluster.genesis, 1, &added_key, operations).unwrap(),
        _ => cluster.sign_envelope(operations),
    };
    if height.is_multiple_of(7) { Vec::new() } else { vec![envelope] }
}

fn generate_operation(random: &mut StdRng, hold_ids: &mut Vec<TransferId>, time_ms: u64) -> Operation {
    let id = TransferId::new(time_ms, random.random());
    let [account @ debit, credit] = [(); 2].map(|()| random.random_range(1..=ACCOUNT_COUNT + 8));
    let direction =
        [FreezeDirection::Both, FreezeDirection::Debit, FreezeDirection::Credit][random.random_range(0..3)];
    let (amount, is_set) = (random.random_range(0..900_000), random.random::<bool>());
    let action = match random.random_range(0..24) {
        0 => Action::Freeze { account, direction },
        1..=3 => Action::Unfreeze { account, direction },
        4 => Action::OpenAccount { account, currency: Currency::TEST, kind: AccountKind::Issuer },
        5..=7 => Action::SetLimits {
            account,
            min_balance: is_set.then_some(-(amount as i64)),
            max_balance: random.random::<bool>().then_some(amount * 9),
        },
        8..=13 => {
            hold_ids.push(id);
            Action::Hold { debit, credit, amount: amount / 8, timeout_seconds: 1 }
        }
        14..=15 => {
            Action::Capture { hold_id: hold_ids.pop().unwrap_or(id), amount: is_set.then_some(amount / 32) }
        }
        16 => Action::Void { hold_id: hold_ids.pop().unwrap_or(id) },
        _ => Action::Transfer { debit, credit, amount, up_to: is_set },
    };
    let idempotency_key = random.random_bool(0.1).then(|| KeyHash([random.random_range(0..16); 16]));
    Operation { idempotency_key, origin: random.random_range(0..2), ..Operation::new(id, action) }
}

impl LogAccess for TestLog {
    fn update_epochs(&self, _: &mut EpochChain) -> Result<()> {
        Ok(())
    }

    fn read_finality(&self, selector: BlockSelector) -> Result<FinalityProof> {
        let height = match selector {
            BlockSelector::Latest => self.blocks.len() as u64,
            BlockSelector::Height(height) => height,
            // Deliberately one block early for a time that equals a timestamp.
            BlockSelector::TimeUs(time_us) => {
                (time_us - GENESIS_TIMESTAMP_US).saturating_sub(1) / BLOCK_INTERVAL_US
            }
            BlockSelector::Position(_) => unreachable!("no offline tool selects by position"),
        };
        if height == 0 {
            let header = *create_cluster().genesis.get_header();
            return Ok(FinalityProof { header, descendants: Vec::new(), certificate: None });
        }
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
        self.served_height.map(|height| self.offer_state(height)).transpose()
    }

    fn open_snapshot(&self, max_height: u64) -> Result<Option<OfferedState<'_>>> {
        self.snapshot_heights
            .iter()
            .rfind(|height| **height <= max_height)
            .map(|it| self.offer_state(*it))
            .transpose()
    }

    fn list_snapshot_heights(&self, heights: std::ops::Range<u64>) -> Result<Vec<u64>> {
        Ok(self.snapshot_heights.iter().copied().filter(|height| heights.contains(height)).collect())
    }
}

impl TestLog {
    fn offer_state(&self, height: u64) -> Result<OfferedState<'_>> {
        let TestState { manifest, chunks, .. } = &self.states[height as usize - 1];
        Ok(OfferedState {
            finality: self.read_finality(BlockSelector::Height(height))?,
            manifest: manifest.clone(),
            concurrent_chunk_count: 1,
            read_chunk: Box::new(|index| {
                Ok(chunks.iter().find(|chunk| chunk.index == index).unwrap().clone())
            }),
        })
    }
}
