//! The bytes of a run: a search tree whose nodes have hashes, so that the root's hash authenticates a ranged read from any
//! storage. They depend only on the entries, and are the same on every node.

use std::io::{self, Write};

use attestlog_types::{Domain, Hash};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::posting::{Change, Key, Posting, append_page};

/// A change of the format needs another domain, which makes nodes rebuild their indexes.
const NODE_DOMAIN: Domain = Domain::new("attestlog/history/node-1");
const PAGE_POSTINGS: usize = 512;
const MAX_CHILDREN: usize = 64;

/// Locates a page or a directory in its run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Section {
    pub offset: u64,
    pub length: u32,
    pub hash: Hash,
}

impl Section {
    pub fn get_range(&self) -> std::ops::Range<u64> {
        self.offset..self.offset + u64::from(self.length)
    }

    pub fn matches_bytes(&self, bytes: &[u8]) -> bool {
        NODE_DOMAIN.hash_bytes(bytes) == self.hash
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Directory {
    /// Otherwise the children are directories.
    pub holds_pages: bool,
    /// Each with its first key, ascending. Only the root of a run without postings has none.
    pub children: Vec<(Key, Section)>,
}

/// Writes the run of the ascending `postings`, which are all of those from `first_position` on. Returns the root, which is
/// the last section.
pub fn write_tree(
    mut postings: impl Iterator<Item = Posting>,
    first_position: u64,
    output: impl Write,
) -> io::Result<Section> {
    let mut writer = TreeWriter { output, length: 0, levels: vec![Vec::new()] };
    let (mut page, mut bytes, mut last_total) = (Vec::new(), Vec::new(), (0, Change::default()));
    loop {
        page.clear();
        page.extend(postings.by_ref().take(PAGE_POSTINGS));
        let (Some(first), Some(last)) = (page.first(), page.last()) else { return writer.finish_tree() };
        let get_earlier_change =
            |account| if account == last_total.0 { last_total.1 } else { Change::default() };
        bytes.clear();
        append_page(&page, get_earlier_change(first.account), first_position, &mut bytes);
        let last_postings = page.iter().rev().take_while(|posting| posting.account == last.account);
        last_total = (
            last.account,
            last_postings.fold(get_earlier_change(last.account), |sum, it| sum + it.get_change()),
        );
        let section = writer.write_section(&bytes)?;
        writer.add_child(0, (first.get_key(), section))?;
    }
}

struct TreeWriter<W> {
    output: W,
    length: u64,
    /// The children of the open directory of each level, from the lowest.
    levels: Vec<Vec<(Key, Section)>>,
}

impl<W: Write> TreeWriter<W> {
    fn write_section(&mut self, bytes: &[u8]) -> io::Result<Section> {
        let section =
            Section { offset: self.length, length: bytes.len() as u32, hash: NODE_DOMAIN.hash_bytes(bytes) };
        self.length = section.get_range().end;
        self.output.write_all(bytes).map(|()| section)
    }

    fn write_directory(&mut self, level: usize) -> io::Result<Section> {
        let children = std::mem::take(&mut self.levels[level]);
        self.write_section(&borsh::to_vec(&Directory { holds_pages: level == 0, children })?)
    }

    fn close_directory(&mut self, level: usize) -> io::Result<()> {
        let child = (self.levels[level][0].0, self.write_directory(level)?);
        self.add_child(level + 1, child)
    }

    fn add_child(&mut self, level: usize, child: (Key, Section)) -> io::Result<()> {
        if level == self.levels.len() {
            self.levels.push(Vec::new());
        } else if self.levels[level].len() == MAX_CHILDREN {
            self.close_directory(level)?;
        }
        self.levels[level].push(child);
        Ok(())
    }

    fn finish_tree(mut self) -> io::Result<Section> {
        let mut level = 0;
        while level + 1 < self.levels.len() {
            self.close_directory(level)?;
            level += 1;
        }
        let root = self.write_directory(level)?;
        self.output.flush().map(|()| root)
    }
}
