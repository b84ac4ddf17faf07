//! One verifier as a minimal finite automaton, learned by running `SigningRules` on every input.
//!
//! The rules remember details that can no longer affect any answer, such as a vote in an earlier view.
//! Merging the states that no sequence of inputs tells apart removes those without assuming which they are.

use std::collections::HashMap;
use std::hash::Hash;

use attestlog_consensus::rules::{Rank, SigningRules, ViewBlock, VoteRecord};
use attestlog_types::VIEWS_PER_EPOCH;

use crate::bounds::{Bounds, Disk, GENESIS, Lock};

pub type StateIndex = u32;

/// The inputs that every automaton has, at these indexes.
pub const COMPLETE_HANDSHAKE: usize = 0;
pub const RESTART: usize = 1;
pub const RESTART_WITH_AMNESIA: usize = 2;
pub const COMPLETE_HANDSHAKE_WITHOUT_STAKE: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Input {
    CompleteHandshake { has_stake: bool },
    EndAmnesia,
    Restart { has_amnesia: bool },
    Timeout,
    Attest(Lock),
    Commit(Lock),
    ObserveLock(Lock),
    ObserveBoundary(Lock),
    ObserveHandover { ended_view: u64, base: Lock },
}

/// What other nodes can learn about a state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Output {
    pub view: u64,
    pub lock_rank: Rank,
    /// The rank that a timeout would name.
    pub timeout_rank: Option<Rank>,
    pub is_amnesiac: bool,
}

pub struct Automaton {
    pub inputs: Vec<Input>,
    pub outputs: Vec<Output>,
    /// By state, then by input. `None` is a refusal.
    transitions: Vec<Vec<Option<StateIndex>>>,
    pub unmerged_state_count: usize,
}

impl Automaton {
    /// A verifier's first disk, before the handshake.
    pub const INITIAL_STATE: StateIndex = 0;

    pub fn new(bounds: &Bounds) -> Self {
        let inputs = list_inputs(bounds);
        let initial_rules = create_rules(bounds, VoteRecord::default());
        let (mut states, mut indexes) = (vec![initial_rules.clone()], HashMap::from([(initial_rules, 0)]));
        let mut transitions = Vec::new();
        while let Some(rules) = states.get(transitions.len()).cloned() {
            let mut find_index = |successor: SigningRules<u8>| {
                *indexes.entry(successor).or_insert_with_key(|successor| {
                    states.push(successor.clone());
                    states.len() as StateIndex - 1
                })
            };
            let successors = inputs.iter().map(|input| apply_input(bounds, rules.clone(), *input));
            transitions.push(successors.map(|successor| successor.map(&mut find_index)).collect());
        }
        let outputs = states.iter().map(get_output).collect();
        Self { inputs, outputs, transitions, unmerged_state_count: states.len() }.merge_equivalent_states()
    }

    pub fn apply_input(&self, state: StateIndex, input_index: usize) -> Option<StateIndex> {
        self.transitions[state as usize][input_index]
    }

    pub fn get_output(&self, state: StateIndex) -> Output {
        self.outputs[state as usize]
    }

    /// Returns the simulation preorder: `[first][second]` is true if `first` accepts every sequence of inputs
    /// that `second` accepts, with the same outputs.
    pub fn compute_simulation(&self) -> Vec<Vec<bool>> {
        let has_outputs_of = |first: &Output, second: &Output| {
            *first == Output { timeout_rank: second.timeout_rank.or(first.timeout_rank), ..*second }
        };
        let list_row = |first| self.outputs.iter().map(|second| has_outputs_of(first, second)).collect();
        let mut relation: Vec<Vec<bool>> = self.outputs.iter().map(list_row).collect();
        let mut has_changed = true;
        while std::mem::take(&mut has_changed) {
            for (first, first_row) in self.transitions.iter().enumerate() {
                for (second, second_row) in self.transitions.iter().enumerate() {
                    let is_matched = |successors: (&Option<StateIndex>, &Option<StateIndex>)| match successors
                    {
                        (Some(first), Some(second)) => relation[*first as usize][*second as usize],
                        (_, second) => second.is_none(),
                    };
                    if relation[first][second] && !first_row.iter().zip(second_row).all(is_matched) {
                        relation[first][second] = false;
                        has_changed = true;
                    }
                }
            }
        }
        relation
    }

    /// Moore's algorithm.
    fn merge_equivalent_states(self) -> Self {
        let mut classes = number_distinct_values(self.outputs.iter());
        let map_row = |classes: &[StateIndex], row: &[Option<StateIndex>]| -> Vec<_> {
            row.iter().map(|successor| successor.map(|state| classes[state as usize])).collect()
        };
        loop {
            let rows = self.transitions.iter().map(|row| map_row(&classes, row));
            let refined_classes = number_distinct_values(classes.iter().zip(rows));
            if std::mem::replace(&mut classes, refined_classes) == classes {
                break;
            }
        }
        let (mut outputs, mut transitions) = (Vec::new(), Vec::new());
        for (state, class) in classes.iter().enumerate() {
            if *class as usize == outputs.len() {
                outputs.push(self.outputs[state]);
                transitions.push(map_row(&classes, &self.transitions[state]));
            }
        }
        Self { outputs, transitions, ..self }
    }
}

/// Numbers the values in order of first appearance.
fn number_distinct_values<T: Eq + Hash>(values: impl Iterator<Item = T>) -> Vec<StateIndex> {
    let mut numbers = HashMap::new();
    let get_number = |value| {
        let next_number = numbers.len() as StateIndex;
        *numbers.entry(value).or_insert(next_number)
    };
    values.map(get_number).collect()
}

fn list_inputs(bounds: &Bounds) -> Vec<Input> {
    let mut inputs = vec![
        Input::CompleteHandshake { has_stake: true },
        Input::Restart { has_amnesia: false },
        Input::Restart { has_amnesia: true },
        Input::CompleteHandshake { has_stake: false },
        Input::EndAmnesia,
        Input::Timeout,
    ];
    let locks = bounds.list_locks();
    inputs.extend(
        locks.iter().flat_map(|&lock| [Input::Attest(lock), Input::Commit(lock), Input::ObserveLock(lock)]),
    );
    let boundaries =
        locks.iter().filter(|lock| lock.view < VIEWS_PER_EPOCH && bounds.is_boundary(lock.block.hash));
    inputs.extend(boundaries.map(|lock| Input::ObserveBoundary(*lock)));
    for ended_view in bounds.list_ended_views() {
        let bases = bounds.list_handover_bases(ended_view).into_iter();

        inputs.extend(bases.map(|base| Input::ObserveHandover { ended_view, base }));
    }
    inputs
}

fn create_rules(bounds: &Bounds, record: VoteRecord<u8>) -> SigningRules<u8> {
    let mut rules = SigningRules::new(GENESIS.hash, record);
    rules.disable_rule(bounds.disabled_rule);
    rules
}

fn apply_input(bounds: &Bounds, mut rules: SigningRules<u8>, input: Input) -> Option<SigningRules<u8>> {
    match input {
        Input::CompleteHandshake { has_stake } => {
            let is_used =
                has_stake || bounds.honest_stakes.contains(&0) || bounds.get_stakes(u64::MAX).0.contains(&0);
            (is_used && rules.get_fence().is_none()).then(|| rules.complete_handshake(has_stake))?
        }
        Input::EndAmnesia => rules.end_amnesia(bounds),
        Input::ObserveBoundary(finality) => rules.observe_boundary(finality),
        Input::Restart { has_amnesia } => {
            // Inputs that no scheduled restart uses would only keep states apart.
            let is_used =
                |(_, disk): &(usize, Disk)| has_amnesia == matches!(disk, Disk::Empty | Disk::Restored);
            rules = bounds.restarts.iter().any(is_used).then(|| restore_rules(bounds, &rules))?;
            if has_amnesia {
                rules.declare_amnesia();
            }
        }
        Input::Timeout => rules.record_timeout().map(drop).ok()?,
        Input::Attest(vote) => rules.record_attest(vote, bounds).ok()?,
        Input::Commit(lock) => rules.record_commit(lock, bounds).ok()?,
        Input::ObserveLock(lock) => rules.observe_lock(lock),
        Input::ObserveHandover { ended_view, base } => rules.observe_handover(ended_view, base),
    }
    Some(rules)
}

/// Keeps what the core stores: the vote record, the epoch's proof, the lock and the certificate that opened the view.
fn restore_rules(bounds: &Bounds, stored: &SigningRules<u8>) -> SigningRules<u8> {
    let mut rules = create_rules(bounds, stored.get_record().clone());
    if stored.get_epoch() > 0 {
        // The stored lock then outranks the boundary, if it is another block.
        rules.observe_boundary(ViewBlock { view: 1, block: stored.get_lock().block });
    }
    rules.observe_lock(stored.get_lock());
    if rules.get_view() < stored.get_view() {
        rules.observe_handover(stored.get_view() - 1, ViewBlock { view: 0, block: stored.get_base() });
    }
    rules
}

fn get_output(rules: &SigningRules<u8>) -> Output {
    Output {
        view: rules.get_view(),
        lock_rank: rules.get_lock().get_rank(),
        timeout_rank: rules.clone().record_timeout().ok(),
        is_amnesiac: rules.get_record().is_amnesiac,
    }
}
