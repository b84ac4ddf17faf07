use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use attestlog_types::Hash;
use attestlog_types::testing::TestCluster;
use tempfile::TempDir;

use super::cursor::{Cursor, CursorFile};
use super::*;

const END_POSITION: u64 = 6;
const BLOCK: BlockCursor = BlockCursor { height: 1, hash: Hash::ZERO };

fn format_lines(positions: Range<u64>) -> String {
    positions.map(|position| format!("{{\"position\":{position},\"currency\":\"KES\"}}\n")).collect()
}

struct Fixture {
    directory: TempDir,
    path: PathBuf,
}

impl Fixture {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        Self { path: directory.path().join("feed"), directory }
    }

    /// Writes the entries before `end_position`. Dropping the result is a kill.
    fn run_feed(&self, end_position: u64) -> Result<FeedFile> {
        let head =
            Header { first_position: END_POSITION, ..*TestCluster::new(&[1], 1, 1).genesis.get_header() };
        let mut file = FeedFile::open(&self.path, &get_default_cursor_path(&self.path), Hash::ZERO)?;
        let first_position = file.find_resume_position(&head)?.unwrap_or(0);
        file.start_at(first_position, BLOCK)?;
        for position in first_position..end_position {
            assert!(file.append_lines(
                format_lines(position..position + 1).as_bytes(),
                position + 1,
                BLOCK
            )?);
        }
        Ok(file)
    }

    /// Resumes, and returns the output file.
    fn finish_feed(&self) -> String {
        self.run_feed(END_POSITION).unwrap();
        fs::read_to_string(&self.path).unwrap()
    }

    fn edit_cursor(&self, edit: impl FnOnce(&mut Cursor)) {
        let (file, cursor) = CursorFile::open(&get_default_cursor_path(&self.path)).unwrap();
        let mut cursor = cursor.unwrap();
        edit(&mut cursor);
        file.write_cursor(&cursor).unwrap();
    }

    /// Returns the path of the rotated file.
    fn rotate_output(&self, is_copy: bool) -> PathBuf {
        let rotated_path = self.directory.path().join("rotated");
        if is_copy {
            fs::copy(&self.path, &rotated_path).and_then(|_| fs::write(&self.path, "")).unwrap();
        } else {
            fs::rename(&self.path, &rotated_path).unwrap();
        }
        rotated_path
    }
}

#[test]
fn resumes_after_a_kill_or_power_loss_at_any_byte() {
    let expected = format_lines(0..END_POSITION);
    // Length 0 with a hole, since an empty file in the same boot is a rotation.
    for (length, hole) in (0..=2 * expected.len() / 3).zip(["\0\0\0later\n", ""].into_iter().cycle()) {
        let fixture = Fixture::new();
        fixture.run_feed(4).unwrap();
        fixture.edit_cursor(|cursor| (cursor.boot_id, cursor.synced, cursor.synced_bytes) = (None, 0, 0));
        fs::write(&fixture.path, [&expected[..length], hole].concat()).unwrap();
        assert_eq!(fixture.finish_feed(), expected, "after {length} bytes");
    }
}

#[test]
fn continues_a_file_without_currencies_or_a_cursor_from_any_byte() {
    let released = format_lines(0..2).replace(",\"currency\":\"KES\"", "");
    for length in 0..=released.len() {
        let fixture = Fixture::new();
        fs::write(&fixture.path, &released[..length]).unwrap();
        let text = fixture.finish_feed();
        let positions: Vec<_> =
            text.split_inclusive('\n').map(|line| lines::parse_position(line.as_bytes())).collect();
        assert_eq!(positions, (0..END_POSITION).map(Some).collect::<Vec<_>>(), "{text}");
        assert!(
            text.starts_with(&released[..length]) && text.ends_with(&format_lines(2..END_POSITION)),
            "{text}"
        );
    }
}

#[test]
fn rotated_file_decides_when_the_cursor_is_behind_or_ahead() {
    for is_copy in [false, true] {
        // A kill between a write and the cursor's update.
        let fixture = Fixture::new();
        fixture.run_feed(4).unwrap();
        fixture.edit_cursor(|cursor| cursor.written = 2);
        fixture.rotate_output(is_copy);
        assert_eq!(fixture.finish_feed(), format_lines(4..END_POSITION));

        // A power loss, or lines written between the copy and the truncation.
        let fixture = Fixture::new();
        fixture.run_feed(4).unwrap();
        fs::write(fixture.rotate_output(is_copy), format_lines(0..2) + "{\"pos").unwrap();
        assert_eq!(fixture.finish_feed(), format_lines(2..END_POSITION));
    }
}

#[test]
fn cursor_decides_after_a_deletion_and_skips_nothing_unsynced() {
    for (is_same_boot, first_position) in [(true, 4), (false, 1)] {
        let fixture = Fixture::new();
        fixture.run_feed(4).unwrap();
        fixture.edit_cursor(|cursor| {
            (cursor.synced, cursor.boot_id) = (1, cursor.boot_id.take().filter(|_| is_same_boot))
        });
        // Another consumer's file is no rotated output.
        fs::write(fixture.directory.path().join("other"), format_lines(0..5)).unwrap();
        fs::remove_file(&fixture.path).unwrap();
        assert_eq!(fixture.finish_feed(), format_lines(first_position..END_POSITION));
    }
}

#[test]
fn running_feed_detects_rotation_before_it_writes() {
    for is_copy in [false, true] {
        let fixture = Fixture::new();
        let mut file = fixture.run_feed(2).unwrap();
        let rotated_path = fixture.rotate_output(is_copy);
        assert!(!file.append_lines(format_lines(2..3).as_bytes(), 3, BLOCK).unwrap());
        drop(file);
        assert_eq!(fixture.finish_feed(), format_lines(2..END_POSITION));
        assert_eq!(fs::read_to_string(rotated_path).unwrap(), format_lines(0..2));
    }
}

#[test]
fn leaves_a_foreign_file_unchanged() {
    for contents in ["{\"position\":1,\"other\":1}\n", "{\"position\":6}\n", "notes\n", "notes", "\0binary"] {
        let fixture = Fixture::new();
        fs::write(&fixture.path, contents).unwrap();
        assert!(
            fixture.run_feed(END_POSITION).is_err() && fixture.run_feed(END_POSITION).is_err(),
            "{contents}"
        );
        assert_eq!(fs::read_to_string(&fixture.path).unwrap(), contents);
    }
}
