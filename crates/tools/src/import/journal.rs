//! The durable record of which id each row was sent with. It is what makes a repeated import safe.
//!
//! Each line is a checksum and a JSON object: first a `Heading`, then one `Assignment` for each envelope.
//! An id is on disk before it is sent, and a row gets another only after its id is proven expired.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use attestlog_client::generate_id;
use attestlog_types::{Domain, Hash, TransferId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const CHECKSUM_DOMAIN: Domain = Domain::new("attestlog/1/import-line");

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Heading {
    pub cluster_id: Hash,
    pub rows_digest: Hash,
    pub row_count: usize,
}

#[derive(Serialize, Deserialize)]
struct Assignment {
    /// Row indexes with their ids. A later assignment replaces an earlier one.
    ids: Vec<(usize, TransferId)>,
}

pub struct Journal {
    path: PathBuf,
    file: File,
    /// By row index.
    ids: Vec<Option<TransferId>>,
}

impl Journal {
    /// Opens or creates the journal, and locks it. Fails if it belongs to other rows or another cluster.
    pub fn open(path: &Path, heading: Heading) -> Result<Self> {
        let open_journal = || {
            let file = File::options().read(true).append(true).create(true).open(path)?;
            file.try_lock().context("another import is using it")?;
            let mut journal = Self { path: path.to_owned(), file, ids: vec![None; heading.row_count] };
            let length = journal.load_lines(heading)?;
            // A line without its line break was never synced, so its ids were never sent.
            journal.file.set_len(length)?;
            if length == 0 {
                journal.append_line(&heading)?;
            }
            // An earlier run may have been killed between a write and its sync.
            journal.file.sync_all()?;
            File::open(path.canonicalize()?.parent().context("it has no parent directory")?)?.sync_all()?;
            anyhow::Ok(journal)
        };
        open_journal().with_context(|| format!("cannot use the import journal {}", path.display()))
    }

    pub fn get_id(&self, row_index: usize) -> Option<TransferId> {
        self.ids[row_index]
    }

    /// Gives the rows new ids, and returns once those are on disk.
    pub fn assign_ids(&mut self, row_indexes: &[usize]) -> Result<()> {
        // One time for all, so that an envelope's rows expire together and a linked group stays whole.
        let time_ms = generate_id().get_time_ms();
        let ids =
            row_indexes.iter().map(|index| (*index, TransferId::new(time_ms, rand::random()))).collect();
        let assignment = Assignment { ids };
        (self.append_line(&assignment).and_then(|()| Ok(self.file.sync_data()?)))
            .with_context(|| format!("cannot write the import journal {}", self.path.display()))?;
        self.apply_assignment(assignment)
    }

    /// Returns the length of the complete lines.
    fn load_lines(&mut self, expected: Heading) -> Result<u64> {
        let mut reader = BufReader::new(self.file.try_clone()?);
        let (mut line, mut length) = (Vec::new(), 0);
        while reader.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
            let describe_damage =
                || format!("it is damaged at byte {length}, so some rows may have been paid");
            if length == 0 {
                check_heading(parse_line(&line).with_context(describe_damage)?, expected)?;
            } else {
                self.apply_assignment(parse_line(&line).with_context(describe_damage)?)?;
            }
            length += line.len() as u64;
            line.clear();
        }
        Ok(length)
    }

    fn apply_assignment(&mut self, assignment: Assignment) -> Result<()> {
        for (index, id) in assignment.ids {
            *self.ids.get_mut(index).with_context(|| format!("row {index} does not exist"))? = Some(id);
        }
        Ok(())
    }

    fn append_line(&mut self, value: &impl Serialize) -> Result<()> {
        let text = serde_json::to_string(value)?;
        Ok(self
            .file
            .write_all(format!("{} {text}\n", CHECKSUM_DOMAIN.hash_bytes(text.as_bytes())).as_bytes())?)
    }
}

fn parse_line<T: DeserializeOwned>(line: &[u8]) -> Option<T> {
    let (checksum, text) = str::from_utf8(line).ok()?.trim_end().split_once(' ')?;
    let is_intact = checksum.parse() == Ok(CHECKSUM_DOMAIN.hash_bytes(text.as_bytes()));
    serde_json::from_str(text).ok().filter(|_| is_intact)
}

fn check_heading(actual: Heading, expected: Heading) -> Result<()> {
    ensure!(actual.cluster_id == expected.cluster_id, "it belongs to the cluster {}", actual.cluster_id);
    ensure!(
        actual == expected,
        "the input's rows changed after its import began, and sending them all would pay some twice; \
         restore the input to finish that import, and put new or corrected rows in a file of another name"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADING: Heading = Heading { cluster_id: Hash([1; 32]), rows_digest: Hash([2; 32]), row_count: 3 };

    fn list_ids(journal: &Journal) -> Vec<Option<TransferId>> {
        (0..HEADING.row_count).map(|index| journal.get_id(index)).collect()
    }

    #[test]
    fn crash_at_any_byte_keeps_every_complete_assignment() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut journal = Journal::open(file.path(), HEADING).unwrap();
        let mut states = vec![(0, list_ids(&journal))];
        for row_indexes in [&[0, 1][..], &[1, 2]] {
            journal.assign_ids(row_indexes).unwrap();
            states.push((file.as_file().metadata().unwrap().len() as usize, list_ids(&journal)));
        }
        drop(journal);
        let contents = std::fs::read(&file).unwrap();
        for length in (0..=contents.len()).rev().step_by(7) {
            std::fs::write(&file, &contents[..length]).unwrap();
            let (_, expected) = states.iter().rfind(|(end, _)| *end <= length).unwrap();
            let mut journal = Journal::open(file.path(), HEADING).unwrap();
            assert_eq!(list_ids(&journal), *expected, "crash after {length} bytes");
            journal.assign_ids(&[2]).unwrap();
            let expected = list_ids(&journal);
            drop(journal);
            assert_eq!(list_ids(&Journal::open(file.path(), HEADING).unwrap()), expected);
        }
    }

    #[test]
    fn refuses_a_locked_foreign_or_damaged_journal() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let get_error = |heading| format!("{:#}", Journal::open(file.path(), heading).err().unwrap());
        let mut journal = Journal::open(file.path(), HEADING).unwrap();
        journal.assign_ids(&[0]).unwrap();
        assert!(get_error(HEADING).contains("another import"));
        drop(journal);
        assert!(get_error(Heading { cluster_id: Hash::ZERO, ..HEADING }).contains("belongs to the cluster"));
        assert!(get_error(Heading { rows_digest: Hash::ZERO, ..HEADING }).contains("rows changed"));
        std::fs::write(&file, std::fs::read_to_string(&file).unwrap().replace("[[0,", "[[1,")).unwrap();
        assert!(get_error(HEADING).contains("damaged"));
    }
}
