//! Epoch proofs.

use std::sync::Arc;

use attestlog_storage::{CrashMode, StorageError};
use attestlog_types::epoch::testing::TestKeys;
use attestlog_types::epoch::{EpochChain, EpochProof};
use attestlog_types::record::Record;

use crate::fixture::*;
use crate::retention::create_pruning_disk;

fn create_proofs(count: usize) -> Vec<Arc<EpochProof>> {
    let (mut chain, mut keys) = (EpochChain::new(get_genesis()), TestKeys::new(&CLUSTER));
    for _ in 0..count {
        let config = keys.replace_keys(chain.get_latest().get_config());
        let proof = keys.prove_boundary(&chain, chain.get_latest().get_base_header(), config);
        chain.append_proof(proof).unwrap();
    }
    chain.get_proofs(0).to_vec()
}

#[test]
fn proofs_survive_a_crash_and_a_backup_and_a_damaged_one_can_be_stored_again() {
    let (disk, proofs) = (Disk::new_sealed(5), create_proofs(3));
    let records: Vec<_> = proofs.iter().cloned().map(Record::Epoch).collect();
    let mut store = disk.open_store().unwrap();
    assert!(matches!(store.writer.append(&records[1..]), Err(StorageError::InvalidArgument(_))));
    store.writer.append(&records).unwrap();
    let store = disk.restart(store, CrashMode::DropUnsynced);
    assert_eq!(store.reader.get_epochs().get_proofs(0), proofs);
    disk.copy_log(DATA_DIRECTORY, "/backup").unwrap();
    assert_eq!(disk.open_archive("/backup").unwrap().get_epochs().get_proofs(0), proofs);

    disk.file_system.flip_bit(&disk.list_files(".proof")[1], 100).unwrap();
    let mut store = disk.restart(store, CrashMode::KeepUnsynced);
    assert_eq!(store.reader.get_epochs().get_proofs(0), &proofs[..1]);
    store.writer.append(&records).unwrap();
    assert_eq!(disk.restart(store, CrashMode::DropUnsynced).reader.get_epochs().get_proofs(0), proofs);
}

#[test]
fn retention_archive_receives_the_proofs() {
    let (disk, proofs) = (create_pruning_disk(Some("/archive")), create_proofs(2));
    let mut store = disk.open_store().unwrap();
    store.writer.append(&Vec::from_iter(proofs.iter().cloned().map(Record::Epoch))).unwrap();
    write_snapshot(&store, 100).unwrap();
    run_maintenance(&store, 2_000).unwrap();
    assert_eq!(disk.open_archive("/archive").unwrap().get_epochs().get_proofs(0), proofs);
}
