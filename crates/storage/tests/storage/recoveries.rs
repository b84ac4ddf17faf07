//! Recovery proofs, and the blocks that a recovery has replaced.

use std::path::Path;
use std::sync::Arc;

use attestlog_storage::{Completeness, CrashMode, Fault, FileSystem, OpenMode, Store, copy_log};
use attestlog_types::epoch::EpochChain;
use attestlog_types::epoch::testing::TestKeys;
use attestlog_types::record::Record;

use crate::fixture::*;

/// Returns the chain of a recovery that keeps the blocks up to `base_height`.
fn create_recovered_chain(base_height: u64) -> EpochChain {
    let (mut chain, base) = (EpochChain::new(get_genesis()), get_header(base_height));
    let proof = TestKeys::new(&CLUSTER).prove_recovery(&chain, base, Vec::new(), base.timestamp_us + 1);
    chain.append_link(proof).unwrap();
    chain
}

/// Finalizes `count` blocks of the incarnation of `chain`, which differ from those of the fixture.
fn extend_recovered_log(store: &mut Store, chain: &EpochChain, count: usize) {
    for _ in 0..count {
        let block = build_block(&store.reader.get_final_header(), 1);
        let certificate = TestKeys::new(&CLUSTER).certify_header(chain.get_latest(), block.get_header());
        store.writer.append(&[Record::Block(block), Record::Finality(certificate)]).unwrap();
        store.writer.sync().unwrap();
    }
}

fn create_boundary_record(chain: &EpochChain, parent_height: u64) -> Record {
    let config = chain.get_latest().get_config().create_successor();
    Record::Epoch(Arc::new(TestKeys::new(&CLUSTER).prove_boundary(chain, &get_header(parent_height), config)))
}

fn copy_links(disk: &Disk, known_epochs: &EpochChain) -> attestlog_storage::Result<EpochChain> {
    let (file_system, source) = (Arc::new(disk.file_system.clone()), Path::new(DATA_DIRECTORY));
    copy_log(file_system, source, Path::new("/backup"), known_epochs, Completeness::Whole)?;
    let backup = disk.open_archive("/backup")?;
    backup.verify_checksums().unwrap();
    Ok(backup.get_epochs())
}

#[test]
fn crash_leaves_either_the_dropped_epoch_or_the_recovery() {
    let (template, recovered) = (Disk::new_sealed(20), create_recovered_chain(20));
    let mut store = template.open_store().unwrap();
    store.writer.append(&[create_boundary_record(&store.reader.get_epochs(), 30)]).unwrap();
    let old_links = store.reader.get_epochs().get_links(0);
    drop(store);
    for success_count in 0.. {
        let disk = template.copy();
        let store = disk.open_store().unwrap();
        disk.file_system.plan_fault(success_count, Fault::FailUntilCrash);
        let is_complete = store.maintenance.replace_epochs(&recovered).is_ok();
        let links = disk.restart(store, CrashMode::DropUnsynced).reader.get_epochs().get_links(0);
        assert!(links == recovered.get_links(0) || (links == old_links && !is_complete), "{links:?}");
        if is_complete {
            return assert!(success_count > 0);
        }
    }
}

#[test]
fn epoch_after_a_recovery_is_stored() {
    let (disk, recovered) = (Disk::new_sealed(20), create_recovered_chain(20));
    let mut store = disk.open_store().unwrap();
    store.maintenance.replace_epochs(&recovered).unwrap();
    store.writer.append(&[create_boundary_record(&recovered, 20)]).unwrap();
    let epochs = disk.restart(store, CrashMode::DropUnsynced).reader.get_epochs();
    assert_eq!((epochs.get_incarnation(), epochs.get_latest().epoch), (recovered.get_incarnation(), 1));
}

#[test]
fn log_does_not_enter_an_incarnation_that_has_replaced_its_head() {
    let store = Disk::new_sealed(20).open_store().unwrap();
    let error = store.maintenance.replace_epochs(&create_recovered_chain(19)).unwrap_err();
    assert!(error.to_string().contains("height 20"), "{error}");
    assert!(store.reader.get_epochs().get_incarnation().is_initial());
}

#[test]
fn backup_holds_the_recoveries_that_its_blocks_have_reached() {
    for (base_height, expected_count) in [(20, 1), (21, 0)] {
        let (disk, recovered) = (Disk::new_sealed(20), create_recovered_chain(base_height));
        disk.open_store().unwrap().maintenance.replace_epochs(&recovered).unwrap();
        assert_eq!(copy_links(&disk, &recovered).unwrap().get_recoveries().len(), expected_count);
    }
}

#[test]
fn lost_recovery_proof_fails_the_checksums_and_fails_a_backup_unless_it_is_known() {
    let (disk, recovered) = (Disk::new_sealed(20), create_recovered_chain(20));
    let mut store = disk.open_store().unwrap();
    store.maintenance.replace_epochs(&recovered).unwrap();
    extend_recovered_log(&mut store, &recovered, 3);
    disk.file_system.flip_bit(&disk.list_files("links")[0], 100).unwrap();
    let audit_error = disk.open_archive(DATA_DIRECTORY).unwrap().verify_epoch_proofs().unwrap_err();
    for error in [audit_error, copy_links(&disk, &EpochChain::new(get_genesis())).unwrap_err()] {
        assert!(error.to_string().contains("epochs/links"), "{error}");
    }
    assert_eq!(copy_links(&disk, &recovered).unwrap().get_links(0), recovered.get_links(0));
}

#[test]
fn replaced_log_is_backed_up_only_with_gaps_allowed() {
    let disk = Disk::new_sealed(20);
    disk.open_store().unwrap().maintenance.store_fork(20).unwrap();
    let error = copy_links(&disk, &EpochChain::new(get_genesis())).unwrap_err();
    assert!(error.to_string().contains("has replaced its block at height 20"), "{error}");
}

/// Writes `segments/NAME` as release 0.3.0 did.
fn write_released_file(disk: &Disk, name: &str, magic: &[u8; 8], footer: &impl borsh::BorshSerialize) {
    let mut bytes = borsh::to_vec(footer).unwrap();
    bytes.extend(borsh::to_vec(&(bytes.len() as u32, magic, 1u32, get_genesis().get_cluster_id())).unwrap());
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    let file = disk
        .file_system
        .open_file(&Path::new(DATA_DIRECTORY).join("segments").join(name), OpenMode::CreateDirect);
    #[repr(align(4096))]
    struct Page([u8; 4096]);
    let (file, mut page) = (file.unwrap(), Page([0; 4096]));
    page.0[..bytes.len()].copy_from_slice(&bytes);
    file.write_at(&page.0, 0).and_then(|()| file.set_length(bytes.len() as u64)).unwrap();
}

#[test]
fn blocks_that_release_0_3_0_has_not_confirmed_open_only_if_it_knew_of_no_recovery() {
    let (disk, blocks) = (Disk::new_sealed(20), vec![(8u64, get_header(8).compute_hash(), true)]);
    write_released_file(&disk, "unconfirmed", b"ATLGUNCO", &(blocks, None::<u64>));
    assert_eq!(disk.open_store().unwrap().reader.read_block(8).unwrap(), get_block(8));
    write_released_file(&disk, "replaced-times", b"ATLGREPL", &vec![5u64..=9]);
    let error = disk.open_store().err().unwrap();
    assert!(error.to_string().contains("may have replaced the blocks up to height 8"), "{error}");
}

#[test]
fn fork_that_release_0_3_0_has_proven_remains() {
    let disk = Disk::new_sealed(20);
    write_released_file(&disk, "unconfirmed", b"ATLGUNCO", &(Vec::<u64>::new(), Some(8u64)));
    assert_eq!(disk.open_store().unwrap().reader.get_fork_height(), Some(8));
}
