//! The signatures that the adversary holds, and the certificates that it can form from them.

use attestlog_consensus::rules::Rank;
use attestlog_types::testing::TestCluster;

use crate::automaton::Input;
use crate::bounds::{Block, Bounds, FIRST_VIEW, GENESIS_LOCK, Lock};

/// Bit `i` stands for `Statements::list[i]`.
pub type StatementSet = u128;
/// Bit `i` stands for honest verifier `i`.
pub type VerifierSet = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Statement {
    Attest(Lock),
    Commit(Lock),
    /// The signer's lock ranks at most `lock_rank`. One timeout implies this for every higher rank, because
    /// a handover certificate may carry a higher lock than its timeouts name.
    Timeout {
        view: u64,
        lock_rank: Rank,
    },
}

impl Statement {
    pub fn get_view(self) -> u64 {
        match self {
            Self::Attest(lock) | Self::Commit(lock) => lock.view,
            Self::Timeout { view, .. } => view,
        }
    }
}

pub struct Statements {
    list: Vec<Statement>,
    /// The minimal sets of honest verifiers that the Byzantine verifier completes to a quorum.
    pub quorums: Vec<VerifierSet>,
}

impl Statements {
    pub fn new(bounds: &Bounds) -> Self {
        let locks = bounds.list_locks();
        let mut list: Vec<_> =
            locks.iter().flat_map(|&lock| [Statement::Attest(lock), Statement::Commit(lock)]).collect();
        for view in FIRST_VIEW..bounds.get_last_view() {
            let mut ranks: Vec<_> = [GENESIS_LOCK].iter().chain(&locks).map(Lock::get_rank).collect();
            ranks.retain(|rank| rank.view <= view);
            ranks.dedup();
            list.extend(ranks.into_iter().map(|lock_rank| Statement::Timeout { view, lock_rank }));
        }
        assert!(list.len() <= StatementSet::BITS as usize, "{} statements exceed a StatementSet", list.len());
        Self { list, quorums: list_quorums(bounds) }
    }

    pub fn select(&self, is_selected: impl Fn(Statement) -> bool) -> StatementSet {
        let indexes = (0..self.list.len()).filter(|index| is_selected(self.list[*index]));
        indexes.map(|index| 1 << index).sum()
    }

    /// Returns the statements that a timeout of `view` with `named_rank` signs.
    pub fn select_timeouts(&self, view: u64, named_rank: Rank) -> StatementSet {
        self.select(|statement| {
            statement.get_view() == view
                && matches!(statement, Statement::Timeout { lock_rank, .. } if lock_rank >= named_rank)
        })
    }

    /// Returns the statements that a quorum has signed, given those of each honest verifier.
    pub fn find_certified(&self, signed: &[StatementSet]) -> StatementSet {
        let intersect =
            |quorum| iter_members(quorum).fold(StatementSet::MAX, |common, member| common & signed[member]);
        self.quorums.iter().fold(0, |certified, quorum| certified | intersect(*quorum))
    }

    /// Returns whether the adversary can construct `input` from the `certified` statements.
    pub fn can_construct(&self, input: Input, certified: StatementSet) -> bool {
        let is_certified = |statement| certified & self.select(|other| other == statement) != 0;
        // A finality certificate counts as a lock.
        let is_lock = |lock| {
            lock == GENESIS_LOCK
                || is_certified(Statement::Attest(lock))
                || is_certified(Statement::Commit(lock))
        };
        match input {
            Input::Commit(lock) | Input::ObserveLock(lock) => is_lock(lock),
            Input::ObserveHandover { ended_view, base } => {
                let timeout = Statement::Timeout { view: ended_view, lock_rank: base.get_rank() };
                is_lock(base) && (ended_view < FIRST_VIEW || is_certified(timeout))
            }
            Input::CompleteHandshake | Input::Restart { .. } | Input::Timeout | Input::Attest(_) => true,
        }
    }

    pub fn list_final_blocks(&self, certified: StatementSet) -> Vec<Block> {
        let find_block = |(index, statement): (usize, &Statement)| match statement {
            Statement::Commit(lock) if certified >> index & 1 == 1 => Some(lock.block),
            _ => None,
        };
        self.list.iter().enumerate().filter_map(find_block).collect()
    }
}

pub fn iter_members(set: VerifierSet) -> impl Iterator<Item = usize> {
    (0..VerifierSet::BITS as usize - set.leading_zeros() as usize)
        .filter(move |member| set >> member & 1 == 1)
}

/// Uses the production quorum arithmetic.
fn list_quorums(bounds: &Bounds) -> Vec<VerifierSet> {
    let mut stakes = [bounds.honest_stakes, &[bounds.byzantine_stake]].concat();
    stakes.retain(|stake| *stake > 0);
    let genesis = TestCluster::new(&stakes, 1, 0).genesis;
    let is_quorum = |set| {
        let honest_stake: u64 = iter_members(set).map(|member| bounds.honest_stakes[member]).sum();
        genesis.is_quorum(honest_stake + bounds.byzantine_stake)
    };
    let is_minimal = |set: VerifierSet| iter_members(set).all(|member| !is_quorum(set ^ 1 << member));
    (0..1 << bounds.honest_stakes.len()).filter(|set| is_quorum(*set) && is_minimal(*set)).collect()
}
