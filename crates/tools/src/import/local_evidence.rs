//! What the files beside the input say. Release 0.1.0 recorded its imports nowhere else.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Error, Result, bail};
use attestlog_client::Reader;
use attestlog_types::{Domain, Hash, ResultCode, TransferId};

use super::NEW_BATCH_ADVICE;
use super::batch::{Batch, BatchName, get_payment_key};
use super::input::InputRow;
use super::journal::{Heading, Journal, read_heading, read_journal};
use super::queries::{IdState, LOOKUP_ID_COUNT, look_up_ids};
use super::results::visit_results;

const JOURNAL_DOMAIN: Domain = Domain::new("attestlog/1/import-journal");

pub struct ImportPaths {
    pub input: PathBuf,
    pub results: PathBuf,
    pub journal: PathBuf,
}

/// The default has no evidence, as for a named batch.
#[derive(Default)]
pub struct LocalEvidence {
    source: Option<(ImportPaths, Heading)>,
    /// By row index, the ids in a journal of release 0.1.0.
    pub released_ids: Option<Vec<Option<TransferId>>>,
    /// Why the journal is unusable. It matters only if the ledger has no record of the batch.
    journal_error: Option<Error>,
}

impl LocalEvidence {
    /// Call it before reading the ledger, which has the batch before a concurrent import creates the journal.
    pub fn read(paths: ImportPaths, heading: Heading) -> Self {
        let (released_ids, journal_error) = match read_released_ids(&paths.journal, heading) {
            Ok(ids) => (ids, None),
            Err(error) => (None, Some(error)),
        };
        Self { source: Some((paths, heading)), released_ids, journal_error }
    }

    /// Identifies the batch of an import without `--batch`.
    pub fn identify_batch(&self, content_hash: Hash) -> Batch {
        let first_id = self.released_ids.iter().flatten().flatten().next();
        Batch {
            name: first_id.map_or(BatchName::Unnamed, |id| BatchName::Journal(*id)),
            content_hash,
            journal_hash: self.released_ids.as_ref().map(|ids| JOURNAL_DOMAIN.hash_value(ids)),
        }
    }

    /// Returns `None` instead of overwriting an unusable journal.
    pub fn open_journal(&self) -> Result<Option<Journal>> {
        let source = self.source.as_ref().filter(|_| self.journal_error.is_none());
        source.map(|(paths, heading)| Journal::open(&paths.journal, *heading)).transpose()
    }

    /// For a batch that the ledger has no record of: fails if a local file suggests that `rows` were paid.
    pub async fn check_unpaid(&self, reader: &Reader, rows: &[&InputRow]) -> Result<()> {
        let Some((paths, heading)) = &self.source else { return Ok(()) };
        if let Some(error) = &self.journal_error {
            bail!(
                "nothing was sent: cannot use the import journal {}: {error:#}. {NEW_BATCH_ADVICE}",
                paths.journal.display()
            );
        }
        let mut results_paths = BTreeSet::from([paths.results.clone()]);
        // Release 0.1.0 let a file under another name repeat rows, so its journal answers only for its own file.
        if self.released_ids.is_none() {
            for path in list_sibling_files(&paths.input)? {
                let name = path.to_string_lossy();
                if name.ends_with(".results.csv") {
                    results_paths.insert(path);
                } else if name.ends_with(".journal")
                    && read_heading(&path) == Some(Heading { has_batch_record: false, ..*heading })
                {
                    bail!(
                        "nothing was sent: the same rows were already imported with the journal {name}. \
                         To continue that import, pass it as --journal. {NEW_BATCH_ADVICE}"
                    );
                }
            }
        }
        self.check_results_files(reader, &results_paths, rows).await
    }

    /// The ids are looked up because a results file does not name its cluster.
    async fn check_results_files(
        &self,
        reader: &Reader,
        paths: &BTreeSet<PathBuf>,
        rows: &[&InputRow],
    ) -> Result<()> {
        let lines: HashMap<_, _> =
            rows.iter().map(|row| (get_payment_key(&row.operation), row.line)).collect();
        let own_ids: HashSet<_> = self.released_ids.iter().flatten().flatten().collect();
        for path in paths {
            let mut suspects = Vec::new();
            // A file that is not a results file is no evidence.
            let _ = visit_results(path, |result| {
                if let Some(line) = lines
                    .get(&result.key)
                    .filter(|_| !result.has_batch_record && !own_ids.contains(&result.id))
                {
                    suspects.push((result.id, *line));
                }
            });
            for suspects in suspects.chunks(LOOKUP_ID_COUNT) {
                let ids: Vec<_> = suspects.iter().map(|(id, _)| *id).collect();
                let advice =
                    || format!("the rows may repeat those in {}. {NEW_BATCH_ADVICE}", path.display());
                for ((id, line), state) in
                    suspects.iter().zip(look_up_ids(reader, &ids).await.with_context(advice)?)
                {
                    let status = match state {
                        IdState::Logged(receipt) if receipt.get_entry().result == ResultCode::Committed => {
                            "paid"
                        }
                        IdState::Open => "sent",
                        IdState::Logged(_) | IdState::Expired => continue,
                    };
                    bail!(
                        "nothing more was sent: line {line} was already {status} with id {id}; {}",
                        advice()
                    );
                }
            }
        }
        Ok(())
    }
}

fn read_released_ids(path: &Path, heading: Heading) -> Result<Option<Vec<Option<TransferId>>>> {
    if !path.try_exists()? {
        return Ok(None);
    }
    let contents = read_journal(&fs::File::open(path)?, heading)?;
    match contents.heading {
        Some(heading) if heading.has_batch_record => Ok(None),
        Some(_) if !contents.is_torn && contents.ids.iter().any(Option::is_some) => Ok(Some(contents.ids)),
        _ => bail!("it is empty or truncated, so some rows may have been paid; restore it"),
    }
}

/// Lists the directory of `path` and, for a symbolic link, that of its target.
fn list_sibling_files(path: &Path) -> Result<BTreeSet<PathBuf>> {
    let mut siblings = BTreeSet::new();
    // A pipe has no canonical path.
    for path in [std::path::absolute(path), path.canonicalize()].into_iter().flatten() {
        let Some(directory) = path.parent() else { continue };
        for entry in
            fs::read_dir(directory).with_context(|| format!("cannot list {}", directory.display()))?
        {
            siblings.insert(entry?.path());
        }
    }
    siblings.retain(|path| path.is_file());
    Ok(siblings)
}
