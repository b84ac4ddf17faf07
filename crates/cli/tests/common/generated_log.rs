//! Fills the data directories of a new cluster with a long log, through the real ledger and storage.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use attestlog_config::ClusterDirectory;
use attestlog_ledger::{ExecutionPath, Ledger, LedgerConfig};
use attestlog_storage::{RealFileSystem, StorageConfig, open_store};
use attestlog_types::record::Record;
use attestlog_types::state::generate_accounts;
use attestlog_types::{
    Block, Certificate, Envelope, FORMAT_1, FinalityProof, Header, Operation, Phase, RangeReceipt,
    TransferId, Vote,
};

const BLOCK_INTERVAL_US: u64 = 10_000;
/// Sealing keeps one certificate a second.
const CERTIFICATE_INTERVAL: u64 = 100;
const SYNC_INTERVAL: u64 = 2000;

pub struct LogShape {
    pub block_count: u64,
    pub last_format_1_height: u64,
    /// Heights that are 1 modulo this hold one transfer, and the others none.
    pub transfer_interval: u64,
}

/// Returns the receipt of each transfer.
pub fn write_log(directory: &ClusterDirectory, shape: &LogShape) -> Result<Vec<RangeReceipt>> {
    let (genesis, operator_key) = (directory.load_genesis()?, directory.load_operator_key()?);
    let committee = genesis.get_first_committee();
    let keys =
        genesis.nodes.iter().map(|node| directory.load_node_key(&node.name)).collect::<Result<Vec<_>>>()?;
    let certify_header = |header: &Header| {
        let vote =
            Vote { phase: Phase::Commit, view: 1, height: header.height, block_hash: header.compute_hash() };
        let signers = committee.get_verifiers().take(committee.get_quorum_stake() as usize);
        Certificate::new(vote, signers.map(|node| (node, vote.sign(committee, &keys[usize::from(node)]))))
    };
    let mut ledger = Ledger::from_accounts(
        genesis.clone(),
        LedgerConfig::default(),
        generate_accounts(genesis.account_count),
    )?;
    let signer = ledger.get_signers().find_signer(&operator_key.get_public_key()).unwrap();
    let first_path = directory.get_data_directory(&genesis.nodes[0].name)?;
    let seal_interval = Duration::from_micros(shape.block_count * BLOCK_INTERVAL_US / 20);
    let config = StorageConfig { seal_interval, ..StorageConfig::default() };
    // No disk records the votes in the generated certificates, so none may look intact.
    fs::remove_dir_all(&first_path)?;
    let mut store = open_store(Arc::new(RealFileSystem), &first_path, genesis.clone(), config)?;
    let mut receipts = Vec::new();
    for height in 1..=shape.block_count {
        let (parent_hash, time_us) =
            (ledger.get_tip_hash(), genesis.timestamp_us + height * BLOCK_INTERVAL_US);
        let mut envelopes = Vec::new();
        if height % shape.transfer_interval == 1 {
            let transfer = Operation::new_transfer(TransferId::new(time_us / 1000, height.into()), 1, 2, 1);
            envelopes.push(Envelope::sign(&genesis, signer, &operator_key, vec![transfer])?);
        }
        let mut block = ledger.build_block(parent_hash, time_us, &envelopes, ExecutionPath::Plain)?;
        if height <= shape.last_format_1_height {
            block = convert_to_format_1(&block)?;
            ledger.rollback_to(parent_hash)?;
            ledger.execute_block(&block, ExecutionPath::Plain)?;
        }
        ledger.finalize(height);
        ledger.release_history(height);
        let header = *block.get_header();
        if !envelopes.is_empty() {
            let finality =
                FinalityProof { header, descendants: Vec::new(), certificate: Some(certify_header(&header)) };
            receipts.push(RangeReceipt::new(&block, 0..1, finality));
        }
        store.writer.append(&[Record::Block(Arc::new(block))])?;
        if height % CERTIFICATE_INTERVAL == 0 || height == shape.block_count {
            store.writer.append(&[Record::Finality(certify_header(&header))])?;
        }
        if height % SYNC_INTERVAL == 0 || height == shape.block_count {
            store.writer.sync()?;
            while store.maintenance.run_step()?.is_zero() {}
        }
    }
    store.maintenance.seal_all()?;
    let manifest = ledger.read_manifest(shape.block_count)?;
    let mut snapshot = store.snapshots.begin(ledger.get_tip(), manifest.clone())?;
    for index in manifest.list_chunk_indexes() {
        snapshot.add_chunk(&ledger.read_chunk(shape.block_count, index)?)?;
    }
    snapshot.commit()?;
    drop(store);
    for node in &genesis.nodes[1..] {
        copy_tree(&first_path, &directory.get_data_directory(&node.name)?)?;
    }
    Ok(receipts)
}

/// Format 1 has no skip links.
fn convert_to_format_1(block: &Block) -> Result<Block> {
    let header = block.get_header();
    let mut bytes = Header { version: FORMAT_1, skip_hash: None, ..*header }.encode();
    bytes.extend(&block.as_bytes()[header.get_encoded_length()..]);
    Ok(Block::decode(bytes.into())?)
}

/// Segments are immutable, so the copies share them.
fn copy_tree(source_path: &Path, target_path: &Path) -> std::io::Result<()> {
    if source_path.extension().is_some_and(|extension| extension == "segment") {
        return fs::hard_link(source_path, target_path);
    }
    if source_path.is_file() {
        return fs::copy(source_path, target_path).map(drop);
    }
    fs::create_dir_all(target_path)?;
    fs::read_dir(source_path)?.try_for_each(|entry| {
        let name = entry?.file_name();
        copy_tree(&source_path.join(&name), &target_path.join(&name))
    })
}
