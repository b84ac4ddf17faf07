//! A faulty writer, whose objects have consistent hashes and names. It parses them as the format is documented.

use attestlog_archive::{BlockObject, ObjectName};
use attestlog_storage::HeldRange;
use attestlog_types::{Domain, Hash};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::log::TestLog;
use crate::storage::{TestStorage, assert_error};

/// The offset, the length and the hash.
type Section = (u32, u32, Hash);
/// The range, the headers, the envelopes and the frames.
type Span = (HeldRange, Section, Section, Vec<Section>);
/// The cluster id, the entries of a frame, the spans, the index's key, and its pages with their first and last hash.
type Contents = (Hash, u32, Vec<Span>, [u64; 2], Vec<(u32, u32, Section)>);

#[derive(Clone)]
struct ParsedObject {
    contents: Contents,
    sections: Vec<u8>,
}

impl ParsedObject {
    fn read(storage: &TestStorage, name: &ObjectName) -> Self {
        let bytes = storage.read_object(&name.format_path());
        let mut input = &bytes[..];
        Self { contents: borsh::BorshDeserialize::deserialize(&mut input).unwrap(), sections: input.to_vec() }
    }

    fn encode_contents(&self) -> Vec<u8> {
        let mut contents = self.contents.clone();
        let spans =
            contents.2.iter_mut().flat_map(|span| [&mut span.1, &mut span.2].into_iter().chain(&mut span.3));
        for (offset, length, hash) in spans.chain(contents.4.iter_mut().map(|page| &mut page.2)) {
            *hash = Domain::new("attestlog/archive/section")
                .hash_bytes(&self.sections[*offset as usize..][..*length as usize]);
        }
        borsh::to_vec(&contents).unwrap()
    }

    /// Writes the object with `contents` under a matching name, and returns its path.
    fn write_renamed(&self, storage: &TestStorage, name: &ObjectName, contents: &[u8]) -> String {
        let hash = Domain::new("attestlog/archive/contents").hash_bytes(contents);
        let path = name.format_path().replace(&name.content_hash.to_string(), &hash.to_string());
        storage.write_object(&path, &[contents, &self.sections].concat());
        path
    }

    /// Makes every item of the first index page name the object's first entry.
    fn falsify_index(&mut self) {
        let (offset, length, _) = self.contents.4[0].2;
        self.sections[offset as usize..][..length as usize].chunks_mut(5).for_each(|item| item[..3].fill(0));
    }
}

pub fn replace_with_false_index(storage: &TestStorage, name: &ObjectName) {
    let mut object = ParsedObject::read(storage, name);
    object.falsify_index();
    object.write_renamed(storage, name, &object.encode_contents());
    storage.delete_object(&name.format_path());
}

pub fn false_id_index_fails_the_read_back(storage: &TestStorage) {
    let log = TestLog::new(20).with_blocks(30);
    let archive = storage.open_archive(&log);
    let name = log.create_writer(&archive).write_object(1..=30).unwrap();
    let original = ParsedObject::read(storage, &name);
    assert_eq!(original.write_renamed(storage, &name, &original.encode_contents()), name.format_path());
    storage.delete_object(&name.format_path());
    let changes: [fn(&mut ParsedObject); 3] = [
        ParsedObject::falsify_index,
        |object| object.contents.3[0] ^= 1,
        |object| object.contents.4[0].1 = 0,
    ];
    for change in changes {
        let mut object = original.clone();
        change(&mut object);
        let path = object.write_renamed(storage, &name, &object.encode_contents());
        let reader = log.create_reader(&archive);
        assert_eq!(reader.find_receipt(&log.find_outcome(20).0).unwrap(), None);
        let error = reader.read_back(&log, 1).unwrap_err().to_string();
        assert!(error.ends_with("is damaged: the id index does not match the blocks"), "{error}");
        storage.delete_object(&path);
    }
}

pub fn object_that_is_replaced_after_its_read_back_proves_no_absence(storage: &TestStorage) {
    let log = TestLog::new(21).with_blocks(30);
    let archive = storage.open_archive(&log);
    log.create_writer(&archive).write_object(1..=30).unwrap();
    let name = log.create_reader(&archive).read_back(&log, 1).unwrap();
    let (opened, mut object) =
        (BlockObject::open(&archive, &name).unwrap(), ParsedObject::read(storage, &name));
    object.falsify_index();
    storage.write_object(&name.format_path(), &[object.encode_contents(), object.sections].concat());
    assert_error!(opened.find_receipt(&log.find_outcome(20).0, &log.epochs), Damaged { .. });
    assert_error!(BlockObject::open(&archive, &name), Damaged { .. });
}

/// zstd ignores a few bits, so a changed object can be as good as the original.
#[test]
fn changed_object_fails_its_read_back_or_gives_every_receipt() {
    let (storage, log) = (TestStorage::create_directory(), TestLog::new(22).with_blocks(14));
    let archive = storage.open_archive(&log);
    let name = log.create_writer(&archive).write_object(1..=14).unwrap();
    let original = ParsedObject::read(&storage, &name);
    storage.delete_object(&name.format_path());
    let (mut random, mut errors) = (SmallRng::seed_from_u64(1), Vec::new());
    for iteration in 0..2000 {
        let mut object = original.clone();
        let mut flip_bit =
            |bytes: &mut [u8]| bytes[random.random_range(0..bytes.len())] ^= 1 << random.random_range(0..8);
        if iteration % 4 != 0 {
            flip_bit(&mut object.sections);
        }
        let mut contents = object.encode_contents();
        if iteration % 4 == 0 {
            flip_bit(&mut contents);
        }
        let path = object.write_renamed(&storage, &name, &contents);
        let reader = log.create_reader(&archive);
        let error = reader.read_back(&log, 1).err();
        let step = if error.is_some() { 23 } else { 1 };
        for position in (0..log.get_head().get_end_position()).step_by(step) {
            match reader.read_receipt(position) {
                Ok(receipt) => log.assert_receipt(&receipt.unwrap(), position),
                Err(receipt_error) => assert!(error.is_some(), "iteration {iteration}: {receipt_error}"),
            }
        }
        errors.extend(error.map(|error| error.to_string()));
        storage.delete_object(&path);
    }
    for cause in [
        "entries_root",
        "id index",
        "body_hash",
        "signature",
        "not adjacent",
        "invalid range",
        "another cluster",
    ] {
        assert!(errors.iter().any(|error| error.contains(cause)), "no change had the cause {cause:?}");
    }
}
