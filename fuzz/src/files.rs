//! The files of a data directory. An auditor opens archives from untrusted parties, who can compute
//! checksums, so each target corrects them before the file is read.

use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use attestlog_storage::{
    LogReader, MemoryFileSystem, Result, StorageConfig, Store, initialize_store, open_archive_on, open_store,
};
use attestlog_types::record::{DiskCondition, Record};
use bytes::Bytes;

use crate::Target;
use crate::fixture::{CLUSTER, LOG};

const DATA_DIRECTORY: &str = "/data";
const SECTOR_BYTES: usize = 512;
const TRAILER_BYTES: usize = 52;
/// An offset, a length and a checksum.
const SECTION_BYTES: usize = 16;

pub const JOURNAL: Target = Target {
    name: "journal",
    create_seeds: || vec![read_file("0000.journal").1],
    check_input: |input| check_file(&read_file("0000.journal").0, correct_sectors(input)),
};
pub const SEGMENT: Target = Target {
    name: "segment",
    create_seeds: || vec![read_file(".segment").1],
    check_input: |input| check_container(".segment", input),
};
pub const SNAPSHOT: Target = Target {
    name: "snapshot",
    create_seeds: || vec![read_file(".snapshot").1],
    check_input: |input| check_container(".snapshot", input),
};
pub const MANIFEST: Target = Target {
    name: "manifest",
    create_seeds: || vec![read_file("manifest").1],
    check_input: |input| check_container("manifest", input),
};

/// Holds a segment, a snapshot, and a journal with final and unfinalized blocks.
static DISK: LazyLock<MemoryFileSystem> = LazyLock::new(|| write_disk().expect("the disk has no faults"));

fn write_disk() -> Result<MemoryFileSystem> {
    let (disk, (blocks, ledger)) = (MemoryFileSystem::new(1), &*LOG);
    initialize_store(Arc::new(disk.clone()), Path::new(DATA_DIRECTORY), &CLUSTER.genesis)?;
    let mut store = open_disk(&disk)?;
    let record_block = |index: usize| Record::Block(blocks[index].clone());
    let record_finality = |index: usize| Record::Finality(CLUSTER.certify_header(blocks[index].get_header()));
    store.writer.append(&[record_block(0), record_block(1), record_finality(1)])?;
    store.writer.sync()?;
    store.maintenance.seal_all()?;
    let vote = Record::Safety { key: 0, value: Bytes::from_static(b"vote") };
    store.writer.append(&[record_block(2), record_finality(2), record_block(3), vote])?;
    store.writer.sync()?;
    let height = ledger.get_final_height();
    let manifest = ledger.read_manifest(height).expect("it is retained");
    let mut snapshot = store.snapshots.begin(ledger.get_tip(), manifest.clone())?;
    for index in manifest.list_chunk_indexes() {
        snapshot.add_chunk(&ledger.read_chunk(height, index).expect("it is retained"))?;
    }
    snapshot.commit()?;
    Ok(disk)
}

fn open_disk(disk: &MemoryFileSystem) -> Result<Store> {
    let config =
        StorageConfig { journal_file_bytes: 12 << 10, span_bytes: 64, ..StorageConfig::new_small(1) };
    open_store(Arc::new(disk.clone()), Path::new(DATA_DIRECTORY), CLUSTER.genesis.clone(), config)
}

fn read_file(suffix: &str) -> (PathBuf, Vec<u8>) {
    let mut paths = DISK.list_all_files().into_iter().map(|(path, _)| path);
    let path = paths.find(|path| path.to_string_lossy().ends_with(suffix)).expect("the disk has such a file");
    let bytes = DISK.read_file(&path).expect("the file was listed");
    (path, bytes)
}

fn correct_sectors(input: &[u8]) -> Vec<u8> {
    let mut bytes = input.to_vec();
    for (sector, index) in bytes.chunks_exact_mut(SECTOR_BYTES).zip(0..) {
        if sector[..4] != [0; 4] {
            let mut hasher = crc32fast::Hasher::new_with_initial(index);
            hasher.update(&sector[4..]);
            sector[..4].copy_from_slice(&hasher.finalize().to_le_bytes());
        }
    }
    bytes
}

/// Returns the checksum that belongs to the section reference at `index`, if it names bytes of the file.
fn compute_section_checksum(file: &[u8], index: usize) -> Option<[u8; 4]> {
    let (offset, length): (u64, u32) =
        borsh::from_slice(file.get(index..index + SECTION_BYTES)?.get(..12)?).ok()?;
    let section =
        file.get(offset as usize..)?.get(..length as usize).filter(|section| !section.is_empty())?;
    Some(crc32fast::hash(section).to_le_bytes())
}

fn check_container(suffix: &str, input: &[u8]) -> bool {
    let ((path, original), mut bytes) = (read_file(suffix), input.to_vec());
    let get_checksum_range = |index| index + 12..index + SECTION_BYTES;
    for index in 0..original.len() {
        if compute_section_checksum(&original, index)
            .is_some_and(|sum| sum == original[get_checksum_range(index)])
            && let Some(checksum) = compute_section_checksum(&bytes, index)
        {
            bytes[get_checksum_range(index)].copy_from_slice(&checksum);
        }
    }
    correct_footer(&mut bytes);
    check_file(&path, bytes)
}

fn correct_footer(file: &mut [u8]) -> Option<()> {
    let trailer_offset = file.len().checked_sub(TRAILER_BYTES)?;
    let footer_length = u32::from_le_bytes(*file[trailer_offset..].first_chunk()?);
    let (covered, checksum) =
        file[trailer_offset.checked_sub(footer_length as usize)?..].split_last_chunk_mut()?;
    *checksum = crc32fast::hash(covered).to_le_bytes();
    Some(())
}

/// Reads the directory as an auditor does, and then as its node does.
fn check_file(path: &Path, bytes: Vec<u8>) -> bool {
    let disk = DISK.copy_disk();
    disk.replace_file(path, bytes);
    let archive = open_archive_on(Arc::new(disk.clone()), Path::new(DATA_DIRECTORY), CLUSTER.genesis.clone());
    let is_archive_valid = archive.is_ok_and(|reader| read_log(&reader));
    let Ok(store) = open_disk(&disk) else { return false };
    let snapshot = store.snapshots.open(LOG.1.get_final_height());
    let has_state = snapshot.ok().flatten().is_some_and(|snapshot| snapshot.read_chunk(0).is_ok());
    let is_sealed = store.maintenance.seal_all().is_ok();
    read_log(&store.reader)
        && is_archive_valid
        && has_state
        && is_sealed
        && store.recovered.disk == DiskCondition::Intact
}

/// Runs every kind of read, also after one has failed. Returns whether all succeeded.
fn read_log(reader: &LogReader) -> bool {
    let mut results = vec![reader.verify_checksums().is_ok()];
    for block in &LOG.0[..LOG.0.len() - 1] {
        let header = block.get_header();
        results.extend([
            reader.read_block(header.height).is_ok(),
            reader.read_finality_proof(header.height).is_ok(),
            reader.read_certificates(1..=header.height).is_ok(),
            reader.find_height_by_position(header.first_position).is_ok(),
            reader.find_height_by_time(header.timestamp_us).is_ok(),
            reader.find_id(&block.get_body().get_operations()[0].id).is_ok(),
        ]);
    }
    !results.contains(&false)
}
