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
    resume_from: Option<u64>,
}

impl Fixture {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        Self { path: directory.path().join("feed"), directory, resume_from: None }
    }

    /// Writes the entries before `end_position`. Dropping the result is a kill.
    fn run_feed(&self, end_position: u64) -> Result<FeedFile> {
        let head =
            Header { first_position: END_POSITION, ..*TestCluster::new(&[1], 1, 1).genesis.get_header() };
        let mut file = FeedFile::open(&self.path, &get_default_cursor_path(&self.path), Hash::ZERO)?;
        let first_position = file.find_resume_position(&head, self.resume_from)?.unwrap_or(0);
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

    fn assert_undecided(&self, expected: &str) {
        let message = self.run_feed(END_POSITION).err().unwrap().to_string();
        assert!(message.contains(expected) && message.contains("--resume-from"), "{message}");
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
        let mut fixture = Fixture::new();
        fixture.run_feed(4).unwrap();
        fixture.edit_cursor(|cursor| {
            (cursor.synced, cursor.boot_id) = (1, cursor.boot_id.take().filter(|_| is_same_boot))
        });
        // Another consumer's file is no rotated output.
        fs::write(fixture.directory.path().join("other"), format_lines(0..5)).unwrap();
        fs::remove_file(&fixture.path).unwrap();
        if !is_same_boot {
            fixture.assert_undecided("positions 1 to 5");
            fixture.resume_from = Some(1);
        }
        assert_eq!(fixture.finish_feed(), format_lines(first_position..END_POSITION));
    }
}

#[test]
fn kill_during_a_write_and_a_removal_need_a_possible_position() {
    let mut fixture = Fixture::new();
    fixture.run_feed(4).unwrap();
    fixture.edit_cursor(|cursor| cursor.written = 2);
    fs::remove_file(&fixture.path).unwrap();
    for position in [None, Some(5)] {
        fixture.resume_from = position;
        fixture.assert_undecided("positions 2 to 3");
    }
    fixture.resume_from = Some(3);
    assert_eq!(fixture.finish_feed(), format_lines(3..END_POSITION));
    assert_eq!(fixture.finish_feed(), format_lines(3..END_POSITION));
}

#[test]
fn truncation_continues_after_the_copy_or_stops_if_that_is_ambiguous() {
    for (copies, expected_position) in [
        (&[("feed.1.gz", 2)][..], Some(2)),
        (&[("feed-2027-01-09T10", 0)], Some(0)),
        (&[("feed.1", 3), ("feed.err", 0), ("sample", 1)], Some(3)),
        (&[("feed.1", 2), ("audit.1", 3), ("feed2.1", 4)], Some(2)),
        (&[("first", 2), ("second", 3)], None),
        (&[("feed.err", 0)], None),
    ] {
        let fixture = Fixture::new();
        fixture.run_feed(4).unwrap();
        for (name, end_position) in copies {
            let file = File::create(fixture.directory.path().join(name)).unwrap();
            let mut writer: Box<dyn Write> = match name.ends_with(".gz") {
                true => Box::new(flate2::write::GzEncoder::new(&file, Default::default())),
                false => Box::new(&file),
            };
            writer.write_all(format_lines(0..*end_position).as_bytes()).unwrap();
            drop(writer);
            // The copy precedes the last write.
            file.set_modified(std::time::SystemTime::now() - Duration::from_secs(30)).unwrap();
        }
        fs::write(&fixture.path, "").unwrap();
        match expected_position {
            Some(position) => {
                assert_eq!(fixture.finish_feed(), format_lines(position..END_POSITION), "{copies:?}")
            }
            None => fixture.assert_undecided(" to 3"),
        }
    }
}

#[test]
fn output_of_a_stopped_feed_can_be_truncated_without_a_copy_after_a_reboot() {
    let fixture = Fixture::new();
    fixture.run_feed(4).unwrap().close_files().unwrap();
    fixture.edit_cursor(|cursor| cursor.boot_id = Some("earlier".into()));
    fs::write(&fixture.path, "").unwrap();
    assert_eq!(fixture.finish_feed(), format_lines(4..END_POSITION));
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
fn deletion_stops_a_running_feed_only_if_a_reader_missed_a_write() {
    // A follower such as `tail -f`, a program that copies the file, and whether the feed writes after the copy.
    for (has_follower, is_copied, is_written) in (0..8).map(|bits| (bits & 1 > 0, bits & 2 > 0, bits & 4 > 0))
    {
        let mut fixture = Fixture::new();
        let mut file = fixture.run_feed(2).unwrap();
        let follower = has_follower.then(|| File::open(&fixture.path).unwrap());
        let read_lines = |reader: &Option<File>| drop(reader.as_ref().map(io::read_to_string));
        read_lines(&follower);
        let copier = is_copied.then(|| File::open(&fixture.path).unwrap());
        read_lines(&copier);
        let end_position = 2 + u64::from(is_written);
        assert!(file.append_lines(format_lines(2..end_position).as_bytes(), end_position, BLOCK).unwrap());
        read_lines(&follower);
        // A monitor's short read, and the end of a copy that stops at the file's earlier length.
        drop(is_copied.then(|| fs::read(&fixture.path)));
        read_lines(&copier);
        drop(copier);
        fs::remove_file(&fixture.path).unwrap();
        drop(follower);
        assert!(!file.append_lines(&[], end_position, BLOCK).unwrap());
        file.sync_files().unwrap();
        drop(file);
        // A follower that has just opened the file looks like a mover that deletes it before it closes it.
        if (is_copied || has_follower) && is_written {
            fixture.assert_undecided("positions 0 to 2");
            fixture.resume_from = Some(2);
        }
        assert_eq!(
            fixture.finish_feed(),
            format_lines(fixture.resume_from.unwrap_or(end_position)..END_POSITION)
        );
    }
}

#[test]
fn truncation_directly_after_a_write_continues_after_its_copy() {
    for (written_position, has_write) in [(0, true), (2, true), (2, false)] {
        let (fixture, lines) = (Fixture::new(), format_lines(written_position..4));
        let mut file = fixture.run_feed(written_position).unwrap();
        let copy_output = || fs::copy(&fixture.path, fixture.directory.path().join("rotated")).unwrap();
        (!has_write).then(copy_output);
        file.write_lines(lines.as_bytes(), 4).unwrap();
        has_write.then(copy_output);
        fs::write(&fixture.path, "").unwrap();
        assert!(!file.confirm_write(lines.len() as u64).unwrap());
        file.sync_files().unwrap();
        drop(file);
        let first_position = if has_write { 4 } else { written_position };
        assert_eq!(fixture.finish_feed(), format_lines(first_position..END_POSITION));
    }
}

/// A known issue. The cursor is the same as after a whole read and a deletion while the feed was down.
#[test]
#[should_panic(expected = "the feed skipped positions 2 and 3")]
fn copy_and_deletion_around_a_kill_lose_no_line() {
    let fixture = Fixture::new();
    let mut file = fixture.run_feed(2).unwrap();
    let copy = fs::read_to_string(&fixture.path).unwrap();
    assert!(file.append_lines(format_lines(2..4).as_bytes(), 4, BLOCK).unwrap());
    drop(file);
    fs::remove_file(&fixture.path).unwrap();
    // A stop that names the positions is right too.
    match fixture.run_feed(END_POSITION) {
        Err(error) => assert!(error.to_string().contains("--resume-from"), "{error}"),
        Ok(_) => {
            let delivered = copy + &fs::read_to_string(&fixture.path).unwrap();
            assert_eq!(delivered, format_lines(0..END_POSITION), "the feed skipped positions 2 and 3");
        }
    }
}

#[test]
fn empty_file_of_an_earlier_rotation_repeats_nothing_after_a_released_cursor() {
    for (is_truncated, age_seconds) in [(false, 30), (false, 3600), (true, 30), (true, 3600)] {
        let fixture = Fixture::new();
        let empty_file = File::create(fixture.path.with_added_extension("1")).unwrap();
        empty_file.set_modified(std::time::SystemTime::now() - Duration::from_secs(age_seconds)).unwrap();
        fixture.run_feed(4).unwrap();
        fixture
            .edit_cursor(|cursor| (cursor.birth_us, cursor.start_us, cursor.is_running) = (None, 0, false));
        if is_truncated { fs::write(&fixture.path, "") } else { fs::remove_file(&fixture.path) }.unwrap();
        if is_truncated && age_seconds < 60 {
            fixture.assert_undecided("positions 0 to 3");
        } else {
            assert_eq!(fixture.finish_feed(), format_lines(4..END_POSITION), "{is_truncated} {age_seconds}");
        }
    }
}

#[test]
fn empty_file_of_a_later_rotation_repeats_no_synced_line_after_a_power_loss() {
    let fixture = Fixture::new();
    fixture.run_feed(4).unwrap();
    fixture.edit_cursor(|cursor| {
        (cursor.boot_id, cursor.synced) = (Some("earlier".into()), 3);
        cursor.time_us -= 1_000_000;
    });
    fs::write(fixture.path.with_added_extension("1"), "").unwrap();
    fs::remove_file(&fixture.path).unwrap();
    fixture.assert_undecided("positions 3 to 5");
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

#[test]
fn empty_file_of_a_rotation_directly_after_the_exit_is_no_copy() {
    for _ in 0..10 {
        let fixture = Fixture::new();
        let mut file = fixture.run_feed(3).unwrap();
        // A second write within one timer tick makes recent kernels use the precise clock.
        std::thread::sleep(std::time::Duration::from_millis(20));
        assert!(file.append_lines(format_lines(3..4).as_bytes(), 4, BLOCK).unwrap());
        file.close_files().unwrap();
        fs::write(fixture.path.with_added_extension("1"), "").unwrap();
        fs::remove_file(&fixture.path).unwrap();
        assert_eq!(fixture.finish_feed(), format_lines(4..END_POSITION));
    }
}
