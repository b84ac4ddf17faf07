//! Epoch proofs.

use std::path::Path;
use std::sync::Arc;

use attestlog_storage::{Completeness, CrashMode, Result, StorageError, copy_log};
use attestlog_types::epoch::testing::TestKeys;
use attestlog_types::epoch::{EpochChain, EpochProof};
use attestlog_types::record::Record;

use crate::fixture::*;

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
fn proofs_survive_a_crash_and_a_damaged_one_can_be_stored_again() {
    let (disk, proofs) = (Disk::new_sealed(5), create_proofs(3));
    let records: Vec<_> = proofs.iter().cloned().map(Record::Epoch).collect();
    let mut store = disk.open_store().unwrap();
    assert!(matches!(store.writer.append(&records[1..]), Err(StorageError::InvalidArgument(_))));
    store.writer.append(&records).unwrap();
    let store = disk.restart(store, CrashMode::DropUnsynced);
    assert_eq!(store.reader.get_epochs().get_proofs(0), proofs);

    disk.file_system.flip_bit(&disk.list_files(".proof")[1], 100).unwrap();
    let mut store = disk.restart(store, CrashMode::KeepUnsynced);
    assert_eq!(store.reader.get_epochs().get_proofs(0), &proofs[..1]);
    store.writer.append(&records).unwrap();
    assert_eq!(disk.restart(store, CrashMode::DropUnsynced).reader.get_epochs().get_proofs(0), proofs);
}

/// Returns a disk with three proofs, whose final header is the boundary of `last_epoch`.
fn create_disk_at_boundary(last_epoch: usize) -> (Disk, Vec<Arc<EpochProof>>) {
    let (disk, proofs) = (Disk::new_initialized(1), create_proofs(3));
    let EpochProof { boundary, certificate, .. } = EpochProof::clone(&proofs[last_epoch]);
    let mut store = disk.open_store().unwrap();
    store.writer.append(&Vec::from_iter(proofs.iter().cloned().map(Record::Epoch))).unwrap();
    store.writer.append(&[Record::Checkpoint { header: boundary.into(), certificate }]).unwrap();
    store.writer.sync().unwrap();
    (disk, proofs)
}

fn copy_proofs(disk: &Disk, known_proofs: &[Arc<EpochProof>]) -> Result<Vec<Arc<EpochProof>>> {
    let (file_system, mut known_epochs) =
        (Arc::new(disk.file_system.clone()), EpochChain::new(get_genesis()));
    known_epochs.append_proofs(known_proofs.to_vec()).unwrap();
    copy_log(
        file_system,
        Path::new(DATA_DIRECTORY),
        Path::new("/backup"),
        &known_epochs,
        Completeness::AllowGaps,
    )?;
    let backup = disk.open_archive("/backup")?;
    backup.verify_checksums().unwrap();
    Ok(backup.get_epochs().get_proofs(0).to_vec())
}

#[test]
fn backup_holds_exactly_the_proofs_up_to_its_final_height() {
    for last_epoch in 0..3 {
        let (disk, proofs) = create_disk_at_boundary(last_epoch);
        assert_eq!(copy_proofs(&disk, &proofs).unwrap(), proofs[..=last_epoch]);
    }
}

#[test]
fn lost_proof_fails_the_checksums_and_fails_a_backup_unless_it_is_known() {
    for (index, is_removed) in [(0, false), (0, true), (1, false), (1, true)] {
        let (disk, proofs) = create_disk_at_boundary(2);
        let path = &disk.list_files(".proof")[index];
        match is_removed {
            true => attestlog_storage::FileSystem::remove_file(&disk.file_system, path).unwrap(),
            false => disk.file_system.flip_bit(path, 100).unwrap(),
        }
        let audit_error = disk.open_archive(DATA_DIRECTORY).unwrap().verify_epoch_proofs().unwrap_err();
        for error in [audit_error, copy_proofs(&disk, &proofs[..index]).unwrap_err()] {
            assert!(error.to_string().contains(path.to_str().unwrap()), "{error}");
        }
        assert_eq!(copy_proofs(&disk, &proofs).unwrap(), proofs);
    }
}
