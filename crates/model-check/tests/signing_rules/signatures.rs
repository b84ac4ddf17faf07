//! The signatures that the adversary holds, and the certificates that it can form from them.

use attestlog_consensus::rules::{Rank, Rule};
use attestlog_types::testing::TestCluster;
use attestlog_types::{VIEWS_PER_EPOCH, get_view_epoch};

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
    /// By epoch: its statements, and the minimal sets of honest verifiers that the Byzantine one completes to a quorum.
    epochs: [(StatementSet, Vec<VerifierSet>); 2],
    opens_epoch_by_lock: bool,
}

impl Statements {
    pub fn new(bounds: &Bounds) -> Self {
        let locks = bounds.list_locks();
        let mut list: Vec<_> =
            locks.iter().flat_map(|&lock| [Statement::Attest(lock), Statement::Commit(lock)]).collect();
        for view in bounds.list_ended_views().into_iter().filter(|view| *view >= FIRST_VIEW) {
            let mut ranks: Vec<_> = bounds.list_handover_bases(view).iter().map(Lock::get_rank).collect();
            ranks.dedup();
            list.extend(ranks.into_iter().map(|lock_rank| Statement::Timeout { view, lock_rank }));
        }
        assert!(list.len() <= StatementSet::BITS as usize, "{} statements exceed a StatementSet", list.len());
        let opens_epoch_by_lock = bounds.disabled_rule == Some(Rule::E2);
        let mut statements = Self { list, epochs: Default::default(), opens_epoch_by_lock };
        statements.epochs = [0, 1].map(|epoch| {
            let selected = statements.select(|statement| get_view_epoch(statement.get_view()) == epoch);
            (selected, list_quorums(bounds.get_stakes(epoch * VIEWS_PER_EPOCH)))
        });
        statements
    }

    pub fn get_quorums(&self, view: u64) -> &[VerifierSet] {
        &self.epochs[get_view_epoch(view) as usize].1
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
        let mut certified = 0;
        for (statements, quorums) in &self.epochs {
            for quorum in quorums {
                certified |=
                    iter_members(*quorum).fold(*statements, |common, member| common & signed[member]);
            }
        }
        certified
    }

    /// Returns whether the adversary can construct `input` from the `certified` statements.
    pub fn can_construct(&self, input: Input, certified: StatementSet) -> bool {
        let is_certified = |statement| certified & self.select(|other| other == statement) != 0;
        let opens_epoch = |lock| {
            is_certified(Statement::Commit(lock))
                || (self.opens_epoch_by_lock && is_certified(Statement::Attest(lock)))
        };
        // A handover certificate without a lock has the boundary as its base.
        let is_base_lock = |lock: Lock| {
            lock == GENESIS_LOCK
                || (lock.view == VIEWS_PER_EPOCH
                    && self.list.iter().any(|statement| {
                        matches!(statement, Statement::Commit(it) if it.block == lock.block && opens_epoch(*it))
                    }))
        };
        // A finality certificate counts as a lock.
        let is_lock = |lock| {
            is_base_lock(lock)
                || is_certified(Statement::Attest(lock))
                || is_certified(Statement::Commit(lock))
        };
        match input {
            Input::Commit(lock) | Input::ObserveLock(lock) => is_lock(lock),
            Input::ObserveHandover { ended_view, base } => {
                let timeout = Statement::Timeout { view: ended_view, lock_rank: base.get_rank() };
                is_lock(base) && (ended_view < FIRST_VIEW || is_certified(timeout))
            }
            Input::ObserveBoundary(lock) => opens_epoch(lock),
            Input::CompleteHandshake { .. }
            | Input::EndAmnesia
            | Input::Restart { .. }
            | Input::Timeout
            | Input::Attest(_) => true,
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
fn list_quorums((honest_stakes, byzantine_stake): (&[u64], u64)) -> Vec<VerifierSet> {
    let mut stakes = [honest_stakes, &[byzantine_stake]].concat();
    stakes.retain(|stake| *stake > 0);
    let genesis = TestCluster::new(&stakes, 1, 0).genesis;
    let is_quorum = |set| {
        let honest_stake: u64 = iter_members(set).map(|member| honest_stakes[member]).sum();
        genesis.get_first_committee().is_quorum(honest_stake + byzantine_stake)
    };
    let is_minimal = |set: VerifierSet| iter_members(set).all(|member| !is_quorum(set ^ 1 << member));
    (0..1 << honest_stakes.len()).filter(|set| is_quorum(*set) && is_minimal(*set)).collect()
}
