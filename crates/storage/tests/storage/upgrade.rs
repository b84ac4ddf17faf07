//! From a directory of release 0.1.0 to one that holds format 2.

use std::path::Path;
use std::sync::Arc;

use attestlog_storage::{CrashMode, Fault, Result, StorageError, Store};
use attestlog_types::record::{DiskCondition, Record};
use attestlog_types::testing::sample::build_sample_block;
use attestlog_types::{Hash, HeaderOptions};

use crate::fixture::*;
use crate::formats::load_vectors;

/// The stored directory has attested height 11 without finalizing it. Height 12 is the first of format 2.
const ATTESTED_HEIGHT: u64 = 11;
const BACKUP_DIRECTORY: &str = "/backup";
/// Of the version, from the end of a container.
const VERSION_OFFSET: usize = 40;

/// Release 0.1.0 opens a directory only if this is 1.
fn read_version(disk: &Disk, directory: &str) -> u8 {
    let manifest = disk.read_file(&Path::new(directory).join("manifest"));
    manifest[manifest.len() - VERSION_OFFSET]
}

fn attest_block(store: &mut Store, height: u64) -> Result<()> {
    store.writer.append(&[Record::Block(get_block(height)), create_vote(height)])?;
    store.writer.sync()
}

#[test]
fn version_rises_only_with_format_2_and_never_falls() {
    let disk = load_vectors(1);
    let mut store = disk.open_store().unwrap();
    import_blocks(&store, 8..=9).unwrap();
    append_final_blocks(&mut store, ATTESTED_HEIGHT..=ATTESTED_HEIGHT).unwrap();
    write_snapshot(&store, ATTESTED_HEIGHT).unwrap();
    store.maintenance.seal_all().unwrap();
    assert_eq!(read_version(&disk, DATA_DIRECTORY), 1);

    type Write = fn(&mut Store) -> Result<()>;
    let writes: [Write; 4] = [
        |store| attest_block(store, 12),
        |store| store.writer.append(&[create_checkpoint(20)]),
        |store| import_blocks(store, 12..=13),
        |store| write_snapshot(store, 20),
    ];
    for write in writes {
        let disk = disk.copy();
        let mut store = disk.open_store().unwrap();
        write(&mut store).unwrap();
        assert_eq!(read_version(&disk, DATA_DIRECTORY), 2);
        store.maintenance.seal_all().unwrap();
        drop(disk.restart(store, CrashMode::TearUnsynced));
        assert_eq!(read_version(&disk, DATA_DIRECTORY), 2);
    }

    grow_log(&mut store, 12..=14).unwrap();
    disk.copy_log(DATA_DIRECTORY, BACKUP_DIRECTORY).unwrap();
    assert_eq!(read_version(&disk, BACKUP_DIRECTORY), 2);
    assert_holds_blocks(&disk.open_archive(BACKUP_DIRECTORY).unwrap(), 1..=14);
}

#[test]
fn crash_at_each_step_of_the_migration_keeps_the_vote_and_its_block() {
    let (original, mut seen_versions) = (load_vectors(1), Vec::new());
    for success_count in 0.. {
        let mut has_attested = false;
        for mode in [CrashMode::DropUnsynced, CrashMode::TearUnsynced, CrashMode::KeepUnsynced] {
            let disk = original.copy();
            disk.file_system.plan_fault(success_count, Fault::FailUntilCrash);
            has_attested = disk.open_store().and_then(|mut store| attest_block(&mut store, 12)).is_ok();
            disk.file_system.crash(mode);

            let version = read_version(&disk, DATA_DIRECTORY);
            let store = disk.open_store().unwrap();
            let voted_height = get_voted_height(&store);
            assert_eq!(
                (store.recovered.disk, store.recovered.final_header.height),
                (DiskCondition::Intact, 10)
            );
            assert!(voted_height >= ATTESTED_HEIGHT + u64::from(has_attested));
            assert_eq!(
                store.recovered.unfinalized_blocks,
                Vec::from_iter((11..=voted_height).map(get_block))
            );
            assert!(
                version == 2 || voted_height == ATTESTED_HEIGHT,
                "a directory of version 1 holds format 2"
            );
            seen_versions.push((version, voted_height));
        }
        if has_attested {
            break;
        }
    }
    assert!([(1, 11), (2, 11), (2, 12)].iter().all(|step| seen_versions.contains(step)));
}

#[test]
fn directory_of_a_later_version_is_refused_unchanged() {
    let disk = load_vectors(1);
    let path = Path::new(DATA_DIRECTORY).join("manifest");
    let mut manifest = disk.read_file(&path);
    let length = manifest.len();
    manifest[length - VERSION_OFFSET] = 3;
    let checksum = crc32fast::hash(&manifest[..length - 4]);
    manifest[length - 4..].copy_from_slice(&checksum.to_le_bytes());
    disk.file_system.replace_file(&path, manifest.clone());
    assert!(matches!(disk.open_store(), Err(StorageError::UnsupportedVersion { actual: 3, .. })));
    assert_eq!(disk.read_file(&path), manifest);
}

#[test]
fn segments_hold_every_kind_field_and_effect_after_format_1() {
    let mut disk = Disk::new_initialized(1);
    // One frame holds both formats, and both epochs.
    disk.config.span_bytes = 1 << 20;
    let mut store = disk.open_store().unwrap();
    let mut blocks = Vec::from_iter((1..=3).map(get_block));
    let hash = Some(Hash([1; 32]));
    for (next_epoch_hash, skip_hash, tables_hash) in
        [(None, None, None), (None, hash, hash), (hash, None, hash), (None, None, None)]
    {
        let options = HeaderOptions { next_epoch_hash, skip_hash, tables_hash };
        blocks.push(Arc::new(build_sample_block(&CLUSTER, blocks.last().unwrap().get_header(), options)));
    }
    for block in &blocks {
        let finality = Record::Finality(CLUSTER.certify_header(block.get_header()));
        store.writer.append(&[Record::Block(block.clone()), finality]).unwrap();
    }
    store.writer.sync().unwrap();
    store.maintenance.seal_all().unwrap();

    let store = disk.restart(store, CrashMode::DropUnsynced);
    for block in &blocks {
        assert_eq!(store.reader.read_block_bytes(block.get_height()).unwrap(), block.as_bytes());
        for logged in block.iter_logged_entries().filter(|logged| logged.entry.result.is_outcome()) {
            assert_eq!(store.reader.find_id(&logged.entry.operation.id).unwrap(), Some(logged.position));
        }
    }
    let proof = store.reader.read_finality_proof(5).unwrap();
    assert!(proof.get_certified_header().is_boundary(), "the proof must not reach into the next epoch");
}
