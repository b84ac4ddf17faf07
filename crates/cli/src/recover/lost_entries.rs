//! Reads the entries that a recovery replaces from a copy of the earlier log.

use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use attestlog_api::json::LogEntry;
use attestlog_config::ClusterDirectory;
use attestlog_storage::{LogReader, open_archive};
use attestlog_types::wire::LoggedEntry;
use attestlog_types::{Genesis, Header};

/// Returns the log at `path`, and its final header, which a certificate proves.
pub fn open_replaced_log(path: &Path, genesis: Arc<Genesis>) -> Result<(LogReader, Header)> {
    let open_log = || {
        let log = open_archive(path, genesis)?;
        let head = log.get_final_header();
        if head.height > 0 {
            log.get_epochs().verify_finality(&log.read_finality_proof(head.height)?)?;
        }
        anyhow::Ok((log, head))
    };
    open_log().with_context(|| format!("cannot read the log in {}", path.display()))
}

/// Yields the entries of `log` from `first_position` on, by block.
pub fn iter_lost_entries(
    log: &LogReader,
    first_position: u64,
) -> impl Iterator<Item = Result<Vec<LoggedEntry>>> {
    let mut next_position = Some(first_position);
    std::iter::from_fn(move || {
        let position = next_position.take()?;
        let height = log.find_height_by_position(position).transpose()?;
        Some(height.and_then(|height| log.read_block(height)).map_err(Into::into).map(|block| {
            next_position = Some(block.get_header().get_end_position());
            block.iter_logged_entries().filter(|entry| entry.position >= position).collect()
        }))
    })
}

pub fn print_lost_entries(directory: &ClusterDirectory, path: &Path) -> Result<()> {
    let epochs = directory.load_epoch_chain()?;
    ensure!(
        !epochs.get_recoveries().is_empty(),
        "epochs.bin in {} has no recovery",
        directory.get_path().display()
    );
    let (log, head) = open_replaced_log(path, epochs.get_genesis().clone())?;
    let stored = log.get_epochs();
    let survives =
        |header: &Header| epochs.get_lineage().check_head_survival(stored.get_lineage(), header).is_ok();
    // The last surviving block is at or just above the base of a recovery in one of the two logs.
    let bases =
        epochs.get_recoveries().iter().chain(stored.get_recoveries()).map(|proof| proof.proposal.base);
    let mut kept =
        bases.chain([head]).filter(|it| it.height <= head.height && survives(it)).max_by_key(|it| it.height);
    while let Some(child) = kept.and_then(|it| log.read_header(it.height + 1).ok()).filter(survives) {
        kept = Some(child);
    }
    let mut output = BufWriter::new(std::io::stdout().lock());
    for entries in iter_lost_entries(&log, kept.map_or(0, |header| header.get_end_position())) {
        for entry in entries? {
            serde_json::to_writer(&mut output, &LogEntry::from(entry))?;
            output.write_all(b"\n")?;
        }
    }
    Ok(output.flush()?)
}
