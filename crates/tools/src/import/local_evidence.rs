//! What the files beside the input say. Release 0.1.0 recorded its imports nowhere else.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Error, Result, anyhow, bail};
use attestlog_types::{Domain, Hash, OperationKind, ResultCode, TransferId};

use super::NEW_BATCH_ADVICE;
use super::batch::{Batch, BatchName, Lease, get_payment_key};
use super::journal::{Heading, Journal, JournalContents, read_heading, read_journal};
use super::overlap::Overlap;
use super::queries::{IdState, LOOKUP_ID_COUNT, look_up_ids};
use super::record::BatchStore;
use super::released_scan::scan_released_blocks;
use super::results::visit_released_results;

const JOURNAL_DOMAIN: Domain = Domain::new("attestlog/1/import-journal");
const TRUNCATION_PROBLEM: &str = "it is empty or truncated, so some rows may have been paid; restore it";

pub struct ImportPaths {
    pub input: PathBuf,
    pub results: PathBuf,
    pub journal: PathBuf,
}

pub struct LocalEvidence {
    paths: ImportPaths,
    heading: Heading,
    /// By row index, the ids in the journal of release 0.1.0 that this import continues.
    pub released_ids: Option<Vec<Option<TransferId>>>,
    /// Why the journal is unusable. It matters only if the ledger has no record of the batch.
    journal_error: Option<Error>,
}

impl LocalEvidence {
    /// Call it before reading the ledger, which has the batch before a concurrent import creates the journal.
    /// A batch with a name continues no journal.
    pub fn read(paths: ImportPaths, heading: Heading, is_named: bool) -> Self {
        let (released_ids, journal_error) =
            match if is_named { Ok(None) } else { read_released_ids(&paths.journal, heading) } {
                Ok(ids) => (ids, None),
                Err(error) => (None, Some(error)),
            };
        Self { paths, heading, released_ids, journal_error }
    }

    /// Identifies the batch of an import without `--batch`.
    pub fn identify_batch(&self, content_hash: Hash) -> Batch {
        Batch {
            name: self.released_ids.as_deref().map_or(BatchName::Unnamed, name_journal),
            content_hash,
            journal_hash: self.released_ids.as_ref().map(|ids| JOURNAL_DOMAIN.hash_value(ids)),
        }
    }

    /// Returns `None` instead of overwriting an unusable journal.
    pub fn open_journal(&self) -> Result<Option<Journal>> {
        self.journal_error.is_none().then(|| Journal::open(&self.paths.journal, self.heading)).transpose()
    }

    /// For a batch that the ledger has no record of.
    pub fn check_journal(&self) -> Result<()> {
        let Some(error) = &self.journal_error else { return Ok(()) };
        bail!(
            "nothing was sent: cannot use the import journal {}: {error:#}. {NEW_BATCH_ADVICE}",
            self.paths.journal.display()
        )
    }

    /// Adds what release 0.1.0 paid from `min_time_ms` on, and at any time in an import that this one would continue.
    /// `copy_leases` record imports of the same rows by that release. They do not say which rows it paid, or when.
    pub async fn add_payments(
        &self,
        store: &BatchStore,
        min_time_ms: u64,
        mut copy_leases: Vec<Lease>,
        overlap: &mut Overlap<'_>,
    ) -> Result<()> {
        // Release 0.1.0 let a file repeat the rows of earlier ones, so a continued journal is compared only with later ones.
        let own_ids: HashSet<_> = self.released_ids.iter().flatten().flatten().collect();
        let own_start_ms = own_ids.iter().map(|id| id.get_time_ms()).min().unwrap_or(0);
        let min_time_ms = min_time_ms.max(own_start_ms);
        let is_other_id = |id: &TransferId| !own_ids.contains(id) && id.get_time_ms() >= own_start_ms;
        let mut paths = list_sibling_files(&self.paths.input)?;
        paths.extend([self.paths.journal.clone(), self.paths.results.clone()]);
        // By id, because a journal and a results file may both have it.
        let mut sources = BTreeMap::new();
        for path in paths.iter().filter(|path| path.is_file()) {
            if *path == self.paths.results || path.to_string_lossy().ends_with(".results.csv") {
                // A file that is not a results file is no evidence.
                let _ = visit_released_results(path, |result| {
                    if overlap.has_key(&result.key) && result.id.get_time_ms() >= min_time_ms {
                        sources.entry(result.id).or_insert(path);
                    }
                });
            } else if let Some((name, ids)) = self.list_journal_ids(store, path, min_time_ms, overlap) {
                copy_leases.retain(|lease| !store.has_name(*lease, &name));
                sources.extend(ids.into_iter().map(|id| (id, path)));
            }
        }
        sources.retain(|id, _| is_other_id(id));
        let result = scan_released_blocks(&store.reader, min_time_ms, |logged| {
            if is_other_id(&logged.entry.operation.id) && !sources.contains_key(&logged.entry.operation.id) {
                overlap.add_payment(get_payment_key(&logged.entry.operation), || {
                    format!("release 0.1.0, from log position {} on,", logged.position)
                });
            }
        });
        if let Err(error) = result.await {
            overlap.add_failure("release 0.1.0", error);
        }
        if let Some(lease) = copy_leases.last().filter(|_| own_ids.is_empty()) {
            let source = format!("the import of release 0.1.0 that was recorded at {lease}");
            overlap.add_failure(
                &source,
                anyhow!("it has the same rows, and its journal is not beside the file"),
            );
        }
        for sources in Vec::from_iter(sources).chunks(LOOKUP_ID_COUNT) {
            let states =
                match look_up_ids(&store.reader, &Vec::from_iter(sources.iter().map(|(id, _)| *id))).await {
                    Ok(states) => states,
                    Err(error) => {
                        overlap.add_failure(&describe_source(sources[0].1), error);
                        break;
                    }
                };
            for ((id, path), state) in sources.iter().zip(states) {
                match state {
                    IdState::Logged(receipt) => {
                        let (operation, result) = (receipt.get_entry().operation, receipt.get_entry().result);
                        if (operation.kind, result) == (OperationKind::Transfer, ResultCode::Committed) {
                            overlap.add_payment(get_payment_key(&operation), || describe_source(path));
                        }
                    }
                    IdState::Open => {
                        overlap.add_failure(&describe_source(path), anyhow!("id {id} is pending"))
                    }
                    IdState::Expired => {}
                }
            }
        }
        Ok(())
    }

    /// Returns the batch name and the ids to compare, if `path` is a journal that release 0.1.0 wrote for this cluster.
    fn list_journal_ids(
        &self,
        store: &BatchStore,
        path: &Path,
        min_time_ms: u64,
        overlap: &mut Overlap,
    ) -> Option<(BatchName, Vec<TransferId>)> {
        let is_own_path = path.canonicalize().ok() == self.paths.journal.canonicalize().ok();
        let Some(heading) = read_heading(path) else {
            if is_own_path {
                overlap
                    .add_failure(&format!("the import with {}", path.display()), anyhow!(TRUNCATION_PROBLEM));
            }
            return None;
        };
        if heading.has_batch_record.is_some() || heading.cluster_id != self.heading.cluster_id {
            return None;
        }
        let has_same_rows = heading.rows_digest == self.heading.rows_digest;
        let contents =
            fs::File::open(path).map_err(Error::from).and_then(|file| read_journal(&file, heading));
        let JournalContents { ids, is_torn, .. } = match contents {
            Ok(contents) => contents,
            Err(error) if is_own_path || has_same_rows => {
                overlap.add_failure(&describe_source(path), error);
                return None;
            }
            Err(_) => return None,
        };
        let name = name_journal(&ids);
        // Until the ledger has it as finished, this may be the very import that the user means to repeat.
        let is_continued =
            (has_same_rows || is_own_path && ids.contains(&None)) && !store.is_batch_finished(&name);
        if is_continued && is_torn {
            overlap.add_failure(&describe_source(path), anyhow!(TRUNCATION_PROBLEM));
        }
        let ids = ids.into_iter().flatten().filter(|id| is_continued || id.get_time_ms() >= min_time_ms);
        Some((name, ids.collect()))
    }
}

fn describe_source(path: &Path) -> String {
    format!(
        "the import of release 0.1.0 that wrote {} (to finish it, omit --batch and pass its journal as --journal)",
        path.display()
    )
}

fn name_journal(ids: &[Option<TransferId>]) -> BatchName {
    BatchName::Journal(ids.iter().flatten().next().copied().unwrap_or(TransferId::new(0, 0)))
}

fn read_released_ids(path: &Path, heading: Heading) -> Result<Option<Vec<Option<TransferId>>>> {
    if !path.try_exists()? {
        return Ok(None);
    }
    let contents = read_journal(&fs::File::open(path)?, heading)?;
    match contents.heading {
        Some(heading) if heading.has_batch_record == Some(true) => Ok(None),
        Some(_) if !contents.is_torn && contents.ids.iter().any(Option::is_some) => Ok(Some(contents.ids)),
        _ => bail!(TRUNCATION_PROBLEM),
    }
}

/// Lists the directory of `path` and, for a symbolic link, that of its target.
fn list_sibling_files(path: &Path) -> Result<BTreeSet<PathBuf>> {
    let mut siblings = BTreeSet::new();
    // A pipe has no canonical path, and its directory has links to whatever else this process has open.
    let Ok(target) = path.canonicalize() else { return Ok(siblings) };
    for path in [std::path::absolute(path)?, target] {
        let Some(directory) = path.parent() else { continue };
        for entry in
            fs::read_dir(directory).with_context(|| format!("cannot list {}", directory.display()))?
        {
            siblings.insert(entry?.path());
        }
    }
    Ok(siblings)
}
