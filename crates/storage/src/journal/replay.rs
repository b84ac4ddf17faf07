//! Rebuilds the chain and the voting state from the journal files.

use std::collections::BTreeMap;
use std::path::PathBuf;

use attestlog_types::Genesis;

use super::diagnosis::find_changed_heights;
use super::files::{JOURNAL_SUFFIX, JournalFile, LiveFile};
use super::record::{CarriedState, FileEnd, StoredRecord};
use super::scan::{FileScan, ScanMode, ScannedBatch, Scanner};
use super::watermark::Watermark;
use crate::chain::Chain;
use crate::config::WatermarkConfig;
use crate::error::{Result, StorageError};
use crate::file_system::{AlignedBuffer, Directory, OpenMode};
use crate::manifest::{Condition, Manifest};

/// Lost journal data.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Damage {
    /// The first height that was not final when the lost data was written.
    height: u64,
    /// The highest block that a lost certificate could name, or that a later certificate shows to be lost.
    last_height: u64,
    path: PathBuf,
    reason: String,
    /// The file's name and the first sector of the damage that fails its checksum.
    corrupt_sector: Option<(String, u32)>,
}

impl Damage {
    /// Replaces the heights that the damage loses with those whose bytes changed, where they can be told.
    pub fn narrow_heights(mut self, directory: &Directory) -> Self {
        if let Some((name, sector_index)) = &self.corrupt_sector
            && let Ok(file) = directory.open_file(name, OpenMode::Read)
            && let Some(heights) = find_changed_heights(&file, *sector_index)
        {
            (self.height, self.last_height) = heights.into_inner();
        }
        self
    }

    fn with_corrupt_sector(self, scan: &FileScan, first_sector: u32) -> Self {
        let sector_index = scan.corrupt_sectors.iter().find(|index| **index >= first_sector);
        Self { corrupt_sector: sector_index.map(|index| (scan.name.clone(), *index)), ..self }
    }
}

impl From<Damage> for StorageError {
    fn from(Damage { height, last_height, path, reason, .. }: Damage) -> Self {
        Self::Damaged { height, last_height, path, reason }
    }
}

pub(crate) struct Replay {
    pub chain: Chain,
    pub carried: CarriedState,
    /// The first damage that no earlier start has reported.
    pub new_damage: Option<Damage>,
    /// A corrupt sector in unused space. It loses nothing, but an audit reports it.
    pub unused_space_damage: Option<Damage>,
    pub(super) last_file: Option<FileEnd>,
    /// See `FileScan::find_lone_start`. It is of `last_file`.
    pub(super) lone_start: Option<(CarriedState, u32)>,
    /// Above every sequence number on the disk, also those of torn writes.
    pub(super) next_sequence: u32,
    pub(super) watermark: Option<Watermark>,
    pub(super) live_files: BTreeMap<u32, LiveFile>,
    pub(super) spare_files: Vec<JournalFile>,
    /// Files without live records that must not be reused, because they have corrupt sectors.
    pub corrupt_file_names: Vec<String>,
    /// The intact batch count and the first damage of each damaged or missing file, by sequence.
    file_damage: BTreeMap<u32, (u32, Damage)>,
}

pub(crate) fn replay_journal(
    directory: &Directory,
    genesis: &Genesis,
    manifest: &Manifest,
    mode: ScanMode,
) -> Result<Replay> {
    let mut scans = scan_files(directory, genesis, manifest, mode)?;
    scans.sort_by_key(|scan| scan.sequence);
    if let Some(scan) = scans.last().filter(|_| mode == ScanMode::Exclusive) {
        scan.rewrite_last_batch()?;
    }
    let last_sequence = scans.last().map_or(0, |scan| scan.sequence).max(manifest.durable_sequence);
    let mut replay = Replay {
        chain: Chain::new(genesis, manifest.sealed.clone()),
        carried: CarriedState {
            condition: manifest.initial_condition,
            safety: BTreeMap::new(),
            known_damage: BTreeMap::new(),
        },
        new_damage: None,
        unused_space_damage: None,
        last_file: None,
        lone_start: None,
        next_sequence: last_sequence + 1,
        watermark: None,
        live_files: BTreeMap::new(),
        spare_files: Vec::new(),
        corrupt_file_names: Vec::new(),
        file_damage: BTreeMap::new(),
    };
    for scan in scans {
        replay.add_file(scan, manifest.first_sequence);
    }
    if manifest.durable_sequence > 0 && !replay.live_files.contains_key(&manifest.durable_sequence) {
        let reason = format!("journal file number {} is missing", manifest.durable_sequence);
        replay.report_damage(manifest.durable_sequence, 0, directory.path.clone(), reason);
    }
    replay.settle_damage();
    Ok(replay)
}

fn scan_files(
    directory: &Directory,
    genesis: &Genesis,
    manifest: &Manifest,
    mode: ScanMode,
) -> Result<Vec<FileScan>> {
    let open_mode = if mode == ScanMode::Exclusive { OpenMode::WriteDirect } else { OpenMode::ReadDirect };
    let mut buffer = AlignedBuffer::default();
    let mut scans = Vec::new();
    for name in directory.list_files()?.into_iter().filter(|name| name.ends_with(JOURNAL_SUFFIX)) {
        let file = match directory.open_file(&name, open_mode) {
            // A running node has removed a spare file.
            Err(error) if error.is_file_missing() => continue,
            result => result?,
        };
        if mode == ScanMode::Exclusive {
            // A killed process leaves unsynced data readable. It must be durable before anything relies on it.
            file.sync_data()?;
        }
        let scanner = Scanner::new(name, file, mode, genesis.get_cluster_id(), manifest.first_sequence);
        scans.push(scanner.scan_file(&mut buffer)?);
    }
    Ok(scans)
}

impl Replay {
    /// Marks a journal that ends before the watermark as damaged. The writer then advances that file.
    pub fn apply_watermark(&mut self, config: Option<&WatermarkConfig>, genesis: &Genesis) -> Result<()> {
        let Some(config) = config else { return Ok(()) };
        let watermark = self.watermark.insert(Watermark::new(config.clone(), genesis.get_cluster_id()));
        let Some(end) = watermark.read_end()? else { return Ok(()) };
        // The numbers continue across a wipe or restore, so that every earlier disk of the node stays behind.
        self.next_sequence = self.next_sequence.max(end.sequence + 1);
        // Another disk may have used that file's number, so continuing the file would lower the watermark.
        self.lone_start.take_if(|_| self.last_file < Some(end));
        if self.carried.condition == Condition::Intact && self.last_file < Some(end) {
            tracing::error!(
                "the data directory is an old copy or has lost synced data: it lacks batch {} of journal file \
                 number {}, which {} records",
                end.batch_count,
                end.sequence,
                config.path.display()
            );
            self.carried.condition = Condition::Damaged;
        }
        Ok(())
    }

    fn add_file(&mut self, scan: FileScan, first_live_sequence: u32) {
        if let Some(sector) = scan.corrupt_sectors.first() {
            let damage =
                self.create_damage(scan.file.path.to_path_buf(), format!("sector {sector} is corrupt"));
            self.unused_space_damage.get_or_insert(damage.with_corrupt_sector(&scan, 0));
        }
        let file = JournalFile { name: scan.name.clone(), file: scan.file.clone(), length: scan.length };
        let is_live = scan.sequence >= first_live_sequence;
        if is_live && (!scan.batches.is_empty() || scan.first_damaged_sector.is_some()) {
            let max_height = self.apply_file(&scan, first_live_sequence);
            let is_reusable = scan.corrupt_sectors.is_empty();
            self.live_files.insert(scan.sequence, LiveFile { file, max_height, is_reusable });
        } else if scan.corrupt_sectors.is_empty() {
            self.spare_files.push(file);
        } else {
            // The file may have been in use, with one batch that is now wholly overwritten. A single sector of
            // an earlier use rules that out, because a synced batch replaces a whole page.
            if scan.is_first_page_corrupt() {
                let damage =
                    self.create_damage(scan.file.path.to_path_buf(), "the first page is corrupt".into());
                self.new_damage.get_or_insert(damage);
            }
            self.corrupt_file_names.push(scan.name);
        }
    }

    /// Returns the highest height that a record of the file names.
    fn apply_file(&mut self, scan: &FileScan, first_live_sequence: u32) -> u64 {
        let path = scan.file.path.to_path_buf();
        let end = FileEnd { sequence: scan.sequence, batch_count: scan.batches.len() as u32 };
        if let Some(expected) = scan.get_start().and_then(|start| start.previous)
            && expected.sequence >= first_live_sequence
            && self.last_file != Some(expected)
        {
            let found = self.last_file.filter(|last| last.sequence == expected.sequence);
            let found_count = found.map_or(0, |last| last.batch_count);
            let reason =
                format!("the previous file has {found_count} batches, expected {}", expected.batch_count);
            self.report_damage(expected.sequence, found_count, path.clone(), reason);
        }
        let damaged_sector = scan.first_damaged_sector.unwrap_or(u32::MAX);
        let intact_count = scan.batches.partition_point(|batch| batch.id.first_sector < damaged_sector);
        let (before_damage, after_damage) = scan.batches.split_at(intact_count);
        let height_before = self.apply_batches(scan, before_damage);
        if scan.first_damaged_sector.is_some() {
            let reason = format!("the batch at sector {damaged_sector} is corrupt or missing");
            let damage = self.create_damage(path, reason).with_corrupt_sector(scan, damaged_sector);
            self.file_damage.entry(end.sequence).or_insert((end.batch_count, damage));
        }
        (self.last_file, self.lone_start) = (Some(end), scan.find_lone_start());
        height_before.max(self.apply_batches(scan, after_damage))
    }

    fn apply_batches(&mut self, scan: &FileScan, batches: &[ScannedBatch]) -> u64 {
        let mut max_height = 0;
        for batch in batches {
            for record in &batch.records {
                match record {
                    StoredRecord::FileStart(start) => self.carried = start.carried.clone(),
                    StoredRecord::Safety { key, value } => self.carried.set_safety(*key, value.clone()),
                    StoredRecord::Block { header, content } => {
                        self.chain.add_block(
                            *header,
                            header.compute_hash(),
                            scan.create_source(batch, content.clone()),
                        );
                        max_height = max_height.max(header.height);
                    }
                    StoredRecord::Finality(certificate) => {
                        // This fails only after damage. The tip then stays below the lost block, and the
                        // node fetches the rest from its peers like any node that is behind.
                        if let Err(missing_height) = self.chain.finalize(certificate)
                            && let Some((_, damage)) = self.file_damage.values_mut().next_back()
                        {
                            damage.last_height = damage.last_height.max(missing_height);
                        }
                        max_height = max_height.max(certificate.vote.height);
                    }
                    StoredRecord::Checkpoint(checkpoint) => {
                        self.chain.add_checkpoint(checkpoint.header, &checkpoint.certificate);
                        max_height = max_height.max(checkpoint.header.height);
                    }
                }
            }
        }
        max_height
    }

    fn create_damage(&self, path: PathBuf, reason: String) -> Damage {
        let height = self.chain.get_tip().header.height + 1;
        let unfinalized_heights = self.chain.list_unfinalized().into_iter().map(|entry| entry.header.height);
        Damage {
            height,
            last_height: unfinalized_heights.fold(height, u64::max),
            path,
            reason,
            corrupt_sector: None,
        }
    }

    fn report_damage(&mut self, sequence: u32, intact_batch_count: u32, path: PathBuf, reason: String) {
        let damage = self.create_damage(path, reason);
        self.file_damage.entry(sequence).or_insert((intact_batch_count, damage));
    }

    /// A damaged file stays until its blocks are sealed. Only the first start after the damage may
    /// report it, or the node would be an amnesiac again at each restart.
    fn settle_damage(&mut self) {
        let known_damage = std::mem::take(&mut self.carried.known_damage);
        for (sequence, (batch_count, damage)) in &self.file_damage {
            if known_damage.get(sequence) != Some(batch_count) {
                self.new_damage.get_or_insert_with(|| damage.clone());
            }
            self.carried.known_damage.insert(*sequence, *batch_count);
        }
        if self.new_damage.is_some() {
            self.carried.condition = Condition::Damaged;
        }
        if !self.file_damage.is_empty() {
            // The corrupt sectors may belong to the damage that is reported or known.
            self.unused_space_damage = None;
        }
    }
}
