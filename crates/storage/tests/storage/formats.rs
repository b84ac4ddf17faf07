//! Pins the on-disk formats. `tests/vectors` holds a data directory of format version 1, and the one-file snapshot of
//! earlier releases.
//!
//! `WRITE_VECTORS=1` writes it again. Do that only together with a new format version.

use std::path::{Path, PathBuf};

use attestlog_types::record::{DiskCondition, Record};

use crate::fixture::*;

/// The directory's segment in version 3.
const FRAMED_SEGMENT_NAME: &str = "version-3.segment";

fn get_vector_path(path: &Path) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/vectors").join(path.file_name().unwrap())
}

/// Holds a segment, a snapshot and every kind of journal record.
fn create_disk() -> Disk {
    let mut disk = Disk::new_initialized(1);
    disk.config.journal_file_bytes = 12 << 10;
    disk.config.seal_interval *= 10;
    let mut store = disk.open_store().unwrap();
    let mut records: Vec<_> = (1..=7).map(get_block).map(Record::Block).collect();
    records.push(Record::Finality(get_certificate(7)));
    store.writer.append(&records).unwrap();
    store.writer.sync().unwrap();
    store.maintenance.seal_all().unwrap();
    write_snapshot(&store, 7).unwrap();
    let finality = Record::Finality(get_certificate(10));
    let [final_block, attested_block] = [10, 11].map(get_block).map(Record::Block);
    store
        .writer
        .append(&[create_checkpoint(9), final_block, finality, attested_block, create_vote(11)])
        .unwrap();
    store.writer.sync().unwrap();
    disk
}

#[test]
fn written_files_equal_the_vectors() {
    let disk = create_disk();
    for path in disk.list_files("") {
        let is_segment = path.extension() == Some("segment".as_ref());
        if std::env::var_os("WRITE_VECTORS").is_some() {
            let vector_path =
                get_vector_path(if is_segment { Path::new(FRAMED_SEGMENT_NAME) } else { &path });
            std::fs::write(vector_path, disk.read_file(&path)).unwrap();
        }
        // Another version of zstd may compress differently, so a segment is pinned by reading it.
        let expected = std::fs::read(get_vector_path(&path)).unwrap();
        assert!(is_segment || disk.read_file(&path) == expected, "{path:?}");
    }
}

pub fn load_vectors(seed: u64) -> Disk {
    let disk = Disk::new_empty(seed);
    for path in create_disk().list_files("") {
        disk.file_system.replace_file(&path, std::fs::read(get_vector_path(&path)).unwrap());
    }
    disk
}

#[test]
fn one_file_snapshot_is_readable() {
    let (disk, bytes) =
        (load_vectors(2), std::fs::read(get_vector_path("one-file.snapshot".as_ref())).unwrap());
    let path = &disk.list_files(".snapshot")[0];
    disk.file_system.replace_file(path, bytes);
    let store = disk.open_store().unwrap();
    assert_eq!(store.snapshots.open(7).unwrap().unwrap().read_chunk(0).unwrap(), create_state(100).1[0]);
    assert!(disk.list_files(".chunks").is_empty());
}

#[test]
fn vectors_are_readable() {
    let disk = load_vectors(2);
    let store = disk.open_store().unwrap();
    assert_eq!((store.recovered.disk, get_voted_height(&store)), (DiskCondition::Intact, 11));
    assert_eq!(store.recovered.unfinalized_blocks, [get_block(11)]);
    assert_eq!(store.reader.list_missing_ranges(), [8..=9]);
    assert_eq!(store.snapshots.open(7).unwrap().unwrap().read_chunk(0).unwrap(), create_state(100).1[0]);
    import_blocks(&store, 8..=9).unwrap();
    assert_holds_blocks(&store.reader, 1..=10);
    assert_finds_ids(&store.reader, 1..=9);
}

#[test]
fn segment_of_either_version_serves_entries_and_is_copied_unchanged() {
    let disk = load_vectors(2);
    let path = &disk.list_files(".segment")[0];
    let expected =
        Vec::from_iter((1..=7).flat_map(|height| Vec::from_iter(get_block(height).iter_logged_entries())));
    for (vector_path, has_frames) in [(path.as_path(), false), (Path::new(FRAMED_SEGMENT_NAME), true)] {
        let (disk, bytes) = (disk.copy(), std::fs::read(get_vector_path(vector_path)).unwrap());
        disk.file_system.replace_file(path, bytes.clone());
        let (store, mut entries) = (disk.open_store().unwrap(), Vec::new());
        store.reader.read_entries(&Vec::from_iter(0..expected.len() as u64), &mut entries).unwrap();
        assert_eq!((entries, store.reader.read_frame(0).unwrap().is_some()), (expected.clone(), has_frames));
        import_blocks(&store, 8..=9).unwrap();
        assert_holds_blocks(&store.reader, 1..=7);
        assert_finds_ids(&store.reader, 1..=7);
        disk.copy_log(DATA_DIRECTORY, "/backup").unwrap();
        assert_eq!(disk.read_file(&Path::new("/backup/segments").join(path.file_name().unwrap())), bytes);
    }
}
