//! Sealing, merging, the id index, checkpoints and backfill.

use std::sync::Arc;

use attestlog_storage::{CrashMode, StorageError};
use attestlog_types::record::Record;
use attestlog_types::{
    Block, BlockBody, BlockContents, BlockReceipt, Certificate, Effect, Hash, Operation, ResultCode,
    TransferId,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::fixture::*;

#[test]
fn sealed_and_merged_log_equals_the_original() {
    let disk = Disk::new_sealed(CHAIN_LENGTH);
    let store = disk.open_store().unwrap();
    let archive = disk.open_archive(DATA_DIRECTORY).unwrap();
    run_maintenance(&store, 2_000).unwrap();
    let segment_count = disk.list_files(".segment").len();
    assert!(segment_count <= 16, "about 80 segments were sealed, and {segment_count} remain");
    // The archive was opened before the merges removed its files.
    for reader in [&store.reader, &archive] {
        assert_holds_blocks(reader, 1..=CHAIN_LENGTH);
        assert_finds_ids(reader, 1..=CHAIN_LENGTH);
        reader.verify_checksums().unwrap();
    }
    let tip = get_header(CHAIN_LENGTH);
    assert_eq!(store.reader.get_sealed_until().timestamp_us, tip.timestamp_us);
    assert_eq!(store.reader.find_height_by_time(tip.timestamp_us + 1).unwrap(), None);
    assert_eq!(store.reader.find_height_by_position(tip.get_end_position()).unwrap(), None);
}

#[test]
fn sealing_keeps_about_one_certificate_a_second() {
    let mut disk = Disk::new_initialized(1);
    disk.config.seal_interval *= 100;
    disk.config.segment_bytes *= 100;
    let mut store = disk.open_store().unwrap();
    append_final_blocks(&mut store, 1..=23).unwrap();
    store.maintenance.seal_all().unwrap();
    assert_eq!(store.reader.read_certificates(1..=23).unwrap(), [6, 11, 16, 21, 23].map(get_certificate));
}

#[test]
fn sealing_keeps_the_first_certificate_at_or_after_the_end_of_each_object() {
    let mut disk = Disk::new_initialized(1);
    disk.config.seal_interval *= 100;
    disk.config.segment_bytes *= 100;
    disk.config.object_limits.block_count = 4.try_into().unwrap();
    let mut store = disk.open_store().unwrap();
    append_final_blocks(&mut store, 1..=7).unwrap();
    store.writer.append(&[Record::Block(get_block(8))]).unwrap();
    append_final_blocks(&mut store, 9..=14).unwrap();
    store.maintenance.seal_all().unwrap();
    assert_eq!(store.reader.read_certificates(1..=14).unwrap(), [4, 9, 12, 14].map(get_certificate));
}

#[test]
fn unknown_id_is_absent_at_any_time() {
    let store = Disk::new_sealed(40).open_store().unwrap();
    for time_ms in [0, get_header(20).timestamp_us / 1000, (1 << 48) - 1] {
        assert_eq!(store.reader.find_id(&TransferId::new(time_ms, 5)).unwrap(), None);
    }
}

#[test]
fn recovered_ids_are_found_before_they_are_sealed() {
    let disk = Disk::new_initialized(1);
    let mut store = disk.open_store().unwrap();
    append_final_blocks(&mut store, 1..=42).unwrap();
    let store = disk.restart(store, CrashMode::DropUnsynced);
    assert_eq!(store.reader.get_sealed_until().height, 0);
    assert_finds_ids(&store.reader, 1..=42);
    run_maintenance(&store, 1).unwrap();
    assert_eq!(store.reader.get_sealed_until().height, 42);
}

#[test]
fn checkpoint_leaves_a_gap_that_answers_nothing() {
    let disk = Disk::new_initialized(1);
    let mut store = disk.open_store().unwrap();
    append_final_blocks(&mut store, 1..=10).unwrap();
    store.writer.append(&[create_checkpoint(99)]).unwrap();
    store.writer.sync().unwrap();
    for final_height in [99, 99, 110, 110] {
        append_final_blocks(&mut store, 100..=final_height).unwrap();
        let reader = &store.reader;
        assert_eq!((reader.get_final_height(), reader.list_missing_ranges()), (final_height, vec![11..=99]));
        assert!(matches!(reader.read_block(99), Err(StorageError::NotHeld { height: 99 })));
        reader.read_finality_proof(99).unwrap().verify(get_genesis().get_first_committee()).unwrap();
        let position_result = reader.find_height_by_position(get_header(50).first_position);
        assert!(matches!(position_result, Err(StorageError::NotHeld { .. })));
        let id_result = reader.find_id(&get_block(50).get_body().get_operations()[0].id);
        assert!(matches!(id_result, Err(StorageError::NotHeld { .. })));
        assert_holds_blocks(reader, 1..=10);
        store.maintenance.seal_all().unwrap();
        store = disk.restart(store, CrashMode::TearUnsynced);
    }
}

#[test]
fn backfill_works_in_any_order_with_overlaps() {
    let ranges = [11..=30, 25..=60, 61..=61, 55..=120];
    for order in [[0, 1, 2, 3], [3, 2, 1, 0], [2, 0, 3, 1]] {
        for seals_first in [false, true] {
            let disk = Disk::new_initialized(1);
            let mut store = disk.open_store().unwrap();
            grow_log(&mut store, 1..=12).unwrap();
            store.writer.append(&[create_checkpoint(100)]).unwrap();
            append_final_blocks(&mut store, 101..=105).unwrap();
            if seals_first {
                store.maintenance.seal_all().unwrap();
            }
            order.iter().for_each(|index| import_blocks(&store, ranges[*index].clone()).unwrap());
            assert_eq!(
                store.reader.get_ranges().iter().map(|range| range.get_heights()).collect::<Vec<_>>(),
                [1..=105]
            );
            grow_log(&mut store, 106..=130).unwrap();
            store.maintenance.seal_all().unwrap();
            let store = disk.restart(store, CrashMode::TearUnsynced);
            assert_holds_blocks(&store.reader, 1..=130);
            assert_finds_ids(&store.reader, 1..=130);
        }
    }
}

#[test]
fn import_needs_no_certificate_below_a_known_header() {
    let mut store = Disk::new_initialized(1).open_store().unwrap();
    store.writer.append(&[create_checkpoint(20)]).unwrap();
    for heights in [11..=20, 1..=10] {
        store
            .maintenance
            .import_history(
                &heights.map(|height| get_block(height).as_ref().into()).collect::<Vec<_>>(),
                &[],
                None,
            )
            .unwrap();
    }
    assert_holds_blocks(&store.reader, 1..=20);
}

#[test]
fn import_refuses_blocks_that_are_not_proven_final() {
    let mut store = Disk::new_initialized(1).open_store().unwrap();
    store.writer.append(&[create_checkpoint(3), Record::Block(get_block(4))]).unwrap();
    let rival = build_block(&get_header(2), 1);
    let rival_vote = CLUSTER.certify_header(rival.get_header()).vote;
    let forged = Certificate::new(rival_vote, get_certificate(3).get_signatures().to_vec());
    let cases = [
        (vec![get_block(1)], vec![]),
        (vec![get_block(4)], vec![]),
        (vec![get_block(1), get_block(3)], vec![get_certificate(3)]),
        (vec![rival.clone()], vec![]),
        (vec![rival.clone()], vec![get_certificate(3)]),
        (vec![rival], vec![forged]),
    ];
    for (blocks, certificates) in cases {
        let encoded: Vec<_> = blocks.iter().map(|block| block.as_ref().into()).collect();
        let result = store.maintenance.import_history(&encoded, &certificates, None);
        assert!(matches!(result, Err(StorageError::InvalidArgument(_))), "{blocks:?}");
    }
    assert_eq!(store.reader.get_ranges(), []);
}

#[test]
fn entries_and_receipts_of_frames_equal_those_of_their_blocks() {
    let mut disk = Disk::new_initialized(1);
    (disk.config.span_bytes, disk.config.segment_bytes) = (32 << 10, 1 << 20);
    let (mut store, mut random) = (disk.open_store().unwrap(), SmallRng::seed_from_u64(1));
    let (mut parent, mut blocks) = (*get_genesis().get_header(), Vec::new());
    for entry_count in [3, 0, 509, 512, 1, 513, 0, 0, 2_500, 100, 1_024, 300, 300, 7, 40] {
        let draw_transfer = |_| {
            let id = TransferId::new(parent.timestamp_us / 1000, random.random());
            let credit = [1, random.random_range(2..1_000)][usize::from(random.random_bool(0.6))];
            Operation::new_transfer(
                id,
                random.random_range(1_000..9_000),
                credit,
                random.random_range(1..500),
            )
        };
        let operations = Vec::from_iter((0..entry_count).map(draw_transfer));
        let envelopes =
            Vec::from_iter(operations.chunks(90).map(|chunk| CLUSTER.sign_envelope(chunk.to_vec())));
        let effects = (0..entry_count as u32).step_by(700).map(|index| (index, Effect::Moved { amount: 1 }));
        let (body, results) =
            (BlockBody::from_envelopes(&envelopes).unwrap(), vec![ResultCode::Committed; entry_count]);
        let built = BlockContents::with_effects(body, results, effects.collect()).into_block(
            &parent,
            parent.timestamp_us + 1_000,
            Hash::ZERO,
            Hash::ZERO,
        );
        // A built block and a decoded one get the roots of their subtrees in different ways.
        let block = Arc::new(if entry_count > 2_000 {
            Block::decode(built.as_bytes().clone()).unwrap()
        } else {
            built
        });
        parent = *block.get_header();
        store
            .writer
            .append(&[Record::Block(block.clone()), Record::Finality(CLUSTER.certify_header(&parent))])
            .unwrap();
        store.writer.sync().unwrap();
        if entry_count == 7 {
            store.maintenance.seal_all().unwrap();
        }
        blocks.push(block);
    }
    let expected = Vec::from_iter(blocks.iter().flat_map(|block| block.iter_logged_entries()));
    for step in [1, 97] {
        let (expected, mut entries) = (Vec::from_iter(expected.iter().copied().step_by(step)), Vec::new());
        store
            .reader
            .read_entries(&Vec::from_iter(expected.iter().map(|it| it.position)), &mut entries)
            .unwrap();
        assert_eq!(entries, expected);
    }
    let (unsealed, sealed) = blocks.split_last().unwrap();
    assert!(store.reader.read_frame(unsealed.get_header().first_position).unwrap().is_none());
    for block in sealed.iter().filter(|block| !block.get_results().is_empty()) {
        assert_eq!(store.reader.read_block_bytes(block.get_height()).unwrap(), block.as_bytes());
        let (finality, entry_count) =
            (store.reader.read_finality_proof(block.get_height()).unwrap(), block.get_header().entry_count);
        for step in [1, 2, 511, 1_100] {
            let indexes = Vec::from_iter(
                (random.random_range(0..entry_count.min(step))..entry_count).step_by(step as usize),
            );
            let receipt = store.reader.read_framed_receipt(&indexes, &finality).unwrap();
            assert_eq!(receipt, Some(BlockReceipt::new(block, indexes, finality.clone())));
        }
    }
}
