//! A seeded log with valid certificates, skip links, epochs and recoveries.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::sync::Arc;

use attestlog_archive::{Archive, ArchiveReader, ArchiveWriter, BlockSource, ObjectLimits, Result};
use attestlog_storage::StorageError;
use attestlog_types::epoch::testing::TestKeys;
use attestlog_types::epoch::{Ancestry, EpochChain, EpochProof};
use attestlog_types::testing::TestCluster;
use attestlog_types::testing::sample::build_sample_block;
use attestlog_types::{
    Block, BlockBody, BlockContents, Certificate, FORMAT_2, FinalityProof, Hash, Header, HeaderOptions,
    Operation, RangeReceipt, ResultCode, TransferId,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// Small enough that a few hundred blocks give objects of several spans, and frames that cut blocks.
pub fn create_limits() -> ObjectLimits {
    let [entry_count, block_count] = [1024, 64].map(|limit| NonZeroU64::new(limit).unwrap());
    ObjectLimits { entry_count, block_count, frame_entry_count: 16, ..ObjectLimits::default() }
}

#[derive(Clone)]
pub struct TestLog {
    cluster: Arc<TestCluster>,
    keys: TestKeys,
    pub epochs: EpochChain,
    /// From height 1.
    pub blocks: Vec<Arc<Block>>,
    pub certificates: BTreeMap<u64, Certificate>,
    pub block_interval_us: u64,
    /// Of the following blocks, except for the sample blocks, which keep their parent's.
    pub state_root: Hash,
    random: SmallRng,
}

impl TestLog {
    pub fn new(seed: u64) -> Self {
        Self::from_cluster(TestCluster::new(&[1; 4], 1, 4), seed)
    }

    pub fn from_cluster(cluster: TestCluster, seed: u64) -> Self {
        Self {
            keys: TestKeys::new(&cluster),
            epochs: EpochChain::new(cluster.genesis.clone()),
            state_root: cluster.genesis.get_header().state_root,
            cluster: cluster.into(),
            blocks: Vec::new(),
            certificates: BTreeMap::new(),
            block_interval_us: 100_000,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn get_genesis_header(&self) -> Header {
        *self.cluster.genesis.get_header()
    }

    pub fn get_head(&self) -> Header {
        self.blocks.last().map_or(self.get_genesis_header(), |block| *block.get_header())
    }

    pub fn get_heights(&self) -> RangeInclusive<u64> {
        1..=self.get_head().height
    }

    /// Every third block and the last one get certificates.
    pub fn with_blocks(mut self, block_count: u64) -> Self {
        for remaining_count in (0..block_count).rev() {
            self.append_block(None);
            if remaining_count == 0 || self.get_head().height.is_multiple_of(3) {
                self.certify_block(self.get_head().height);
            }
        }
        self
    }

    pub fn certify_block(&mut self, height: u64) {
        let header = self.read_header(height).unwrap();
        let committee = self.epochs.get_committee(header.epoch).unwrap();
        self.certificates.insert(height, self.keys.certify_header(committee, &header));
    }

    /// Ends the epoch with a block. Every node has a new key in the next.
    pub fn with_new_keys(mut self) -> Self {
        let next_config = self.keys.replace_keys(self.epochs.get_latest().get_config());
        let proof = self.keys.prove_boundary(&self.epochs, &self.get_head(), next_config);
        self.append_block(proof.boundary.next_epoch_hash);
        let boundary = self.get_head();
        self.certify_block(boundary.height);
        let certificate = self.certificates[&boundary.height].clone();
        self.epochs.append_proof(EpochProof { boundary, certificate, ..proof }).unwrap();
        self
    }

    /// Drops the blocks above `base_height`, and starts an incarnation.
    pub fn with_recovery(mut self, base_height: u64) -> Self {
        self.blocks.truncate(base_height as usize);
        self.certificates.split_off(&(base_height + 1));
        let base = self.get_head();
        self.epochs.truncate_epochs(base.get_child_epoch());
        self.certify_block(base_height);
        let proof = self.keys.prove_recovery(&self.epochs, base, Vec::new(), base.timestamp_us + 1);
        self.epochs.append_link(proof).unwrap();
        self
    }

    pub fn collect_ancestry(&self) -> Ancestry {
        Ancestry::collect(&self.get_head(), |hash| {
            let block = self.blocks.iter().rfind(|block| block.get_hash() == *hash);
            block.map_or(self.get_genesis_header(), |block| *block.get_header())
        })
    }

    pub fn prove_head(&self) -> FinalityProof {
        self.keys.prove_header(self.epochs.get_latest(), self.get_head())
    }

    fn append_block(&mut self, next_epoch_hash: Option<Hash>) {
        let parent = self.get_head();
        let skip_hash = self.collect_ancestry().create_child(&parent, FORMAT_2).0;
        let options = HeaderOptions { next_epoch_hash, skip_hash, tables_hash: None };
        if parent.height % 25 == 7 {
            return self.blocks.push(build_sample_block(&self.cluster, &parent, options).into());
        }
        let (timestamp_us, random) = (parent.timestamp_us + self.block_interval_us, &mut self.random);
        let envelopes = Vec::from_iter((0..random.random_range(0..4)).map(|_| {
            let max_count = if random.random_ratio(1, 5) { 60 } else { 4 };
            let operations = (0..random.random_range(1..=max_count)).map(|_| {
                let id =
                    TransferId::new(timestamp_us / 1000 - random.random_range(0..50_000), random.random());
                Operation::new_transfer(id, random.random_range(1..100), 100, random.random_range(1..10_000))
            });
            self.cluster.sign_envelope(operations.collect())
        }));
        let body = BlockBody::from_envelopes(&envelopes).unwrap();
        let codes = [
            ResultCode::Committed,
            ResultCode::Committed,
            ResultCode::InsufficientFunds,
            ResultCode::Duplicate,
        ];
        let results =
            body.get_operations().iter().map(|_| codes[random.random_range(0..codes.len())]).collect();
        let contents = BlockContents::new(body, results);
        let block =
            contents.into_block_with_options(&parent, timestamp_us, Hash::ZERO, self.state_root, options);
        self.blocks.push(block.into());
    }

    pub fn create_writer<'a>(&'a self, archive: &'a Archive) -> ArchiveWriter<'a, Self> {
        ArchiveWriter::new(archive, self, self.epochs.clone(), create_limits()).unwrap()
    }

    pub fn create_reader<'a>(&self, archive: &'a Archive) -> ArchiveReader<'a> {
        ArchiveReader::new(archive, self.epochs.clone()).unwrap()
    }

    pub fn write_backup(&self, archive: &Archive) {
        self.create_writer(archive).append_with_tail(self.get_heights()).unwrap();
    }

    /// Returns the epochs of a tool that has only the genesis.
    pub fn create_genesis_epochs(&self) -> EpochChain {
        EpochChain::new(self.cluster.genesis.clone())
    }

    /// Reads every block as a tool that has only the genesis.
    pub fn read_archived_blocks(&self, archive: &Archive) -> Result<Vec<Arc<Block>>> {
        let reader = ArchiveReader::new(archive, archive.read_epochs(&self.create_genesis_epochs())?)?;
        read_blocks(&reader, self.get_genesis_header())
    }

    pub fn assert_archived(&self, archive: &Archive) {
        let blocks = self.read_archived_blocks(archive).unwrap();
        assert_eq!(blocks, self.blocks);
        assert!(
            blocks.iter().map(|block| block.as_bytes()).eq(self.blocks.iter().map(|block| block.as_bytes()))
        );
    }

    /// Returns the first outcome at or above `height`, with its position.
    pub fn find_outcome(&self, height: u64) -> (TransferId, u64) {
        let mut entries =
            self.blocks[height as usize - 1..].iter().flat_map(|block| block.iter_logged_entries());
        let logged = entries.find(|logged| logged.entry.result.is_outcome()).unwrap();
        (logged.entry.operation.id, logged.position)
    }

    /// Checks that `receipt` is what the whole block gives, and that it verifies with the current keys.
    pub fn assert_receipt(&self, receipt: &RangeReceipt, position: u64) {
        let block =
            self.blocks.iter().find(|block| block.get_header().get_end_position() > position).unwrap();
        let index = (position - block.get_header().first_position) as usize;
        let finality = FinalityProof { header: *block.get_header(), ..receipt.finality.clone() };
        assert_eq!(*receipt, RangeReceipt::new(block, index..index + 1, finality));
        self.epochs.verify_anchored_finality(&receipt.finality).unwrap();
    }
}

pub fn read_blocks(reader: &ArchiveReader, parent: Header) -> Result<Vec<Arc<Block>>> {
    let mut blocks = Vec::new();
    let result: Result<_> = reader.visit_blocks(parent, |span| {
        blocks.extend(span.blocks);
        Ok(())
    });
    assert_eq!(result?, blocks.last().map_or(parent, |block| *block.get_header()));
    Ok(blocks)
}

impl BlockSource for TestLog {
    fn read_header(&self, height: u64) -> Result<Header> {
        Ok(*self.read_block(height)?.get_header())
    }

    fn read_block(&self, height: u64) -> Result<Arc<Block>> {
        Ok(self.blocks.get(height as usize - 1).ok_or(StorageError::NotHeld { height })?.clone())
    }

    fn read_certificate(&self, height: u64) -> Result<Option<Certificate>> {
        Ok(self.certificates.get(&height).cloned())
    }
}
