//! A certified chain and a disk to store it on.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use attestlog_storage::{
    BackupSummary, Completeness, CrashMode, LogReader, MemoryFileSystem, Result, StorageConfig, Store,
    copy_log, initialize_store, open_archive_on, open_store,
};
use attestlog_types::epoch::EpochChain;
use attestlog_types::record::Record;
use attestlog_types::state::{
    CHUNK_ACCOUNTS, StateChunk, StateManifest, compute_chunk_root, generate_accounts,
};
use attestlog_types::testing::TestCluster;
use attestlog_types::{
    Block, BlockBody, Certificate, Genesis, Hash, Header, Operation, ResultCode, TransferId,
};
use bytes::Bytes;

pub const DATA_DIRECTORY: &str = "/data";
pub const CHAIN_LENGTH: u64 = 400;
pub const BLOCK_INTERVAL_US: u64 = 200_000;
pub const VOTE_KEY: u8 = 0;
const ACCOUNT_COUNT: u64 = 100;

/// The id window is 2.5 s, so that a short chain outlasts it.
pub static CLUSTER: LazyLock<TestCluster> = LazyLock::new(|| {
    TestCluster::with_changes(&[1, 1, 1, 1], 1, ACCOUNT_COUNT, |document| {
        document.id_window_before_ms = 500;
        document.id_window_after_ms = 2_000;
        document.max_clock_skew_ms = 100;
    })
});

static CHAIN: LazyLock<Vec<(Arc<Block>, Certificate)>> = LazyLock::new(|| {
    let mut parent = *CLUSTER.genesis.get_header();
    let build_next = |_| {
        let block = build_block(&parent, 0);
        parent = *block.get_header();
        (block, CLUSTER.certify_header(&parent))
    };
    (0..CHAIN_LENGTH).map(build_next).collect()
});

/// The stored vectors end here.
const LAST_FORMAT_1_HEIGHT: u64 = 11;

/// Builds a child of `parent` with 0 to 3 envelopes of mixed operations and results. `fork` tells rivals apart.
pub fn build_block(parent: &Header, fork: u64) -> Arc<Block> {
    let (height, timestamp_us) = (parent.height + 1, parent.timestamp_us + BLOCK_INTERVAL_US + fork);
    let create_operation = |index: u64| {
        let bits = u128::from(height << 8 | index).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
        let id = TransferId::new(timestamp_us / 1000 - index * 50, bits);
        match index % 5 {
            3 => Operation::new_freeze(id, height),
            4 => Operation {
                reference: bits.to_le_bytes(),
                code: 700,
                ..Operation::new_transfer(id, u64::MAX, 0, 1)
            },
            _ => Operation::new_transfer(id, height, 254_700_000_000 + index, 1 << (height % 64)),
        }
    };
    let sign_envelope = |index: u64| {
        let mut operations: Vec<_> = (index * 4..=index * 5).map(create_operation).collect();
        operations[0].linked = operations.len() > 1;
        CLUSTER.sign_envelope(operations)
    };
    let body = BlockBody::from_envelopes(&(0..height % 4).map(sign_envelope).collect::<Vec<_>>()).unwrap();
    let codes = [ResultCode::Committed, ResultCode::InsufficientFunds, ResultCode::Duplicate];
    let results = codes.into_iter().cycle().take(body.get_operations().len()).collect();
    let block =
        Block::assemble(parent, timestamp_us, body, results, Hash([height as u8; 32]), parent.state_root);
    Arc::new(if height <= LAST_FORMAT_1_HEIGHT { block.convert_to_format_1().unwrap() } else { block })
}

pub fn get_genesis() -> Arc<Genesis> {
    CLUSTER.genesis.clone()
}

pub fn get_block(height: u64) -> Arc<Block> {
    CHAIN[height as usize - 1].0.clone()
}

pub fn get_header(height: u64) -> Header {
    *get_block(height).get_header()
}

pub fn get_certificate(height: u64) -> Certificate {
    CHAIN[height as usize - 1].1.clone()
}

pub fn create_vote(height: u64) -> Record {
    Record::Safety { key: VOTE_KEY, value: Bytes::copy_from_slice(&height.to_le_bytes()) }
}

pub fn create_checkpoint(height: u64) -> Record {
    Record::Checkpoint { header: get_header(height).into(), certificate: get_certificate(height) }
}

/// Returns the height of the last recovered vote, or 0.
pub fn get_voted_height(store: &Store) -> u64 {
    store.recovered.safety.get(&VOTE_KEY).map_or(0, |value| u64::from_le_bytes(value[..].try_into().unwrap()))
}

/// Syncs each block with its vote and its certificate.
pub fn append_final_blocks(store: &mut Store, heights: RangeInclusive<u64>) -> Result<()> {
    for height in heights {
        let finality = Record::Finality(get_certificate(height));
        store.writer.append(&[Record::Block(get_block(height)), create_vote(height), finality])?;
        store.writer.sync()?;
    }
    Ok(())
}

/// Like `append_final_blocks`, with maintenance after each block.
pub fn grow_log(store: &mut Store, heights: RangeInclusive<u64>) -> Result<()> {
    for height in heights {
        append_final_blocks(store, height..=height)?;
        run_maintenance(store, 2)?;
    }
    Ok(())
}

pub fn run_maintenance(store: &Store, step_count: usize) -> Result<()> {
    (0..step_count).try_for_each(|_| store.maintenance.run_step().map(drop))
}

pub fn import_blocks(store: &Store, heights: RangeInclusive<u64>) -> Result<()> {
    let certificate = get_certificate(*heights.end());
    store.maintenance.import_history(
        &heights.map(|height| get_block(height).as_ref().into()).collect::<Vec<_>>(),
        &[certificate],
        None,
    )
}

/// Imports whatever is damaged or missing.
pub fn repair_log(store: &Store) {
    let ranges = [store.maintenance.list_damaged_ranges(), store.maintenance.list_missing_ranges()];
    ranges.concat().into_iter().for_each(|heights| import_blocks(store, heights).unwrap());
}

pub fn create_state(account_count: u64) -> (StateManifest, Vec<StateChunk>) {
    let accounts: Vec<_> = generate_accounts(account_count).collect();
    let chunks = accounts.chunks(CHUNK_ACCOUNTS);
    let chunk_roots = chunks.clone().map(compute_chunk_root).collect();
    let chunks = chunks.zip(0..).map(|(accounts, index)| StateChunk::from_accounts(index, accounts));
    (StateManifest::new(account_count, chunk_roots, CLUSTER.genesis.signers.clone()), chunks.collect())
}

pub fn write_snapshot(store: &Store, height: u64) -> Result<()> {
    let (manifest, chunks) = create_state(ACCOUNT_COUNT);
    let mut writer = store.snapshots.begin(get_header(height), manifest)?;
    chunks.iter().try_for_each(|chunk| writer.add_chunk(chunk))?;
    writer.commit()
}

/// Checks the blocks, headers, proofs, positions and times of `heights`.
pub fn assert_holds_blocks(reader: &LogReader, heights: RangeInclusive<u64>) {
    for height in heights {
        let header = get_header(height);
        assert_eq!(reader.read_block(height).unwrap().as_bytes(), get_block(height).as_bytes());
        assert_eq!(reader.read_block_bytes(height).unwrap(), get_block(height).as_bytes());
        let proof = reader.read_finality_proof(height).unwrap();
        assert_eq!(proof.header, header);
        proof.check_links(&CLUSTER.committee).unwrap();
        assert_eq!(proof.certificate, Some(get_certificate(proof.get_certified_header().height)));
        assert_eq!(reader.find_height_by_time(header.timestamp_us - 1).unwrap(), Some(height));
        for position in header.first_position..header.get_end_position() {
            assert_eq!(reader.find_height_by_position(position).unwrap(), Some(height));
        }
    }
}

/// Checks that exactly the outcomes of the sealed `heights` are found.
pub fn assert_finds_ids(reader: &LogReader, heights: RangeInclusive<u64>) {
    for block in heights.map(get_block) {
        for (entry, position) in block.iter_entries().zip(block.get_header().first_position..) {
            let expected = entry.result.is_outcome().then_some(position);
            assert_eq!(reader.find_id(&entry.operation.id).unwrap(), expected);
        }
    }
}

pub struct Disk {
    pub file_system: MemoryFileSystem,
    pub config: StorageConfig,
}

impl Disk {
    pub fn new_empty(seed: u64) -> Self {
        Self { file_system: MemoryFileSystem::new(seed), config: StorageConfig::new_small(seed) }
    }

    pub fn new_initialized(seed: u64) -> Self {
        let disk = Self::new_empty(seed);
        initialize_store(Arc::new(disk.file_system.clone()), Path::new(DATA_DIRECTORY), &CLUSTER.genesis)
            .unwrap();
        disk
    }

    /// Returns a disk whose segments hold `1..=final_height`.
    pub fn new_sealed(final_height: u64) -> Self {
        let disk = Self::new_initialized(1);
        let mut store = disk.open_store().unwrap();
        grow_log(&mut store, 1..=final_height).unwrap();
        store.maintenance.seal_all().unwrap();
        disk
    }

    pub fn copy(&self) -> Self {
        Self { file_system: self.file_system.copy_disk(), config: self.config.clone() }
    }

    pub fn open_store(&self) -> Result<Store> {
        open_store(
            Arc::new(self.file_system.clone()),
            Path::new(DATA_DIRECTORY),
            get_genesis(),
            self.config.clone(),
        )
    }

    pub fn open_archive(&self, path: &str) -> Result<LogReader> {
        open_archive_on(Arc::new(self.file_system.clone()), Path::new(path), get_genesis())
    }

    pub fn copy_log(&self, from: &str, to: &str) -> Result<BackupSummary> {
        let file_system = Arc::new(self.file_system.clone());
        copy_log(
            file_system,
            Path::new(from),
            Path::new(to),
            &EpochChain::new(get_genesis()),
            Completeness::Whole,
        )
    }

    pub fn restart(&self, store: Store, mode: CrashMode) -> Store {
        self.file_system.crash(mode);
        drop(store);
        self.open_store().unwrap()
    }

    /// Returns the files in the data directory whose names end with `suffix`.
    pub fn list_files(&self, suffix: &str) -> Vec<PathBuf> {
        let paths = self.file_system.list_all_files().into_iter().map(|(path, _)| path);
        paths
            .filter(|path| path.starts_with(DATA_DIRECTORY) && path.to_str().unwrap().ends_with(suffix))
            .collect()
    }

    pub fn read_file(&self, path: &Path) -> Vec<u8> {
        self.file_system.read_file(path).unwrap()
    }
}
