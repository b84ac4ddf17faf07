//! Reads the ends of a feed file.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek, SeekFrom};
use std::os::unix::fs::FileExt;

use serde::Deserialize;

/// More than two lines, each under 500 bytes.
pub const EXCERPT_BYTES: u64 = 4096;

fn read_excerpt(file: &File, offset: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; EXCERPT_BYTES as usize];
    let length = file.read_at(&mut bytes, offset)?;
    bytes.truncate(length);
    Ok(bytes)
}

/// Returns the last complete line, if any, and the partial one after it.
pub fn read_tail(file: &File) -> io::Result<Vec<u8>> {
    let mut tail = read_excerpt(file, file.metadata()?.len().saturating_sub(EXCERPT_BYTES))?;
    let line_start =
        (0..tail.len()).rev().filter(|index| tail[*index] == b'\n').nth(1).map_or(0, |index| index + 1);
    Ok(tail.split_off(line_start))
}

pub fn read_first_position(file: &File) -> Option<u64> {
    parse_position(&read_excerpt(file, 0).ok()?)
}

/// Returns the position in the first line of `lines`, if that line is a complete entry.
pub fn parse_position(lines: &[u8]) -> Option<u64> {
    #[derive(Deserialize)]
    struct Line {
        position: u64,
    }
    let length = lines.iter().position(|byte| *byte == b'\n')?;
    Some(serde_json::from_slice::<Line>(&lines[..length]).ok()?.position)
}

/// After a power loss, unsynced ranges of a file can read as zero bytes. Truncates `file` at the first of
/// them at or after `offset`.
pub fn truncate_at_hole(file: &File, offset: u64) -> io::Result<()> {
    let (mut reader, length) = (BufReader::with_capacity(1 << 16, file), file.metadata()?.len());
    let offset = reader.seek(SeekFrom::Start(offset.min(length.saturating_sub(EXCERPT_BYTES))))?;
    let last_offset = (offset + reader.skip_until(0)? as u64).saturating_sub(1);
    if read_excerpt(file, last_offset)?.first() == Some(&0) { file.set_len(last_offset) } else { Ok(()) }
}
