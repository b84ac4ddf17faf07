//! `attestlog renew`: rewrites stored proofs so that they are valid under the latest checkpoint.

mod batch;
mod document;
mod in_place;
mod input;

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use attestlog_config::files::AtomicFile;
use attestlog_types::epoch::Checkpoint;
use clap::{Args, ValueEnum};
use serde::Serialize;

use crate::output::OutputArguments;
use crate::source::SourceArguments;
use batch::{BatchRenewer, Outcome};
use in_place::ReplacedInput;

const MAX_BATCH_DOCUMENTS: usize = 1024;
const MAX_BATCH_BYTES: usize = 64 << 20;
/// Each thread has one request in progress.
const THREAD_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum RenewedKind {
    /// The field `receipt` of each document, or of each result in a reply with `receipts=true`.
    Receipt,
    /// The field `proof` of each document. It still proves the balance at its own height.
    Balance,
}

#[derive(Args, Debug)]
pub struct RenewArguments {
    kind: RenewedKind,
    /// A file of JSON objects or of lines with a proof in hexadecimal, or a directory tree of such files. "-" is
    /// standard input.
    input: PathBuf,
    /// Receives every document in order, those that fail unchanged. It is a directory if INPUT is, and may be INPUT.
    #[arg(long = "output", value_name = "PATH")]
    output_path: PathBuf,
    /// Put only the epoch proofs after this epoch into each document. The others must then be in epochs.bin.
    #[arg(long, value_name = "EPOCH", default_value_t = 0)]
    known_epoch: u64,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    source: SourceArguments,
}

#[derive(Clone, Copy, Default, Serialize)]
struct Counts {
    renewed_count: u64,
    still_valid_count: u64,
    invalid_count: u64,
    unavailable_count: u64,
    skipped_file_count: u64,
}

#[derive(Serialize)]
struct RenewalReport {
    #[serde(flatten)]
    counts: Counts,
    epoch: u64,
    checkpoint: Checkpoint,
}

pub fn run_renew(arguments: &RenewArguments) -> Result<()> {
    let RenewArguments { kind, input, output_path, known_epoch, .. } = arguments;
    ensure!(
        output_path != "-",
        "--output must be a file or a directory, because standard output has the report"
    );
    let paths = list_paths(input, output_path).with_context(|| format!("cannot read {}", input.display()))?;
    let source = arguments.source.open_source()?;
    let checkpoint = source.fetch_latest_epochs()?.get_checkpoint();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(THREAD_COUNT).build()?;
    let renewer = BatchRenewer { source: &source, kind: *kind, known_epoch: *known_epoch };
    let mut counts = Counts::default();
    for (input_path, output_path) in &paths {
        match pool.install(|| renew_file(input_path, output_path, &renewer, counts)) {
            Ok(new_counts) => counts = new_counts,
            Err(error) => {
                writeln!(io::stderr(), "{} is skipped: {error:#}", input_path.display())?;
                counts.skipped_file_count += 1;
            }
        }
    }
    let Counts { invalid_count, unavailable_count, skipped_file_count, .. } = counts;
    let epochs = source.get_epochs();
    arguments.output.print_report(&RenewalReport { counts, epoch: epochs.get_latest().epoch, checkpoint })?;
    ensure!(epochs.get_checkpoint() == checkpoint, "the verifiers changed during the renewal; run it again");
    ensure!(
        invalid_count + unavailable_count + skipped_file_count == 0,
        "the renewal is incomplete: {invalid_count} invalid and {unavailable_count} unavailable documents, \
         {skipped_file_count} skipped files"
    );
    Ok(())
}

/// Returns each file at or below `input_path` with its output path.
fn list_paths(input_path: &Path, output_path: &Path) -> io::Result<Vec<(PathBuf, PathBuf)>> {
    if input_path == "-" || !fs::metadata(input_path)?.is_dir() {
        return Ok(vec![(input_path.into(), output_path.into())]);
    }
    let mut paths = Vec::new();
    for entry in fs::read_dir(input_path)? {
        let name = entry?.file_name();
        paths.extend(list_paths(&input_path.join(&name), &output_path.join(&name))?);
    }
    paths.sort();
    Ok(paths)
}

/// Returns `counts` plus those of this file. After an error, `output_path` still has all its documents.
fn renew_file(
    input_path: &Path,
    output_path: &Path,
    renewer: &BatchRenewer,
    mut counts: Counts,
) -> Result<Counts> {
    let file = if input_path == "-" {
        io::stdin().as_fd().try_clone_to_owned()?.into()
    } else {
        File::open(input_path)?
    };
    let (replaced_input, mut input) =
        (ReplacedInput::open(&file, input_path, output_path)?, BufReader::new(file));
    let (mut output, mut document_count) = (AtomicFile::create_private(output_path)?, 0);
    loop {
        let texts = read_batch(&mut input, document_count, renewer.count_added_bytes())?;
        if texts.is_empty() {
            match replaced_input {
                Some(replaced_input) => replaced_input.replace_file(output)?,
                None => output.commit()?,
            }
            return Ok(counts);
        }
        for (outcome, stored_text) in renewer.renew_documents(&texts).into_iter().zip(texts) {
            document_count += 1;
            let (count, result) = match outcome {
                Outcome::StillValid(text) => (&mut counts.still_valid_count, Ok(text)),
                Outcome::Renewed(text) => (&mut counts.renewed_count, Ok(text)),
                Outcome::Invalid(error) => (&mut counts.invalid_count, Err(("invalid", error))),
                Outcome::Unavailable(error) => (&mut counts.unavailable_count, Err(("unavailable", error))),
            };
            *count += 1;
            if let Err((status, error)) = &result {
                // Not a log line, because those are rate-limited.
                writeln!(
                    io::stderr(),
                    "{}: document {document_count} is {status}: {error:#}",
                    input_path.display()
                )?;
            }
            output.append((result.unwrap_or(stored_text) + "\n").as_bytes())?;
        }
    }
}

/// Each document grows by `added_bytes`.
fn read_batch(input: &mut impl BufRead, previous_count: usize, added_bytes: usize) -> Result<Vec<String>> {
    let (mut texts, mut byte_count) = (Vec::new(), 0);
    while texts.len() < MAX_BATCH_DOCUMENTS
        && byte_count < MAX_BATCH_BYTES
        && let Some(text) = input::read_document(input)
            .with_context(|| format!("cannot read document {}", previous_count + texts.len() + 1))?
    {
        byte_count += text.len() + added_bytes;
        texts.push(text);
    }
    Ok(texts)
}
