//! The state of the model: the final blocks of every incarnation, the proposed recoveries, and each process's disk.

use attestlog_consensus::rules::IncarnationRecord;

pub type BlockIndex = usize;
pub type RecoveryIndex = usize;
pub type ProcessIndex = usize;
/// Bit `i` stands for process `i`.
pub type ProcessSet = u8;
/// `None` is the incarnation that the genesis starts.
pub type Incarnation = Option<RecoveryIndex>;

pub const GENESIS: BlockIndex = 0;
const MAX_RECOVERY_COUNT: usize = 2;

/// A block that has a finality certificate. The adversary can show it to any process at any time.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Block {
    pub parent: BlockIndex,
    pub incarnation: Incarnation,
    /// Rises in a block that replaces every verifier's key.
    pub key_generation: u8,
    /// `State::restore_count` when the block became final. Only properties read it.
    pub restore_count: usize,
}

/// A proposal. With the signatures of a quorum it is a proof, which the adversary can show at any time.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Recovery {
    pub base: BlockIndex,
    /// Orders the proofs if `Rule::FreshQuorum` is disabled, and is 0 otherwise.
    pub number: u8,
    /// The verifiers whose current disk nonce the proposal lists.
    pub listed_verifiers: ProcessSet,
    pub signers: ProcessSet,
    /// Signed by leaked keys of generation 0, which also answer every freshness round.
    pub is_forged: bool,
    /// The distinct incarnations that the signers were in, ascending. Only properties read it.
    pub ended_incarnations: Vec<Incarnation>,
    /// `State::restore_count` at the proposal. Only properties read it.
    pub restore_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Disk {
    pub incarnation: Incarnation,
    /// The last block that the process has voted for or verified.
    pub head: BlockIndex,
    /// The last proposal that the verifier has signed, until it enters an incarnation.
    pub signed_recovery: Option<RecoveryIndex>,
    pub is_amnesiac: bool,
    /// By `get_slot`, the processes that have answered the open freshness round from another incarnation.
    pub repliers: [ProcessSet; MAX_RECOVERY_COUNT + 1],
    /// By `get_slot`, the incarnations that the process has left.
    pub has_left: [bool; MAX_RECOVERY_COUNT + 1],
}

impl Disk {
    pub fn new(incarnation: Incarnation, head: BlockIndex, is_amnesiac: bool) -> Self {
        Self {
            incarnation,
            head,
            signed_recovery: None,
            is_amnesiac,
            repliers: Default::default(),
            has_left: Default::default(),
        }
    }

    /// Returns the input of the production rules. `Recovery::listed_verifiers` tracks which proposals list the nonce.
    pub fn to_record(self) -> IncarnationRecord<Incarnation, ()> {
        let incarnations = std::iter::once(None).chain((0..MAX_RECOVERY_COUNT).map(Some));
        IncarnationRecord {
            incarnation: self.incarnation,
            disk_nonce: Some(()),
            approved: self.signed_recovery.map(Some),
            left_incarnations: incarnations.filter(|it| self.has_left[get_slot(*it)]).collect(),
        }
    }

    pub fn with_record(mut self, record: &IncarnationRecord<Incarnation, ()>) -> Self {
        record.left_incarnations.iter().for_each(|it| self.has_left[get_slot(*it)] = true);
        Self { incarnation: record.incarnation, signed_recovery: record.approved.flatten(), ..self }
    }
}

pub fn get_slot(incarnation: Incarnation) -> usize {
    incarnation.map_or(0, |recovery| recovery + 1)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Process {
    Running(Disk),
    /// An old disk that no restore has set aside yet.
    Absent,
    /// It has reported that its head is replaced, and takes no further step until it is restored.
    Replaced,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// A parent precedes its children.
    pub blocks: Vec<Block>,
    pub recoveries: Vec<Recovery>,
    pub processes: Vec<Process>,
    pub restore_count: usize,
    /// The name of a property that a step has violated.
    pub violated_property: Option<&'static str>,
}

impl State {
    pub fn iter_incarnations(&self) -> impl Iterator<Item = Incarnation> + use<> {
        std::iter::once(None).chain((0..self.recoveries.len()).map(Some))
    }

    pub fn iter_disks_mut(&mut self) -> impl Iterator<Item = &mut Disk> {
        self.processes.iter_mut().filter_map(|process| match process {
            Process::Running(disk) => Some(disk),
            Process::Absent | Process::Replaced => None,
        })
    }

    pub fn iter_disks(&self) -> impl Iterator<Item = (ProcessIndex, Disk)> {
        self.processes.iter().enumerate().filter_map(|(index, process)| match process {
            Process::Running(disk) => Some((index, *disk)),
            Process::Absent | Process::Replaced => None,
        })
    }

    /// Yields `block` and its ancestors, down to the genesis.
    fn iter_chain(&self, block: BlockIndex) -> impl Iterator<Item = BlockIndex> {
        std::iter::successors(Some(block), |index| (*index != GENESIS).then(|| self.blocks[*index].parent))
    }

    pub fn get_height(&self, block: BlockIndex) -> usize {
        self.iter_chain(block).count() - 1
    }

    /// Returns whether `block` equals `ancestor` or descends from it.
    pub fn extends(&self, block: BlockIndex, ancestor: BlockIndex) -> bool {
        self.iter_chain(block).any(|index| index == ancestor)
    }

    pub fn get_base(&self, incarnation: Incarnation) -> BlockIndex {
        incarnation.map_or(GENESIS, |recovery| self.recoveries[recovery].base)
    }

    pub fn get_number(&self, incarnation: Incarnation) -> u8 {
        incarnation.map_or(0, |recovery| self.recoveries[recovery].number)
    }

    pub fn get_highest_number(&self, disk: Disk) -> u8 {
        self.get_number(disk.incarnation).max(self.get_number(disk.signed_recovery))
    }

    pub fn has_block_in(&self, incarnation: Incarnation) -> bool {
        self.blocks.iter().any(|block| block.incarnation == incarnation)
    }

    /// Returns whether two blocks that `is_pair` selects lie on different branches.
    pub fn has_conflict(&self, is_pair: impl Fn(&Block, &Block) -> bool) -> bool {
        self.blocks.iter().enumerate().any(|(later, block)| {
            (0..later).any(|earlier| is_pair(&self.blocks[earlier], block) && !self.extends(later, earlier))
        })
    }
}
