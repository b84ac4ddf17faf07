//! Copies of the whole runs of the account history index: `history/NAME/PART`. The name determines every byte, so one run
//! serves every incarnation whose entries it matches.

use std::error::Error;
use std::ops::Range;

use super::{ArchiveSet, Member};
use crate::archive::Archive;
use crate::error::Result;

const PREFIX: &str = "history";
const PART_BYTES: u64 = 64 << 20;

/// Returns a range of the node's own copy of a run.
pub type ReadRun<'a> = &'a dyn Fn(Range<u64>) -> Result<Vec<u8>, Box<dyn Error>>;

fn format_part_name(offset: u64) -> String {
    format!("{:05}", offset / PART_BYTES)
}

fn format_part_path(name: &str, offset: u64) -> String {
    format!("{PREFIX}/{name}/{}", format_part_name(offset))
}

/// Divides `bytes` at the ends of the parts.
fn iter_parts(bytes: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let starts = (bytes.start / PART_BYTES * PART_BYTES..bytes.end).step_by(PART_BYTES as usize);
    starts.map(move |start| start.max(bytes.start)..bytes.end.min(start + PART_BYTES))
}

impl Archive {
    /// Returns `None` if a part is missing or too short.
    fn read_run(&self, name: &str, bytes: Range<u64>) -> Result<Option<Vec<u8>>> {
        let mut output = Vec::new();
        for Range { start, end } in iter_parts(bytes) {
            let range = start % PART_BYTES..start % PART_BYTES + (end - start);
            match self.store.read_ranges(&format_part_path(name, start), vec![range]) {
                Ok(parts) => output.extend_from_slice(&parts[0]),
                // An unmounted volume lacks every object.
                Err(error) if error.is_damage() => return self.check_descriptor().map(|()| None),
                Err(error) => return Err(error),
            }
        }
        Ok(Some(output))
    }

    fn write_part(&self, name: &str, offset: u64, bytes: Vec<u8>) -> Result<()> {
        self.check_descriptor()?;
        self.store.write_object(&format_part_path(name, offset), vec![bytes.into()])
    }

    /// Returns the parts of the runs that end at or below `position`.
    pub(crate) fn list_expired_runs(&self, position: u64) -> Result<Vec<String>> {
        let mut paths = Vec::new();
        for name in self.store.list_names(PREFIX)?.prefixes {
            if name
                .split('-')
                .nth(1)
                .and_then(|end| end.parse::<u64>().ok())
                .is_some_and(|end| end <= position)
            {
                let prefix = format!("{PREFIX}/{name}");
                paths.extend(
                    self.store.list_names(&prefix)?.objects.iter().map(|part| format!("{prefix}/{part}")),
                );
            }
        }
        Ok(paths)
    }
}

impl Member {
    fn write_missing_parts(&self, name: &str, length: u64, read: ReadRun) -> Result<(), Box<dyn Error>> {
        let archive = self.get_usable_archive()?;
        let stored_names = archive.store.list_names(&format!("{PREFIX}/{name}"))?.objects;
        for part in iter_parts(0..length).filter(|part| !stored_names.contains(&format_part_name(part.start)))
        {
            archive.write_part(name, part.start, read(part)?)?;
        }
        Ok(())
    }
}

impl ArchiveSet {
    /// Returns `bytes` of the run from the first archive whose copy `is_valid` accepts. Fails if none has one and any has
    /// not answered.
    pub fn read_run(
        &self,
        name: &str,
        bytes: Range<u64>,
        is_valid: &dyn Fn(&[u8]) -> bool,
    ) -> Result<Option<Vec<u8>>> {
        let mut first_error = None;
        for member in &self.members {
            match member.get_usable_archive().and_then(|archive| archive.read_run(name, bytes.clone())) {
                Ok(Some(bytes)) if is_valid(&bytes) => return Ok(Some(bytes)),
                result => first_error = first_error.or(result.err()),
            }
        }
        first_error.map_or(Ok(None), Err)
    }

    /// Writes the missing parts of a run of `length` bytes to the archives that the node writes.
    pub fn write_run(&self, name: &str, length: u64, read: ReadRun) -> Result<(), Box<dyn Error>> {
        let writers = self.members.iter().filter(|member| member.is_written);
        Vec::from_iter(writers.map(|member| member.write_missing_parts(name, length, read)))
            .into_iter()
            .collect()
    }

    /// Returns whether every archive has the node's bytes of the run. It replaces a wrong part in an archive that it writes.
    pub fn read_back_run(&self, name: &str, length: u64, read: ReadRun) -> Result<bool, Box<dyn Error>> {
        // From the last part, which a writer stores last.
        for part in Vec::from_iter(iter_parts(0..length)).into_iter().rev() {
            for member in &self.members {
                let archive = member.get_usable_archive()?;
                let mut stored = archive.read_run(name, part.clone())?;
                if stored.is_none() && !member.is_written {
                    return Ok(false);
                }
                let expected = read(part.clone())?;
                if member.is_written && stored.as_ref() != Some(&expected) {
                    archive.write_part(name, part.start, expected.clone())?;
                    stored = archive.read_run(name, part.clone())?;
                }
                if stored != Some(expected) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn range_is_divided_at_the_end_of_each_part() {
        let parts = Vec::from_iter(iter_parts(PART_BYTES - 3..2 * PART_BYTES + 5));
        assert_eq!(
            parts,
            [PART_BYTES - 3..PART_BYTES, PART_BYTES..2 * PART_BYTES, 2 * PART_BYTES..2 * PART_BYTES + 5]
        );
        assert_eq!(iter_parts(PART_BYTES..2 * PART_BYTES).count(), 1);
    }
}
