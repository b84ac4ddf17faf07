//! A data directory, a backup or an archive as it is, also if a recovery has replaced its blocks.

use std::sync::Arc;

use anyhow::Result;
use attestlog_archive::Location;
use attestlog_types::epoch::EpochChain;
use attestlog_types::wire::{BlockSelector, LoggedEntry};
use attestlog_types::{Genesis, Header};

use crate::export::PeriodStart;
use crate::source::{Source, open_location};

pub struct StoredLog {
    source: Source,
    /// A certificate proves it.
    pub head: Header,
}

impl StoredLog {
    pub fn open(location: &Location, genesis: Arc<Genesis>) -> Result<Self> {
        let epochs = EpochChain::new(genesis.clone());
        let source = Source {
            name: location.to_string(),
            access: open_location(location, &epochs)?,
            genesis,
            genesis_path: Default::default(),
            epochs: epochs.into(),
            min_height: 0,
            is_archive: true,
            is_replaced: false,
        };
        Ok(Self { head: source.read_head()?, source })
    }

    pub fn get_epochs(&self) -> EpochChain {
        self.source.get_epochs()
    }

    pub fn read_header(&self, height: u64) -> Result<Header> {
        self.source.read_header(height)
    }

    /// Passes each entry from `first_position` on to `visit`, up to the first error.
    pub fn visit_entries(
        &self,
        first_position: u64,
        mut visit: impl FnMut(LoggedEntry) -> Result<()>,
    ) -> Result<()> {
        if first_position >= self.head.get_end_position() {
            return Ok(());
        }
        let first = self
            .source
            .verify_finality(&self.source.read_finality(BlockSelector::Position(first_position))?)?;
        PeriodStart::At(first).scan_blocks(&self.source, &self.head, |batch| {
            let entries = batch.blocks.iter().flat_map(|block| block.iter_logged_entries());
            entries.filter(|entry| entry.position >= first_position).try_for_each(&mut visit)
        })
    }
}
