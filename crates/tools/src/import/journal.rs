//! The local record of which id each row was sent with, and of which rows a path held.
//!
//! Each line is a checksum and a JSON object: first a `Heading`, then one `Assignment` for each envelope.
//! An id is on disk before it is sent, and a row gets another only after its id is proven expired.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use attestlog_config::files::PRIVATE_MODE;
use attestlog_types::{Domain, Hash, TransferId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const CHECKSUM_DOMAIN: Domain = Domain::new("attestlog/1/import-line");
const MAX_HEADING_BYTES: u64 = 1024;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Heading {
    pub cluster_id: Hash,
    pub rows_digest: Hash,
    pub row_count: usize,
    /// The ledger determines the ids. False for accounts, and absent in a journal of release 0.1.0.
    pub has_batch_record: Option<bool>,
}

#[derive(Serialize, Deserialize)]
struct Assignment {
    /// Row indexes with their ids. A later assignment replaces an earlier one.
    ids: Vec<(usize, TransferId)>,
}

pub struct Journal {
    path: PathBuf,
    file: File,
    /// By row index, as of `open`.
    pub ids: Vec<Option<TransferId>>,
}

pub struct JournalContents {
    pub heading: Option<Heading>,
    /// By row index.
    pub ids: Vec<Option<TransferId>>,
    /// The last line is incomplete.
    pub is_torn: bool,
    /// The length of the intact lines, without the last line break.
    intact_length: u64,
}

impl Journal {
    /// Opens or creates the journal, and locks it. Fails if it belongs to other rows or another cluster.
    pub fn open(path: &Path, heading: Heading) -> Result<Self> {
        let open_journal = || {
            let file = File::options().read(true).append(true).create(true).mode(PRIVATE_MODE).open(path)?;
            file.try_lock().context("another import is using it")?;
            let contents = read_journal(&file, heading)?;
            let mut journal = Self { path: path.to_owned(), file, ids: contents.ids };
            journal.file.set_len(contents.intact_length)?;
            match contents.heading {
                Some(_) => journal.file.write_all(b"\n")?,
                None => journal.append_line(&heading)?,
            }
            // An earlier run may have been killed between a write and its sync.
            journal.file.sync_all()?;
            File::open(path.canonicalize()?.parent().context("it has no parent directory")?)?.sync_all()?;
            anyhow::Ok(journal)
        };
        open_journal().with_context(|| format!("cannot use the import journal {}", path.display()))
    }

    /// Returns once `ids`, each with its row index, are on disk.
    pub fn record_ids(&mut self, ids: &[(usize, TransferId)]) -> Result<()> {
        (self.append_line(&Assignment { ids: ids.to_vec() }).and_then(|()| Ok(self.file.sync_data()?)))
            .with_context(|| format!("cannot write the import journal {}", self.path.display()))
    }

    fn append_line(&mut self, value: &impl Serialize) -> Result<()> {
        let text = serde_json::to_string(value)?;
        Ok(self
            .file
            .write_all(format!("{} {text}\n", CHECKSUM_DOMAIN.hash_bytes(text.as_bytes())).as_bytes())?)
    }
}

/// Fails if the journal is damaged before its last line, or belongs to other rows or another cluster.
pub fn read_journal(file: &File, expected: Heading) -> Result<JournalContents> {
    let ids = vec![None; expected.row_count];
    let mut contents = JournalContents { heading: None, ids, is_torn: false, intact_length: 0 };
    let (mut reader, mut line, mut offset) = (BufReader::new(file), Vec::new(), 0);
    while reader.read_until(b'\n', &mut line)? > 0 {
        let has_line_break = line.ends_with(b"\n");
        if let Some(heading) = (offset == 0).then(|| parse_line(&line)).flatten() {
            check_heading(heading, expected)?;
            contents.heading = Some(heading);
        } else if let Some(Assignment { ids }) = (offset > 0).then(|| parse_line(&line)).flatten() {
            for (index, id) in ids {
                *contents.ids.get_mut(index).with_context(|| format!("row {index} does not exist"))? =
                    Some(id);
            }
        } else {
            ensure!(!has_line_break, "it is damaged at byte {offset}, so some rows may have been paid");
            contents.is_torn = true;
            break;
        }
        offset += line.len() as u64;
        contents.intact_length = offset - u64::from(has_line_break);
        line.clear();
    }
    Ok(contents)
}

/// Returns `None` if `path` is not a readable journal.
pub fn read_heading(path: &Path) -> Option<Heading> {
    let mut line = Vec::new();
    BufReader::new(File::open(path).ok()?.take(MAX_HEADING_BYTES)).read_until(b'\n', &mut line).ok()?;
    parse_line(&line)
}

fn parse_line<T: DeserializeOwned>(line: &[u8]) -> Option<T> {
    let (checksum, text) = str::from_utf8(line).ok()?.trim_end().split_once(' ')?;
    let is_intact = checksum.parse() == Ok(CHECKSUM_DOMAIN.hash_bytes(text.as_bytes()));
    serde_json::from_str(text).ok().filter(|_| is_intact)
}

fn check_heading(actual: Heading, expected: Heading) -> Result<()> {
    ensure!(actual.cluster_id == expected.cluster_id, "it belongs to the cluster {}", actual.cluster_id);
    ensure!(
        actual.rows_digest == expected.rows_digest,
        "the input's rows changed after its import began, and sending them all would pay some twice; \
         restore the input to finish that import, and put new or corrected rows in a file of another name"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADING: Heading = Heading {
        cluster_id: Hash([1; 32]),
        rows_digest: Hash([2; 32]),
        row_count: 3,
        has_batch_record: Some(false),
    };

    #[test]
    fn crash_at_any_byte_keeps_every_complete_assignment() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut journal = Journal::open(file.path(), HEADING).unwrap();
        let (mut ids, mut states) = (vec![None; 3], vec![(0, vec![None; 3])]);
        for (time_ms, indexes) in [(1, [0, 1]), (2, [1, 2])] {
            let assignment = indexes.map(|index| (index, TransferId::new(time_ms, index as u128)));
            journal.record_ids(&assignment).unwrap();
            assignment.iter().for_each(|(index, id)| ids[*index] = Some(*id));
            // A line is complete without its line break.
            states.push((file.as_file().metadata().unwrap().len() as usize - 1, ids.clone()));
        }
        drop(journal);
        let contents = std::fs::read(&file).unwrap();
        for length in (0..=contents.len()).step_by(7).chain(states.iter().map(|(end, _)| *end)) {
            std::fs::write(&file, &contents[..length]).unwrap();
            let mut expected = states.iter().rfind(|(end, _)| *end <= length).unwrap().1.clone();
            let mut journal = Journal::open(file.path(), HEADING).unwrap();
            assert_eq!(journal.ids, expected, "crash after {length} bytes");
            journal.record_ids(&[(2, *expected[2].insert(TransferId::new(3, 0)))]).unwrap();
            drop(journal);
            assert_eq!(Journal::open(file.path(), HEADING).unwrap().ids, expected);
        }
    }

    #[test]
    fn refuses_a_locked_foreign_or_damaged_journal() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let get_error = |heading| format!("{:#}", Journal::open(file.path(), heading).err().unwrap());
        let mut journal = Journal::open(file.path(), HEADING).unwrap();
        journal.record_ids(&[(0, TransferId::new(1, 0))]).unwrap();
        assert!(get_error(HEADING).contains("another import"));
        drop(journal);
        assert!(get_error(Heading { cluster_id: Hash::ZERO, ..HEADING }).contains("belongs to the cluster"));
        assert!(get_error(Heading { rows_digest: Hash::ZERO, ..HEADING }).contains("rows changed"));
        std::fs::write(&file, std::fs::read_to_string(&file).unwrap().replace("[[0,", "[[1,")).unwrap();
        assert!(get_error(HEADING).contains("damaged"));
    }
}
