//! What one check explores: the stakes, the blocks, the views and the restarts.

use attestlog_consensus::rules::{BlockEpoch, BlockId, Chain, Rule, ViewBlock};
use attestlog_types::{VIEWS_PER_EPOCH, get_view_epoch};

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

/// The epoch that follows each of `boundaries`.
#[derive(Clone, Copy, Debug)]
pub struct NextEpoch {
    pub boundaries: &'static [u8],
    /// Indexed like `Bounds::honest_stakes`. A verifier that is not a member of an epoch has stake 0 in it.
    pub honest_stakes: &'static [u64],
    pub byzantine_stake: u64,
    pub view_count: u64,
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
    pub next_epoch: Option<NextEpoch>,
    pub disabled_rule: Option<Rule>,
}

impl Bounds {
    /// Returns the views with votes, in ascending order.
    pub fn list_views(&self) -> Vec<u64> {
        let next_views =
            (1..=self.next_epoch.map_or(0, |next| next.view_count)).map(|view| VIEWS_PER_EPOCH + view);
        (FIRST_VIEW..FIRST_VIEW + self.view_count).chain(next_views).collect()
    }

    /// Returns the views that a handover can end: those that a view with votes follows.
    pub fn list_ended_views(&self) -> Vec<u64> {
        self.list_views().into_iter().map(|view| view - 1).filter(|view| *view != VIEWS_PER_EPOCH).collect()
    }

    pub fn get_last_view(&self) -> u64 {
        *self.list_views().last().expect("the bounds have a view")
    }

    /// Returns the honest stakes and the Byzantine stake in the epoch of `view`.
    pub fn get_stakes(&self, view: u64) -> (&'static [u64], u64) {
        match self.next_epoch.filter(|_| get_view_epoch(view) > 0) {
            Some(next) => (next.honest_stakes, next.byzantine_stake),
            None => (self.honest_stakes, self.byzantine_stake),
        }
    }

    pub fn is_boundary(&self, hash: u8) -> bool {
        self.next_epoch.is_some_and(|next| next.boundaries.contains(&hash))
    }

    /// Returns the locks that a verifier can hold without a certificate of the epoch of `view`.
    pub fn list_base_locks(&self, view: u64) -> Vec<Lock> {
        if get_view_epoch(view) == 0 {
            return vec![GENESIS_LOCK];
        }
        let boundaries = self.list_blocks().into_iter().filter(|block| self.is_boundary(block.hash));
        boundaries.map(|block| ViewBlock { view: VIEWS_PER_EPOCH, block }).collect()
    }

    /// Returns the locks that a handover certificate of `ended_view` can carry.
    pub fn list_handover_bases(&self, ended_view: u64) -> Vec<Lock> {
        let is_base =
            |lock: &Lock| lock.view <= ended_view && get_view_epoch(lock.view) == get_view_epoch(ended_view);
        self.list_base_locks(ended_view)
            .into_iter()
            .chain(self.list_locks().into_iter().filter(is_base))
            .collect()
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
        let mut locks: Vec<_> = self.list_views().into_iter().flat_map(list_view_locks).collect();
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

    fn find_epoch(&self, block: Block) -> Option<BlockEpoch> {
        let epoch =
            self.iter_ancestors(block.hash).skip(1).filter(|hash| self.is_boundary(*hash)).count() as u64;
        Some(BlockEpoch { epoch, is_boundary: self.is_boundary(block.hash) })
    }

    fn is_reproduced(&self, block: Block) -> bool {
        block != self.get_invalid_block() || self.disabled_rule == Some(Rule::A4)
    }
}
