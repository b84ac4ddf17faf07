//! Blocks that compress like real ones: sparse account ids, hot accounts, fees and random signatures.

use std::sync::Arc;

use attestlog_types::testing::TestCluster;
use attestlog_types::{
    Block, BlockBody, Certificate, Hash, Header, Operation, Phase, ResultCode, Signature, TransferId, Vote,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const ACCOUNT_COUNT: f64 = 40e6;
const FIRST_PHONE_NUMBER: u64 = 254_700_000_000;
const FEE_ACCOUNT: u64 = 1;
const QUORUM_SIZE: u16 = 21;

#[derive(Clone, Copy, clap::Args)]
pub struct Shape {
    /// Transfers a second.
    #[arg(long, default_value_t = 25_000)]
    pub rate: u64,
    #[arg(long, default_value_t = 100)]
    pub blocks_per_second: u64,
    #[arg(long, default_value_t = 100)]
    pub transfers_per_envelope: usize,
}

pub fn create_cluster() -> TestCluster {
    TestCluster::new(&[1; 31], 4, 1)
}

pub struct Workload {
    shape: Shape,
    random: SmallRng,
    parent: Header,
}

impl Workload {
    pub fn new(shape: Shape, cluster: &TestCluster) -> Self {
        Self { shape, random: SmallRng::seed_from_u64(1), parent: *cluster.genesis.get_header() }
    }

    /// The signatures are random bytes, which storage cannot tell from valid ones.
    pub fn build_next_block(&mut self) -> (Arc<Block>, Certificate) {
        let interval_us = 1_000_000 / self.shape.blocks_per_second;
        let timestamp_us =
            self.parent.timestamp_us + self.random.random_range(interval_us / 2..=interval_us * 3 / 2);
        let entry_count = (self.shape.rate / self.shape.blocks_per_second) as usize;
        let mut bytes = Vec::new();
        for first_index in (0..entry_count).step_by(self.shape.transfers_per_envelope) {
            let count = self.shape.transfers_per_envelope.min(entry_count - first_index);
            self.append_envelope(&mut bytes, count, timestamp_us / 1000);
        }
        let body = BlockBody::decode(bytes.into(), entry_count).expect("the shape fits a block");
        let draw_result = |_| {
            if self.random.random_bool(0.1) { ResultCode::InsufficientFunds } else { ResultCode::Committed }
        };
        let results = (0..entry_count).map(draw_result).collect();
        let (delta_hash, state_root) = (Hash(self.random.random()), Hash(self.random.random()));
        let block = Block::assemble(&self.parent, timestamp_us, body, results, delta_hash, state_root);
        self.parent = *block.get_header();
        let vote =
            Vote { phase: Phase::Commit, view: 1, height: block.get_height(), block_hash: block.get_hash() };
        let signatures = (0..QUORUM_SIZE).map(|signer| (signer, Signature(self.random.random())));
        (Arc::new(block), Certificate::new(vote, signatures))
    }

    fn append_envelope(&mut self, bytes: &mut Vec<u8>, count: usize, block_time_ms: u64) {
        bytes.extend(self.random.random_range(0..512u16).to_le_bytes());
        bytes.extend((count as u16).to_le_bytes());
        for _ in 0..count {
            self.draw_transfer(block_time_ms).encode(bytes);
        }
        bytes.extend(self.random.random::<[u8; 64]>());
    }

    fn draw_transfer(&mut self, block_time_ms: u64) -> Operation {
        let id = TransferId::new(block_time_ms - self.random.random_range(0..20), self.random.random());
        let debit = FIRST_PHONE_NUMBER + self.random.random_range(0..100_000_000);
        // A log-uniform rank approximates Zipf(1).
        let rank = ACCOUNT_COUNT.powf(self.random.random()) as u64;
        let merchant = FIRST_PHONE_NUMBER + rank * 61_803_399 % 100_000_000;
        let credit = if self.random.random_ratio(1, 3) { FEE_ACCOUNT } else { merchant };
        let amount = 1e6f64.powf(self.random.random()) as u64;
        let mut reference = *b"INV-00000000\0\0\0\0";
        reference[4..12].iter_mut().for_each(|digit| *digit += self.random.random_range(0..10));
        Operation {
            reference,
            code: self.random.random_range(0..8),
            ..Operation::new_transfer(id, debit, credit, amount)
        }
    }
}
