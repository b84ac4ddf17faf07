//! Pins the format, and archives the logs that the releases have stored.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use attestlog_archive::{Archive, ArchiveReader, ArchiveWriter, Location, Store, import_in_place};
use attestlog_storage::open_archive;
use attestlog_types::Genesis;
use attestlog_types::chunk::StateChunk;
use attestlog_types::epoch::EpochChain;
use attestlog_types::manifest::StateManifest;
use attestlog_types::state::generate_accounts;

use crate::log::{TestLog, create_limits, read_blocks};
use crate::storage::TestStorage;

/// `tests/vectors/archive-1.bin` holds the path and the bytes of each object. `WRITE_VECTORS=1` writes it again. Do that
/// only together with a new format version.
#[test]
fn stored_archive_of_format_1_verifies() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/vectors/archive-1.bin");
    let chunk = StateChunk::from_accounts(0, &Vec::from_iter(generate_accounts(4)));
    if std::env::var_os("WRITE_VECTORS").is_some() {
        let log =
            TestLog::new(1).with_blocks(14).with_new_keys().with_blocks(3).with_recovery(17).with_blocks(2);
        let storage = TestStorage::create_directory();
        let archive = storage.open_archive(&log);
        log.write_backup(&archive);
        let signers = log.epochs.get_genesis().get_document().signers.clone();
        let mut manifest = StateManifest::new(4, vec![chunk.compute_root()], signers);
        manifest.tables.ancestry = log.collect_ancestry();
        archive.write_snapshot(&log.prove_head(), &manifest, |_| Ok(chunk.encode())).unwrap();
        let objects =
            Vec::from_iter(storage.list_paths("").into_iter().map(|path| (storage.read_object(&path), path)));
        std::fs::write(&path, borsh::to_vec(&objects).unwrap()).unwrap();
    }
    let (storage, empty_log) = (TestStorage::create_directory(), TestLog::new(0));
    for (bytes, path) in borsh::from_slice::<Vec<(Vec<u8>, String)>>(&std::fs::read(path).unwrap()).unwrap() {
        storage.write_object(&path, &bytes);
    }
    let archive = storage.open_archive(&empty_log);
    let epochs = archive.read_epochs(&empty_log.epochs).unwrap();
    assert_eq!((epochs.get_latest().epoch, epochs.get_recoveries().len()), (1, 1));
    let blocks = empty_log.read_archived_blocks(&archive).unwrap();
    assert_eq!(blocks.len(), 19);
    let id = blocks[8].get_body().get_operations()[0].id;
    let reader = ArchiveReader::new(&archive, epochs).unwrap();
    assert_eq!(reader.find_snapshot(u64::MAX).unwrap().unwrap().read_chunk(0).unwrap(), chunk);
    let receipt = reader.find_receipt(&id).unwrap().unwrap();
    assert_eq!(receipt.get_first_position(), blocks[8].get_header().first_position);
}

#[test]
fn logs_of_the_releases_are_archived_whole() {
    let mut snapshot_count = 0;
    for release in ["0.1.0", "4fc387a-epochs", "cf09303-killed", "602a616d-killed"] {
        let directory = tempfile::tempdir().unwrap();
        let path = format!("{}/../../tests/releases/{release}.tar.xz", env!("CARGO_MANIFEST_DIR"));
        assert!(Command::new("tar").args(["-xf", &path]).current_dir(&directory).status().unwrap().success());
        let genesis = std::fs::read_to_string(directory.path().join("genesis.json")).unwrap();
        let genesis = Arc::new(Genesis::from_json(&genesis).unwrap());
        let source = open_archive(&directory.path().join("data/verifier-0"), genesis.clone()).unwrap();
        let storage = TestStorage::create_directory();
        let archive = Archive::open_or_create(storage.connect(), genesis.get_cluster_id()).unwrap();
        let heights = 1..=source.get_final_height();
        let mut writer = ArchiveWriter::new(&archive, &source, source.get_epochs(), create_limits()).unwrap();
        writer.append_with_tail(heights.clone()).unwrap();

        let epochs = archive.read_epochs(&EpochChain::new(genesis.clone())).unwrap();
        let reader = ArchiveReader::new(&archive, epochs.clone()).unwrap();
        let blocks = read_blocks(&reader, *genesis.get_header()).unwrap();
        let expected = heights.map(|height| source.read_block_bytes(height).unwrap());
        assert!(blocks.iter().map(|block| block.as_bytes().clone()).eq(expected), "{release}");
        let entries = Vec::from_iter(blocks.iter().flat_map(|block| block.iter_logged_entries()));
        assert!(!entries.is_empty(), "{release}");
        for logged in entries.iter().step_by(entries.len() / 50 + 1) {
            let receipt = reader.read_receipt(logged.position).unwrap().unwrap();
            assert_eq!(receipt.entries, [logged.entry], "{release}");
            epochs.verify_anchored_finality(&receipt.finality).unwrap();
        }

        let Some(snapshot) = source.open_latest_snapshot().unwrap() else { continue };
        let (finality, manifest) =
            (source.read_finality_proof(snapshot.get_header().height).unwrap(), snapshot.get_manifest());
        archive.write_snapshot(&finality, manifest, |index| Ok(snapshot.read_chunk_bytes(index)?)).unwrap();
        let state = reader.find_snapshot(u64::MAX).unwrap().unwrap();
        assert_eq!((&state.finality.header, &state.manifest), (snapshot.get_header(), manifest), "{release}");
        for index in manifest.list_chunk_indexes() {
            assert_eq!(state.read_chunk(index).unwrap(), snapshot.read_chunk(index).unwrap(), "{release}");
        }
        snapshot_count += 1;
    }
    assert!(snapshot_count >= 2, "{snapshot_count}");
}

#[test]
fn archives_and_backups_of_the_releases_are_imported_whole() {
    let mut import_count = 0;
    for entry in Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/releases").read_dir().unwrap() {
        let (path, root) = (entry.unwrap().path(), tempfile::tempdir().unwrap());
        if path.extension() != Some("xz".as_ref()) {
            continue;
        }
        assert!(Command::new("tar").arg("-xf").arg(&path).current_dir(&root).status().unwrap().success());
        let directories = [root.path().into(), root.path().join("artifacts")].map(std::fs::read_dir);
        let directories = directories.into_iter().flatten().flatten().map(|entry| entry.unwrap().path());
        for directory in directories.filter(|path| path.join("manifest").exists()) {
            let epochs = attestlog_config::load_epoch_chain(&root.path().join("genesis.json")).unwrap();
            let genesis = epochs.get_genesis();
            let summary = import_in_place(&directory, &epochs, create_limits()).unwrap().unwrap();
            let source = open_archive(&directory.join("imported"), genesis.clone()).unwrap();
            let heights = 1..=source.get_stored_height();
            assert_eq!(
                (summary.ranges, summary.skipped_ranges),
                (vec![heights.clone()], vec![]),
                "{directory:?} of {path:?}"
            );

            let store = Store::connect(&Location::Directory(directory.clone()), []).unwrap();
            let archive = Archive::open(store, genesis.get_cluster_id()).unwrap();
            let reader = ArchiveReader::open_with_own_links(&archive, &epochs).unwrap();
            let blocks = read_blocks(&reader, *genesis.get_header()).unwrap();
            let expected = heights.clone().map(|height| source.read_block_bytes(height).unwrap());
            assert!(blocks.iter().map(|block| block.as_bytes().clone()).eq(expected), "{path:?}");
            assert!(reader.list_objects(heights).unwrap().iter().all(|name| !name.is_tail()));
            let snapshot_height = source.open_latest_snapshot().unwrap().map(|it| it.get_header().height);
            assert_eq!(reader.list_snapshots().unwrap().first().map(|name| name.height), snapshot_height);
            assert_eq!(import_in_place(&directory, &epochs, create_limits()).unwrap(), None);
            import_count += 1;
        }
    }
    assert!(import_count >= 12, "{import_count}");
}
