//! An audit names the height of a changed block or certificate, although a checksum covers several.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;

use attestlog_storage::StorageError;
use attestlog_types::Header;
use attestlog_types::record::Record;

use crate::fixture::*;

const SECTOR_BYTES: usize = 512;
const SECTOR_HEADER_BYTES: usize = 16;
const FINAL_HEIGHT: u64 = 7;

/// Inverts the bytes at `offsets` in a copy of the file, and returns the heights that an audit names.
fn audit_changed_bytes(original: &Disk, path: &Path, offsets: &[usize]) -> RangeInclusive<u64> {
    let (disk, mut bytes) = (original.copy(), original.read_file(path));
    offsets.iter().for_each(|offset| bytes[*offset] ^= 0xff);
    disk.file_system.replace_file(path, bytes);
    let result = disk.open_archive(DATA_DIRECTORY).and_then(|reader| {
        let result = (1..=FINAL_HEIGHT).try_for_each(|height| reader.read_block_bytes(height).map(drop));
        result.map_err(|error| reader.narrow_damage(error))
    });
    match result {
        Err(StorageError::Damaged { height, last_height, .. }) => height..=last_height,
        other => panic!("offsets {offsets:?} gave {other:?}, expected damage"),
    }
}

/// Returns the file offset of each byte of `content`, which sector headers interrupt.
fn find_journal_offsets(file: &[u8], content: &[u8]) -> Vec<usize> {
    let offsets =
        Vec::from_iter((0..file.len()).filter(|offset| offset % SECTOR_BYTES >= SECTOR_HEADER_BYTES));
    let is_match = |offsets: &&[usize]| offsets.iter().map(|offset| &file[*offset]).eq(content);
    offsets.windows(content.len()).find(is_match).expect("the journal holds the content").to_vec()
}

/// Returns a disk whose journal holds every block and certificate in one batch.
fn create_single_batch() -> Disk {
    let disk = Disk::new_initialized(1);
    let mut store = disk.open_store().unwrap();
    for height in 1..=FINAL_HEIGHT {
        let finality = Record::Finality(get_certificate(height));
        store.writer.append(&[Record::Block(get_block(height)), create_vote(height), finality]).unwrap();
    }
    store.writer.sync().unwrap();
    disk
}

#[test]
fn every_byte_of_a_block_or_certificate_in_a_batch_gives_its_height() {
    for is_sealed in [false, true] {
        let disk = create_single_batch();
        let path = &disk.list_files(".journal")[0];
        let file = disk.read_file(path);
        if is_sealed {
            // A retired file keeps its copy of the blocks until it is overwritten.
            disk.open_store().unwrap().maintenance.seal_all().unwrap();
        }
        for height in 1..=FINAL_HEIGHT {
            let certificate = borsh::to_vec(&get_certificate(height)).unwrap();
            for content in [&get_block(height).as_bytes()[..], &certificate] {
                for offset in find_journal_offsets(&file, content) {
                    assert_eq!(
                        audit_changed_bytes(&disk, path, &[offset]),
                        height..=height,
                        "offset {offset}"
                    );
                }
            }
        }
    }
}

#[test]
fn several_changed_bytes_give_the_height_of_a_body_or_else_the_heights_of_the_batch() {
    let disk = create_single_batch();
    let path = &disk.list_files(".journal")[0];
    let find_last_offsets =
        |content: &[u8]| find_journal_offsets(&disk.read_file(path), content).split_off(content.len() - 8);
    assert_eq!(audit_changed_bytes(&disk, path, &find_last_offsets(get_block(3).as_bytes())), 3..=3);
    let certificate = borsh::to_vec(&get_certificate(3)).unwrap();
    assert_eq!(audit_changed_bytes(&disk, path, &find_last_offsets(&certificate)), 1..=FINAL_HEIGHT);
}

fn create_single_frame() -> Disk {
    let mut disk = create_single_batch();
    disk.config.span_bytes = 1 << 20;
    disk.config.seal_interval = Duration::from_secs(60);
    disk.open_store().unwrap().maintenance.seal_all().unwrap();
    disk
}

#[test]
fn changed_envelope_signature_in_a_frame_gives_its_height() {
    let disk = create_single_frame();
    let path = &disk.list_files(".segment")[0];
    let file = disk.read_file(path);
    // Block 4 is empty.
    for height in [1, 2, 3, 5, 6, 7] {
        let block = get_block(height);
        let signature: &[u8; 64] = block.get_body().as_bytes().last_chunk().unwrap();
        let offset = file.windows(signature.len()).position(|bytes| bytes == signature).unwrap();
        assert_eq!(audit_changed_bytes(&disk, path, &[offset]), height..=height, "offset {offset}");
    }
}

/// Returns the height that each byte of the decompressed header section belongs to, or `None` for a count.
fn list_heights_by_offset(disk: &Disk) -> Vec<Option<u64>> {
    const DELTA_BYTES: usize = 140;
    let mut heights = [vec![Some(1); Header::MIN_ENCODED_BYTES], vec![None; 4]].concat();
    heights.extend((2..=FINAL_HEIGHT).flat_map(|height| [Some(height); DELTA_BYTES]).chain([None; 4]));
    for certificate in disk.open_archive(DATA_DIRECTORY).unwrap().read_certificates(1..=FINAL_HEIGHT).unwrap()
    {
        heights.extend(borsh::to_vec(&certificate).unwrap().iter().map(|_| Some(certificate.vote.height)));
    }
    heights
}

#[test]
fn changed_header_or_certificate_in_a_frame_gives_its_height_if_the_section_decodes() {
    let disk = create_single_frame();
    let path = &disk.list_files(".segment")[0];
    let mut section = disk.read_file(path);
    section.truncate(zstd::zstd_safe::find_frame_compressed_size(&section).unwrap());
    let (original, heights) = (zstd::decode_all(&section[..]).unwrap(), list_heights_by_offset(&disk));
    assert_eq!(heights.len(), original.len());
    let mut exact_heights = BTreeSet::new();
    for offset in 0..section.len() {
        let reported = audit_changed_bytes(&disk, path, &[offset]);
        if reported != (1..=FINAL_HEIGHT) {
            let mut changed = section.clone();
            changed[offset] ^= 0xff;
            let changed = zstd::decode_all(&changed[..]).unwrap();
            let first_difference = original.iter().zip(changed).position(|(left, right)| *left != right);
            let height = heights[first_difference.unwrap()].unwrap();
            assert_eq!(reported, height..=height, "offset {offset}");
            exact_heights.insert(height);
        }
    }
    assert_eq!(exact_heights, BTreeSet::from_iter(1..=FINAL_HEIGHT));
}

#[test]
fn changed_manifest_gives_the_height_of_its_certificate() {
    let path = Path::new(DATA_DIRECTORY).join("manifest");
    assert_eq!(
        audit_changed_bytes(&Disk::new_sealed(FINAL_HEIGHT), &path, &[300]),
        FINAL_HEIGHT..=FINAL_HEIGHT
    );
}
