//! Reads the entries that a recovery replaces from a copy of the earlier log.

use std::io::{BufWriter, Write};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use attestlog_api::json::LogEntry;
use attestlog_archive::Location;
use attestlog_config::ClusterDirectory;
use attestlog_tools::StoredLog;
use attestlog_types::{Genesis, Header};

pub fn open_replaced_log(location: &Location, genesis: Arc<Genesis>) -> Result<StoredLog> {
    StoredLog::open(location, genesis).with_context(|| format!("cannot read the log in {location}"))
}

pub fn print_lost_entries(directory: &ClusterDirectory, location: &Location) -> Result<()> {
    let epochs = directory.load_epoch_chain()?;
    ensure!(
        !epochs.get_recoveries().is_empty(),
        "epochs.bin in {} has no recovery",
        directory.get_path().display()
    );
    let log = open_replaced_log(location, epochs.get_genesis().clone())?;
    let (head, stored) = (log.head, log.get_epochs());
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
    log.visit_entries(kept.map_or(0, |header| header.get_end_position()), |entry| {
        serde_json::to_writer(&mut output, &LogEntry::from(entry))?;
        Ok(output.write_all(b"\n")?)
    })?;
    Ok(output.flush()?)
}
