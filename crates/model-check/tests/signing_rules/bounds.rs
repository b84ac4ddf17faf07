//! What one check explores: the stakes, the blocks, the views and the restarts.

use attestlog_consensus::rules::{BlockId, Chain, Rule, ViewBlock};

/// A block's hash is its index in `Bounds::parents`.
pub type Block = BlockId<u8>;
pub type Lock = ViewBlock<u8>;

pub const GENESIS: Block = BlockId { height: 0, hash: 0 };
pub const GENESIS_LOCK: Lock = ViewBlock { view: 0, block: GENESIS };
/// The first start is a restart too, so nobody votes in view 1.
pub const FIRST_VIEW: u64 = 2;

/// Two conflicting blocks.
pub const FORK: &[u8] = &[0, 0, 0];
/// Two conflicting blocks, of which the first has a child.
pub const UNEVEN_FORK: &[u8] = &[0, 0, 0, 1];
/// Two conflicting blocks, of which the first has two children and the second has one.
pub const DEEP_FORK: &[u8] = &[0, 0, 0, 1, 1, 2];

/// What a verifier finds on its disk when it restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Intact,
    Empty,
    /// Any earlier state, marked as a backup.
    Restored,
    /// Any earlier state, unmarked.
    Old,
}

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub honest_stakes: &'static [u64],
    /// This verifier signs everything. So does every sequencer.
    pub byzantine_stake: u64,
    /// The parent of each block, starting with genesis. The model adds one block that nobody can reproduce.
    pub parents: &'static [u8],
    /// The number of views with votes.
    pub view_count: u64,
    /// Each can happen at any time, in this order. The first field indexes `honest_stakes`.
    pub restarts: &'static [(usize, Disk)],
    pub disabled_rule: Option<Rule>,
}

impl Bounds {
    pub fn get_last_view(&self) -> u64 {
        FIRST_VIEW + self.view_count - 1
    }

    pub fn get_invalid_block(&self) -> Block {
        BlockId { height: 1, hash: self.parents.len() as u8 }
    }

    /// Leaves out genesis.
    pub fn list_blocks(&self) -> Vec<Block> {
        let get_block = |hash| BlockId { height: self.iter_ancestors(hash).count() as u64 - 1, hash };
        (1..=self.get_invalid_block().hash).map(get_block).collect()
    }

    /// Returns every pair of a view and a block, in ascending order of rank.
    pub fn list_locks(&self) -> Vec<Lock> {
        let list_view_locks =
            |view| self.list_blocks().into_iter().map(move |block| ViewBlock { view, block });
        let mut locks: Vec<_> = (FIRST_VIEW..=self.get_last_view()).flat_map(list_view_locks).collect();
        locks.sort_by_key(Lock::get_rank);
        locks
    }

    /// Returns the disk of restart `index`. Without a sync, any suffix of the writes can be lost.
    pub fn get_restart(&self, index: usize) -> Option<(usize, Disk)> {
        let (verifier, disk) = *self.restarts.get(index)?;
        let is_unsynced = disk == Disk::Intact && self.disabled_rule == Some(Rule::SyncBeforeVote);
        Some((verifier, if is_unsynced { Disk::Old } else { disk }))
    }

    /// Starts with `hash` and ends with genesis.
    fn iter_ancestors(&self, hash: u8) -> impl Iterator<Item = u8> {
        let get_parent =
            |hash: &u8| (*hash != 0).then(|| *self.parents.get(usize::from(*hash)).unwrap_or(&0));
        std::iter::successors(Some(hash), get_parent)
    }
}

/// A verifier that holds every block and has finalized none, which permits the most votes.
impl Chain<u8> for Bounds {
    fn get_final_block(&self) -> Block {
        GENESIS
    }

    fn is_descendant(&self, block: Block, ancestor: Block) -> bool {
        self.iter_ancestors(block.hash).any(|hash| hash == ancestor.hash)
    }

    fn is_reproduced(&self, block: Block) -> bool {
        block != self.get_invalid_block() || self.disabled_rule == Some(Rule::A4)
    }
}
