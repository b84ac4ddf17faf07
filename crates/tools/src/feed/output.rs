//! The feed's destination. A file is its own cursor, so no crash can separate the two.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use attestlog_types::Header;
use serde::Deserialize;

/// More than two lines, each under 500 bytes.
const TAIL_BYTES: u64 = 4096;

pub struct FeedOutput {
    name: String,
    writer: Box<dyn Write>,
    /// The file's last complete line and any partial one after it. The feed produces these bytes again and
    /// skips them, which completes a torn line and exposes a file from another log.
    overlap: Vec<u8>,
}

impl FeedOutput {
    pub fn new_stdout() -> Self {
        Self { name: "standard output".into(), writer: Box::new(io::stdout()), overlap: Vec::new() }
    }

    pub fn open_file(path: &Path) -> Result<Self> {
        let name = path.display().to_string();
        let mut file = (File::options().read(true).append(true).create(true).open(path))
            .with_context(|| format!("cannot open {name}"))?;
        file.try_lock().with_context(|| format!("cannot lock {name}; another feed may be writing it"))?;
        file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(TAIL_BYTES)))?;
        let mut tail = Vec::new();
        file.read_to_end(&mut tail)?;
        let mut line_ends = (0..tail.len()).rev().filter(|index| tail[*index] == b'\n');
        let overlap = tail[line_ends.nth(1).map_or(0, |index| index + 1)..].to_vec();
        Ok(Self { name, writer: Box::new(file), overlap })
    }

    /// Returns the position from which to produce lines again, if the file has a complete line.
    pub fn get_resume_position(&self, head: &Header) -> Result<Option<u64>> {
        #[derive(Deserialize)]
        struct Line {
            position: u64,
        }
        let Some(length) = self.overlap.iter().position(|byte| *byte == b'\n') else { return Ok(None) };
        let Line { position } = serde_json::from_slice(&self.overlap[..length])
            .with_context(|| format!("the last line of {} is not a feed entry", self.name))?;
        let end_position = head.get_end_position();
        ensure!(
            position < end_position,
            "{} ends at position {position}, but this cluster's log has {end_position} entries",
            self.name
        );
        Ok(Some(position))
    }

    pub fn write_lines(&mut self, lines: &[u8]) -> Result<()> {
        let (repeated, new) = lines.split_at(self.overlap.len().min(lines.len()));
        ensure!(
            self.overlap.starts_with(repeated),
            "the end of {} does not match this cluster's log",
            self.name
        );
        self.overlap.drain(..repeated.len());
        let result = self.writer.write_all(new).and_then(|()| self.writer.flush());
        result.with_context(|| format!("cannot write {}", self.name))
    }
}

#[cfg(test)]
mod tests {
    use attestlog_types::testing::TestCluster;

    use super::*;

    const LINES: [&str; 3] = ["{\"position\":0}\n", "{\"position\":1}\n", "{\"position\":2}\n"];

    fn resume_feed(path: &Path) -> Result<()> {
        let head = Header { first_position: 3, ..*TestCluster::new(&[1], 1, 1).genesis.get_header() };
        let mut output = FeedOutput::open_file(path)?;
        let position = output.get_resume_position(&head)?.unwrap_or(0);
        LINES[position as usize..].iter().try_for_each(|line| output.write_lines(line.as_bytes()))
    }

    #[test]
    fn resumes_after_a_crash_at_any_byte() {
        let (file, expected) = (tempfile::NamedTempFile::new().unwrap(), LINES.concat());
        for length in 0..=expected.len() {
            std::fs::write(&file, &expected[..length]).unwrap();
            resume_feed(file.path()).unwrap();
            assert_eq!(std::fs::read_to_string(&file).unwrap(), expected, "crash after {length} bytes");
        }
    }

    #[test]
    fn leaves_a_foreign_file_unchanged() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for contents in ["{\"position\":1,\"other\":1}\n", "{\"position\":3}\n", "notes\n", "notes"] {
            std::fs::write(&file, contents).unwrap();
            assert!(resume_feed(file.path()).is_err(), "{contents}");
            assert_eq!(std::fs::read_to_string(&file).unwrap(), contents);
        }
    }
}
