//! Decides where a feed continues after a rotation has emptied or removed its output.
//!
//! The rotated file is more exact than the cursor: a kill can fall between a write and the cursor's update, a power
//! loss can drop written lines, and a truncation or deletion drops those written since the copy.

use std::fs::{self, File, Metadata};
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::Result;
use attestlog_config::files::{follow_symlinks, get_parent};
use flate2::read::MultiGzDecoder;

use super::cursor::{Cursor, get_birth_time_us, get_change_time_us, get_modification_time_us};
use super::lines::{EXCERPT_BYTES, parse_position, read_first_position, read_tail};

/// Where no file shows it, a rotation is assumed to take at most this long.
pub const MAX_ROTATION_US: u64 = 60_000_000;
/// A rotation renames and compresses files while they are listed.
const MAX_LISTING_COUNT: usize = 3;

#[derive(Debug, PartialEq)]
pub enum RotatedEnd {
    /// The position after the last line of the rotated output.
    Known(u64),
    /// The rotated output has the entries before `min_position`, and may have later ones.
    Undecided { min_position: u64, cause: String },
}

/// A file that begins like the rotated output.
struct Candidate {
    path: PathBuf,
    end_position: u64,
    relation: Relation,
    modification_time_us: u64,
    /// Differs for gzip, which copies the modification time from before it reads.
    completion_time_us: u64,
}

/// What connects a file with the output `feed.jsonl`, the weakest evidence first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Relation {
    /// It may also be an excerpt, or the file of another feed.
    ContentOnly,
    /// Such as `feed-2027-01-09.jsonl`.
    NumberedStem,
    /// Such as `feed.jsonl.1` or `feed.jsonl.gz`.
    NumberedName,
    SameInode,
}

/// `truncation_time_us` is set if the output is still the file that `cursor` describes.
pub fn find_rotated_end(
    output_path: &Path,
    cursor: &Cursor,
    truncation_time_us: Option<u64>,
) -> Result<RotatedEnd> {
    let mut candidates = list_candidates(output_path, cursor);
    let target_path = follow_symlinks(output_path)?;
    if target_path != output_path {
        candidates.extend(list_candidates(&target_path, cursor));
    }
    let is_recent = |copy: &Candidate| copy.completion_time_us + MAX_ROTATION_US >= cursor.time_us;
    // Without `start_us`, an empty file may be from any earlier rotation.
    let is_undated = |copy: &Candidate| cursor.start_us == 0 && copy.end_position == cursor.first;
    // A truncation implies a copy. A removal does not, so an old or short file is then a backup or an excerpt.
    candidates.retain(|copy| {
        let is_excerpt = copy.relation == Relation::ContentOnly && copy.modification_time_us > cursor.time_us;
        // A copy from after the last write has that write, unless the two overlapped.
        let is_later_rotation = copy.modification_time_us > cursor.time_us
            && (!cursor.is_running || copy.end_position == cursor.first)
            && (!cursor.may_have_lost_writes() || copy.end_position < cursor.synced);
        let is_earlier_rotation = is_undated(copy) && !(truncation_time_us.is_some() && is_recent(copy));
        copy.relation == Relation::SameInode
            || copy.end_position >= cursor.written
            || !is_later_rotation
                && !is_earlier_rotation
                && (truncation_time_us.is_some() || is_recent(copy) && !is_excerpt)
    });
    let Some(best) = candidates.iter().max_by_key(|copy| (copy.relation, copy.end_position)) else {
        return Ok(decide_from_cursor(output_path, cursor, truncation_time_us));
    };
    let is_rival = |other: &&Candidate| match best.relation {
        Relation::SameInode => false,
        Relation::ContentOnly => other.end_position != best.end_position && is_recent(other),
        _ => other.end_position > best.end_position && !is_recent(best),
    };
    let is_certain_copy = match best.relation {
        Relation::SameInode => true,
        Relation::ContentOnly => truncation_time_us.is_some() && is_recent(best),
        _ => !is_undated(best) && (cursor.is_running || is_recent(best)),
    };
    Ok(if let Some(rival) = candidates.iter().filter(is_rival).min_by_key(|copy| copy.end_position) {
        RotatedEnd::Undecided {
            min_position: best.end_position.min(rival.end_position),
            cause: format!("both {} and {} may be its copy", best.path.display(), rival.path.display()),
        }
    } else if best.end_position < cursor.written && !is_certain_copy {
        let cause = format!("{} may be its only copy, or an excerpt", best.path.display());
        RotatedEnd::Undecided { min_position: best.end_position, cause }
    } else {
        RotatedEnd::Known(best.end_position)
    })
}

fn decide_from_cursor(output_path: &Path, cursor: &Cursor, truncation_time_us: Option<u64>) -> RotatedEnd {
    let create_undecided =
        |min_position, cause: &str| RotatedEnd::Undecided { min_position, cause: cause.into() };
    if cursor.may_have_lost_writes() {
        // A file without a synced byte is empty after a power loss, also without a rotation.
        if truncation_time_us.is_some() && cursor.synced_bytes == 0 {
            return RotatedEnd::Known(cursor.synced);
        }
        return create_undecided(cursor.synced, "the machine stopped before the feed had synced it");
    }
    if cursor.is_moved && cursor.written > cursor.first {
        return create_undecided(
            cursor.first,
            "the feed wrote to it after a program had read it, and then it was deleted",
        );
    }
    if let Some(time_us) = truncation_time_us.filter(|_| cursor.is_running && cursor.written > cursor.first) {
        if time_us <= cursor.time_us + MAX_ROTATION_US {
            return create_undecided(
                cursor.first,
                "it was truncated while the feed wrote, and no copy is beside it",
            );
        }
        let (name, first, last) = (output_path.display(), cursor.first, cursor.written - 1);
        tracing::warn!("{name} was truncated, and no copy beside it confirms positions {first} to {last}");
    }
    // The first write to a file that is still empty has not happened.
    let is_unwritten = truncation_time_us.is_some() && cursor.written == cursor.first;
    if cursor.pending > cursor.written && !is_unwritten {
        return create_undecided(cursor.written, "the feed was killed during a write");
    }
    RotatedEnd::Known(cursor.written)
}

fn list_candidates(output_path: &Path, cursor: &Cursor) -> Vec<Candidate> {
    let get_name = |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let (output_name, mut candidates) = (get_name(output_path), Vec::new());
    for _ in 0..MAX_LISTING_COUNT {
        let entries = fs::read_dir(get_parent(output_path)).into_iter().flatten().flatten();
        let paths: Vec<_> = entries.map(|entry| (get_name(&entry.path()), entry.path())).collect();
        let feed_names = paths.iter().filter_map(|(name, _)| name.strip_suffix(".cursor"));
        let other_feed_names: Vec<_> = feed_names.filter(|name| *name != output_name).collect();
        let mut is_complete = true;
        candidates.clear();
        for (name, path) in paths.iter().filter(|(name, _)| *name != output_name) {
            let relation = compare_names(name, &output_name);
            if other_feed_names.iter().all(|other| compare_names(name, other) <= relation && name != other) {
                match read_candidate(path, relation, cursor) {
                    Ok(candidate) => candidates.extend(candidate),
                    Err(error) => is_complete &= error.kind() != io::ErrorKind::NotFound,
                }
            }
        }
        if is_complete {
            break;
        }
    }
    candidates
}

fn compare_names(name: &str, output_name: &str) -> Relation {
    let name = name.strip_suffix(".gz").unwrap_or(name);
    // A separator and a counter or a time.
    let is_number = |text: &str| {
        !text.starts_with(char::is_alphanumeric)
            && text.chars().all(|character| !character.is_alphabetic() || "TZ".contains(character))
    };
    let (stem, extension) = output_name.split_at(output_name.rfind('.').unwrap_or(output_name.len()));
    if name.strip_prefix(output_name).is_some_and(is_number) {
        Relation::NumberedName
    } else if name.strip_prefix(stem).and_then(|rest| rest.strip_suffix(extension)).is_some_and(is_number) {
        Relation::NumberedStem
    } else {
        Relation::ContentOnly
    }
}

fn read_candidate(path: &Path, name_relation: Relation, cursor: &Cursor) -> io::Result<Option<Candidate>> {
    let Some(metadata) = Some(fs::metadata(path)?).filter(Metadata::is_file) else { return Ok(None) };
    let relation = if cursor.describes_file(&metadata) { Relation::SameInode } else { name_relation };
    let modification_time_us = get_modification_time_us(&metadata);
    // A copy may keep the output's modification time, or overwrite an older file.
    let copy_time_us =
        modification_time_us.max(get_birth_time_us(&metadata).unwrap_or(get_change_time_us(&metadata)));
    if relation != Relation::SameInode && copy_time_us < cursor.start_us {
        return Ok(None);
    }
    let file = File::open(path)?;
    let is_compressed = path.extension().is_some_and(|extension| extension == "gz");
    let completion_time_us = if is_compressed { get_change_time_us(&metadata) } else { modification_time_us };
    let end_position = if is_compressed {
        read_compressed_end(&file, cursor.first)?
    } else {
        let tail = read_tail(&file)?;
        find_end_position(read_first_position(&file), &tail, cursor.first)
    };
    let is_possible = |end_position: &u64| match relation {
        Relation::SameInode => *end_position > cursor.first || cursor.birth_us.is_some(),
        Relation::ContentOnly => (cursor.first + 1..=cursor.pending).contains(end_position),
        _ => *end_position <= cursor.pending || cursor.may_have_lost_writes(),
    };
    let create_candidate = |end_position| Candidate {
        path: path.into(),
        end_position,
        relation,
        modification_time_us,
        completion_time_us,
    };
    let is_other_output = || {
        relation != Relation::SameInode && matches!(file.try_lock_shared(), Err(fs::TryLockError::WouldBlock))
    };
    Ok(end_position.filter(|position| is_possible(position) && !is_other_output()).map(create_candidate))
}

/// Returns the position after the last complete line of a file, if it can be a prefix of the lines from
/// `expected_position`. `tail` starts with its last complete line, if it has any.
fn find_end_position(first_position: Option<u64>, tail: &[u8], expected_position: u64) -> Option<u64> {
    if first_position == Some(expected_position) {
        return parse_position(tail)?.checked_add(1);
    }
    (!tail.contains(&b'\n') && matches!(tail, [] | [b'{', ..])).then_some(expected_position)
}

fn read_compressed_end(file: &File, expected_position: u64) -> io::Result<Option<u64>> {
    let mut reader = BufReader::with_capacity(1 << 16, MultiGzDecoder::new(file));
    let mut read_line = |line: &mut Vec<u8>| {
        line.clear();
        reader.by_ref().take(EXCERPT_BYTES).read_until(b'\n', line).map(|_| line.ends_with(b"\n"))
    };
    let (mut last_line, mut line) = (Vec::new(), Vec::new());
    read_line(&mut last_line)?;
    let first_position = parse_position(&last_line);
    while first_position == Some(expected_position) && read_line(&mut line)? {
        std::mem::swap(&mut last_line, &mut line);
    }
    Ok(find_end_position(first_position, &last_line, expected_position))
}
