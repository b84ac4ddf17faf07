//! The in-memory index of the journal: which blocks it holds, and which of them are final.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use attestlog_types::{Certificate, Genesis, Hash, Header};
use bytes::Bytes;

use crate::journal::Location;
use crate::manifest::CertifiedHeader;

#[derive(Clone)]
pub(crate) enum BlockSource {
    /// Not written yet, or loaded from a journal that another process may overwrite.
    Memory(Bytes),
    Journal(Location),
}

#[derive(Clone)]
pub(crate) struct ChainEntry {
    pub header: Header,
    pub hash: Hash,
    /// `None` for a checkpoint, and for a block that could not be read back.
    pub source: Option<BlockSource>,
    pub certificate: Option<Certificate>,
}

pub(crate) struct Chain {
    /// The block that `final_entries` continue from. Only the genesis has no certificate.
    sealed: ChainEntry,
    /// Ascending, with gaps only below checkpoints. The last one has a certificate.
    final_entries: VecDeque<ChainEntry>,
    unfinalized: BTreeMap<(u64, Hash), ChainEntry>,
}

impl ChainEntry {
    fn new(header: Header, certificate: Option<Certificate>) -> Self {
        Self { header, hash: header.compute_hash(), source: None, certificate }
    }

    pub fn to_certified_header(&self) -> Option<CertifiedHeader> {
        Some(CertifiedHeader { header: self.header, certificate: self.certificate.clone()? })
    }
}

impl Chain {
    pub fn new(genesis: &Genesis, sealed: Option<CertifiedHeader>) -> Self {
        let sealed = match sealed {
            Some(sealed) => ChainEntry::new(sealed.header, Some(sealed.certificate)),
            None => ChainEntry::new(*genesis.get_header(), None),
        };
        Self { sealed, final_entries: VecDeque::new(), unfinalized: BTreeMap::new() }
    }

    pub fn get_sealed(&self) -> &ChainEntry {
        &self.sealed
    }

    pub fn get_tip(&self) -> &ChainEntry {
        self.final_entries.back().unwrap_or(&self.sealed)
    }

    /// Returns the final entries from the first whose header satisfies the monotonic `predicate`.
    pub fn iter_final_from(&self, predicate: impl Fn(&Header) -> bool) -> impl Iterator<Item = &ChainEntry> {
        self.final_entries.range(self.final_entries.partition_point(|entry| !predicate(&entry.header))..)
    }

    pub fn find_final(&self, height: u64) -> Option<&ChainEntry> {
        self.find_final_index(height).map(|index| &self.final_entries[index])
    }

    pub fn find_unfinalized(&self, height: u64, hash: Hash) -> Option<&ChainEntry> {
        self.unfinalized.get(&(height, hash))
    }

    fn find_final_index(&self, height: u64) -> Option<usize> {
        self.final_entries.binary_search_by_key(&height, |entry| entry.header.height).ok()
    }

    /// Returns the unfinalized blocks, parents first, except those known not to descend from the tip. A block
    /// whose parent is missing is included: `attestlog recover` stores a lock's blocks ahead of the catch-up.
    pub fn list_unfinalized(&self) -> Vec<&ChainEntry> {
        let (tip, mut abandoned) = (self.get_tip(), BTreeSet::new());
        let mut is_viable = |entry: &ChainEntry| {
            let parent_hash = entry.header.parent_hash;
            let is_rival = entry.header.height == tip.header.height + 1 && parent_hash != tip.hash;
            !((is_rival || abandoned.contains(&parent_hash)) && abandoned.insert(entry.hash))
        };
        self.unfinalized.values().filter(|entry| is_viable(entry)).collect()
    }

    /// Returns false if the block is known already or its height is decided.
    pub fn add_block(&mut self, header: Header, hash: Hash, source: BlockSource) -> bool {
        let key = (header.height, hash);
        let is_new = header.height > self.get_tip().header.height && !self.unfinalized.contains_key(&key);
        if is_new {
            self.unfinalized
                .insert(key, ChainEntry { header, hash, source: Some(source), certificate: None });
        }
        is_new
    }

    /// Changes where a block is read from, if the block is still in the index.
    pub fn set_source(&mut self, height: u64, hash: Hash, source: Option<BlockSource>) {
        let entry = match self.find_final_index(height) {
            Some(index) => Some(&mut self.final_entries[index]).filter(|entry| entry.hash == hash),
            None => self.unfinalized.get_mut(&(height, hash)),
        };
        if let Some(entry) = entry {
            entry.source = source;
        }
    }

    /// Finalizes the certified block and its ancestors. Returns false if its height is decided already.
    /// The error is the height at which the link to the tip is missing; nothing changes then.
    pub fn finalize(&mut self, certificate: &Certificate) -> Result<bool, u64> {
        let tip = self.get_tip();
        let mut keys = Vec::new();
        let mut hash = certificate.vote.block_hash;
        for height in (tip.header.height + 1..=certificate.vote.height).rev() {
            keys.push((height, hash));
            hash = self.unfinalized.get(&(height, hash)).ok_or(height)?.header.parent_hash;
        }
        if keys.is_empty() {
            return Ok(false);
        }
        if hash != tip.hash {
            return Err(tip.header.height);
        }
        let entries = keys.iter().rev().filter_map(|key| self.unfinalized.remove(key));
        self.final_entries.extend(entries);
        if let Some(entry) = self.final_entries.back_mut() {
            entry.certificate = Some(certificate.clone());
        }
        self.drop_decided_forks();
        Ok(true)
    }

    /// Continues the chain from `header`. Returns false if its height is decided already.
    pub fn add_checkpoint(&mut self, header: Header, certificate: &Certificate) -> bool {
        // If the blocks up to the checkpoint are all here, no gap is needed.
        self.finalize(certificate).unwrap_or_else(|_| {
            self.final_entries.push_back(ChainEntry::new(header, Some(certificate.clone())));
            self.drop_decided_forks();
            true
        })
    }

    fn drop_decided_forks(&mut self) {
        self.unfinalized = self.unfinalized.split_off(&(self.get_tip().header.height + 1, Hash::ZERO));
    }

    /// Removes the entries up to `height`, which has a certificate, and returns them so that the
    /// caller can drop them outside its lock.
    pub fn advance_sealed(&mut self, height: u64) -> Vec<ChainEntry> {
        let Some(index) = self.find_final_index(height) else { return Vec::new() };
        self.sealed = ChainEntry { source: None, ..self.final_entries[index].clone() };
        self.final_entries.drain(..=index).collect()
    }
}
