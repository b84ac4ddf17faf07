//! Bit flips, truncation and lost files: each is reported, and none changes an answer.

use std::path::Path;
use std::sync::Arc;

use attestlog_storage::{CrashMode, FileSystem, Result, StorageError, open_store};
use attestlog_types::record::DiskCondition;
use attestlog_types::testing::TestCluster;

use crate::fixture::*;

const PAGE_BYTES: usize = 4096;

/// Reads everything, as an audit does, and returns the final height.
fn audit_disk(disk: &Disk) -> Result<u64> {
    let reader = disk.open_archive(DATA_DIRECTORY)?;
    for height in 1..=reader.get_final_height() {
        assert_eq!(reader.read_block(height)?, get_block(height));
        reader.read_finality_proof(height)?;
    }
    reader.verify_checksums()?;
    Ok(reader.get_final_height())
}

/// Returns a disk with one journal file: a first batch, one page for each of 3 blocks, one unused page.
fn create_short_journal() -> Disk {
    let mut disk = Disk::new_initialized(1);
    disk.config.journal_file_bytes = 5 * PAGE_BYTES as u64;
    append_final_blocks(&mut disk.open_store().unwrap(), 1..=3).unwrap();
    disk
}

#[test]
fn bit_flip_at_every_journal_offset_is_reported() {
    let original = create_short_journal();
    let path = &original.list_files(".journal")[0];
    for offset in 0..5 * PAGE_BYTES as u64 {
        let disk = original.copy();
        disk.file_system.flip_bit(path, offset * 8 + offset % 8).unwrap();
        let page = offset / PAGE_BYTES as u64;
        let error = audit_disk(&disk).unwrap_err();
        assert!(matches!(error, StorageError::Damaged { height, .. } if height == page.max(1)), "{error}");
        let recovered = disk.open_store().unwrap().recovered;
        assert_eq!(recovered.disk, DiskCondition::Damaged, "offset {offset}");
        assert_eq!(recovered.final_header.height, page.checked_sub(1).unwrap_or(3), "offset {offset}");
    }
}

#[test]
fn truncation_at_every_journal_offset_is_reported() {
    let original = create_short_journal();
    let path = &original.list_files(".journal")[0];
    for length in 0..5 * PAGE_BYTES {
        let disk = original.copy();
        disk.file_system.replace_file(path, original.read_file(path)[..length].to_vec());
        assert!(matches!(audit_disk(&disk), Err(StorageError::Damaged { .. })), "length {length}");
        let recovered = disk.open_store().unwrap().recovered;
        assert_eq!(recovered.disk, DiskCondition::Damaged, "length {length}");
        assert_eq!(recovered.final_header.height as usize, (length / PAGE_BYTES).saturating_sub(1));
    }
}

#[test]
fn zeroed_page_before_the_last_batch_is_damage() {
    let original = Disk::new_initialized(1);
    let mut store = original.open_store().unwrap();
    append_final_blocks(&mut store, 1..=3).unwrap();
    append_final_blocks(&mut original.restart(store, CrashMode::DropUnsynced), 4..=6).unwrap();
    let paths = original.list_files(".journal");
    for (path, page_count) in [(&paths[0], 4), (&paths[1], 3)] {
        for page in 0..page_count {
            let (disk, mut bytes) = (original.copy(), original.read_file(path));
            bytes[page * PAGE_BYTES..][..PAGE_BYTES].fill(0);
            disk.file_system.replace_file(path, bytes);
            assert_eq!(
                disk.open_store().unwrap().recovered.disk,
                DiskCondition::Damaged,
                "{path:?} page {page}"
            );
        }
        let disk = original.copy();
        disk.file_system.remove_file(path).unwrap();
        assert_eq!(disk.open_store().unwrap().recovered.disk, DiskCondition::Damaged, "{path:?} removed");
    }
}

#[test]
fn flip_in_unused_space_fails_an_audit_but_keeps_the_votes() {
    let disk = Disk::new_initialized(1);
    append_final_blocks(&mut disk.open_store().unwrap(), 1..=2).unwrap();
    disk.file_system.flip_bit(&disk.list_files(".journal")[0], 8 * 7 * PAGE_BYTES as u64).unwrap();
    assert!(matches!(audit_disk(&disk), Err(StorageError::Damaged { .. })));
    let store = disk.open_store().unwrap();
    assert_eq!(store.recovered.disk, DiskCondition::Intact);
    store.maintenance.seal_all().unwrap();
    assert_eq!(audit_disk(&disk).unwrap(), 2);
}

#[test]
fn damaged_condition_lasts_until_a_safety_record_and_returns_for_new_damage() {
    let disk = create_short_journal();
    let path = &disk.list_files(".journal")[0];
    disk.file_system.flip_bit(path, 8 * 2 * PAGE_BYTES as u64).unwrap();
    let mut store = disk.open_store().unwrap();
    for _ in 0..3 {
        assert_eq!((store.recovered.disk, store.recovered.final_header.height), (DiskCondition::Damaged, 1));
        assert_eq!(get_voted_height(&store), 3);
        assert_eq!(store.recovered.unfinalized_blocks, [get_block(3)], "block 2 is lost");
        run_maintenance(&store, 10).unwrap();
        store = disk.restart(store, CrashMode::TearUnsynced);
    }
    append_final_blocks(&mut store, 2..=4).unwrap();
    let store = disk.restart(store, CrashMode::DropUnsynced);
    assert_eq!(store.recovered.disk, DiskCondition::Intact);
    assert_holds_blocks(&store.reader, 1..=4);
    assert_eq!(audit_disk(&disk).unwrap(), 4);

    disk.file_system.flip_bit(path, 8 * 3 * PAGE_BYTES as u64).unwrap();
    assert_eq!(disk.restart(store, CrashMode::DropUnsynced).recovered.disk, DiskCondition::Damaged);
}

#[test]
fn damaged_file_is_not_reported_again_when_a_power_loss_undoes_its_removal() {
    let disk = create_short_journal();
    disk.file_system.flip_bit(&disk.list_files(".journal")[0], 0).unwrap();
    let mut store = disk.open_store().unwrap();
    assert_eq!(store.recovered.disk, DiskCondition::Damaged);
    append_final_blocks(&mut store, 4..=4).unwrap();
    store.maintenance.seal_all().unwrap();
    assert_eq!(disk.restart(store, CrashMode::DropUnsynced).recovered.disk, DiskCondition::Intact);
}

#[test]
fn lost_manifest_is_damage_and_loses_no_block() {
    let original = Disk::new_sealed(40);
    append_final_blocks(&mut original.open_store().unwrap(), 41..=43).unwrap();
    let path = Path::new(DATA_DIRECTORY).join("manifest");
    let length = original.read_file(&path).len() as u64;
    for offset in 0..=length {
        let disk = original.copy();
        if offset == length {
            disk.file_system.remove_file(&path).unwrap();
        } else {
            disk.file_system.flip_bit(&path, offset * 8).unwrap();
        }
        audit_disk(&disk).unwrap_err();
        let store = disk.restart(disk.open_store().unwrap(), CrashMode::DropUnsynced);
        assert_eq!((store.recovered.disk, store.recovered.final_header.height), (DiskCondition::Damaged, 43));
        assert_eq!(audit_disk(&disk).unwrap(), 43);
    }
}

fn assert_reported_and_repaired(disk: &Disk, final_height: u64) {
    let error = audit_disk(disk).unwrap_err();
    assert!(matches!(error, StorageError::Damaged { height, .. } if height <= final_height), "{error}");
    let store = disk.open_store().unwrap();
    assert_eq!(store.recovered.disk, DiskCondition::Intact);
    store.reader.verify_checksums().unwrap_err();
    assert_ne!(store.maintenance.list_damaged_ranges(), []);
    repair_log(&store);
    assert_eq!(store.maintenance.list_damaged_ranges(), []);
    assert_finds_ids(&store.reader, 1..=final_height);
    assert_eq!(audit_disk(disk).unwrap(), final_height);
}

#[test]
fn bit_flip_and_truncation_at_every_segment_offset_are_reported_and_repaired() {
    let mut original = Disk::new_initialized(1);
    original.config.span_bytes = 500;
    let mut store = original.open_store().unwrap();
    append_final_blocks(&mut store, 1..=4).unwrap();
    store.maintenance.seal_all().unwrap();
    let path = &original.list_files(".segment")[0];
    let bytes = original.read_file(path);
    for offset in 0..bytes.len() {
        let disk = original.copy();
        disk.file_system.flip_bit(path, (offset * 8 + offset % 8) as u64).unwrap();
        assert_reported_and_repaired(&disk, 4);
        let disk = original.copy();
        disk.file_system.replace_file(path, bytes[..offset].to_vec());
        assert_reported_and_repaired(&disk, 4);
    }
}

#[test]
fn deleted_segment_is_a_gap_and_never_a_shorter_log() {
    let original = Disk::new_sealed(40);
    for path in original.list_files(".segment") {
        let disk = original.copy();
        disk.file_system.remove_file(&path).unwrap();
        assert!(matches!(audit_disk(&disk), Err(StorageError::NotHeld { .. })));
        repair_log(&disk.open_store().unwrap());
        assert_eq!(audit_disk(&disk).unwrap(), 40);
    }
}

#[test]
fn scrubber_finds_damage_that_no_read_touched() {
    let disk = Disk::new_sealed(100);
    let store = disk.open_store().unwrap();
    run_maintenance(&store, 2_000).unwrap();
    disk.file_system.flip_bit(&disk.list_files(".segment")[0], 100).unwrap();
    run_maintenance(&store, 2_000).unwrap();
    let damaged_ranges = store.maintenance.list_damaged_ranges();
    assert_eq!(damaged_ranges, store.maintenance.list_missing_ranges());
    assert!(matches!(damaged_ranges[..], [ref heights] if *heights.start() == 1 && *heights.end() < 10));
    assert!(matches!(store.reader.read_block(2), Err(StorageError::Damaged { height: 2, .. })));
    let id = get_block(1).get_body().get_operations()[0].id;
    assert!(store.reader.find_id(&id).unwrap_err().is_damage());
    repair_log(&store);
    assert_holds_blocks(&store.reader, 1..=100);
    assert_finds_ids(&store.reader, 1..=100);
}

#[test]
fn scrubber_repairs_an_id_index_that_no_lookup_touched() {
    const TRAILER_BYTES: usize = 52;
    let disk = Disk::new_sealed(100);
    let store = disk.open_store().unwrap();
    run_maintenance(&store, 2_000).unwrap();
    // The id index precedes the footer, whose length begins the trailer.
    let path = &disk.list_files(".segment")[0];
    let content = disk.read_file(path);
    let (sections, trailer) = content.split_at(content.len() - TRAILER_BYTES);
    let footer_start = sections.len() - u32::from_le_bytes(*trailer.first_chunk().unwrap()) as usize;
    disk.file_system.flip_bit(path, 8 * (footer_start as u64 - 1)).unwrap();
    assert!(audit_disk(&disk).is_err());
    run_maintenance(&store, 2_000).unwrap();
    assert_eq!(audit_disk(&disk).unwrap(), 100);
    assert_finds_ids(&store.reader, 1..=100);
}

#[test]
fn log_start_stays_unstated_during_the_repair_of_the_oldest_segment() {
    let disk = Disk::new_sealed(100);
    disk.file_system.flip_bit(&disk.list_files(".segment")[0], 100).unwrap();
    let store = disk.open_store().unwrap();
    store.reader.verify_checksums().unwrap_err();
    // No node states that it holds the damaged blocks, but a later read of the quarantined file may succeed.
    let ranges = store.reader.list_damaged_ranges();
    store.reader.set_gap_assessment(attestlog_storage::GapAssessment {
        unobtainable_ranges: ranges.clone(),
        settled_ranges: ranges,
        disputed_ranges: Vec::new(),
    });
    assert_eq!(store.reader.read_holdings().log_start, None);
    // Like every import, this first repairs the damaged segments.
    import_blocks(&store, 100..=100).unwrap();
    assert_ne!(store.reader.list_missing_ranges(), []);
    assert_eq!(store.reader.read_holdings().log_start, None);
}

#[test]
fn accepted_loss_makes_no_absence_permanent_that_other_blocks_may_end() {
    let disk = Disk::new_sealed(100);
    let paths = disk.list_files(".segment");
    assert!(paths.len() >= 3, "{paths:?}");
    for path in [&paths[0], &paths[2]] {
        disk.file_system.remove_file(path).unwrap();
    }
    let reader = disk.open_store().unwrap().reader;
    let gaps = reader.list_missing_ranges();
    let id = get_block(*gaps[1].start()).get_body().get_operations()[0].id;
    let is_permanent = |accepted_losses| {
        reader.set_accepted_losses(accepted_losses);
        reader.is_permanent_absence(&reader.find_id(&id).unwrap_err())
    };
    assert!(is_permanent(gaps.clone()));
    assert!(!is_permanent(gaps[..1].to_vec()), "the second gap holds the id");
    assert!(!is_permanent(vec![gaps[0].clone(), gaps[1].start() + 1..=*gaps[1].end()]));
}

#[test]
fn damaged_segment_hides_no_id_of_another_segment() {
    let disk = Disk::new_sealed(100);
    let path = &disk.list_files(".segment")[0];
    disk.file_system.replace_file(path, Vec::new());
    let reader = disk.open_store().unwrap().reader;
    let error = reader.read_block(1).unwrap_err();
    let StorageError::Damaged { last_height, .. } = error else { panic!("{error}") };
    reader.set_accepted_losses(vec![1..=1]);
    assert!(!reader.is_permanent_absence(&error));
    let block = get_block(last_height + 1);
    let position = reader.find_id(&block.get_body().get_operations()[0].id).unwrap();
    assert_eq!(position, Some(block.get_header().first_position));
}

#[test]
fn journal_block_that_is_damaged_before_sealing_becomes_a_gap() {
    let mut disk = Disk::new_initialized(1);
    disk.config.cache_bytes = 0;
    let mut store = disk.open_store().unwrap();
    append_final_blocks(&mut store, 1..=5).unwrap();
    disk.file_system.flip_bit(&disk.list_files(".journal")[0], 8 * 3 * PAGE_BYTES as u64).unwrap();
    store.maintenance.seal_all().unwrap();
    assert_eq!(store.reader.get_sealed_until().height, 5);
    assert_eq!(store.maintenance.list_damaged_ranges(), [3..=3]);
    repair_log(&store);
    assert_holds_blocks(&store.reader, 1..=5);
}

#[test]
fn segment_of_another_cluster_is_refused_and_does_not_stop_sealing() {
    let (other_disk, other) = (Disk::new_empty(1), TestCluster::new(&[1], 1, 1));
    let (file_system, config) = (Arc::new(other_disk.file_system.clone()), other_disk.config.clone());
    let other_store =
        open_store(file_system, Path::new(DATA_DIRECTORY), other.genesis.clone(), config).unwrap();
    let block = build_block(other.genesis.get_header(), 0);
    let certificate = other.certify_header(block.get_header());
    other_store.maintenance.import_history(&[block.as_ref().into()], &[certificate], None).unwrap();

    let disk = Disk::new_sealed(10);
    let foreign_bytes = other_disk.read_file(&other_disk.list_files(".segment")[0]);
    disk.file_system.replace_file(&disk.list_files(".segment")[0], foreign_bytes);
    let mut store = disk.open_store().unwrap();
    assert!(matches!(store.reader.read_block(1), Err(StorageError::WrongCluster { .. })));
    append_final_blocks(&mut store, 11..=60).unwrap();
    let error_count = (0..500).filter(|_| store.maintenance.run_step().is_err()).count();
    assert!((1..=4).contains(&error_count), "{error_count} of 500 steps failed");
    assert!(store.reader.get_sealed_until().height > 50);
}
