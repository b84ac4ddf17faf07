//! Honest verifiers against an adversary that controls the sequencers, the network and one verifier.
//!
//! Certificates never expire and observing one is invisible to others. So a step lets one verifier observe
//! any sequence of certificates and then sign, and no execution is lost. Likewise a restart includes its
//! handshake: the replies that reveal least are those sent at the moment of the crash.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;

use attestlog_consensus::rules::Chain;
use stateright::{Model, Property};

use crate::automaton::{Automaton, COMPLETE_HANDSHAKE, Input, RESTART, RESTART_WITH_AMNESIA, StateIndex};
use crate::bounds::{Bounds, Disk};
use crate::signatures::{Statement, StatementSet, Statements, iter_members};

pub const AGREEMENT: &str = "no two final blocks conflict";
pub const VALIDITY: &str = "every final block is reproducible";
pub const FINALITY: &str = "a block becomes final in the last view";
pub const REJOIN: &str = "the verifier that restarted last completes a finality certificate";

const MAX_HONEST_VERIFIERS: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    verifiers: [StateIndex; MAX_HONEST_VERIFIERS],
    /// Signatures that can still complete a certificate.
    signed: [StatementSet; MAX_HONEST_VERIFIERS],
    certified: StatementSet,
    restart_count: u8,
    /// The disk that the next restart finds, if that is old or restored.
    backup: StateIndex,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Sign { verifier: usize, input: Input, statements: StatementSet, next: StateIndex },
    /// An amnesiac rejoins without signing, and can then answer a handshake.
    Rejoin { verifier: usize, next: StateIndex },
    BackUp { verifier: usize },
    Restart { verifier: usize, next: StateIndex },
}

pub struct Cluster {
    pub bounds: Bounds,
    pub automaton: Automaton,
    statements: Statements,
    /// By view: the statements of that view and later ones.
    statements_from_view: Vec<StatementSet>,
}

impl Cluster {
    pub fn new(bounds: Bounds) -> Self {
        let statements = Statements::new(&bounds);
        let select_from_view = |view| statements.select(|statement| statement.get_view() >= view);
        let statements_from_view = (0..=bounds.get_last_view()).map(select_from_view).collect();
        Self { bounds, automaton: Automaton::new(&bounds), statements, statements_from_view }
    }

    /// Returns the states that observing any sequence of certificates leads to, `start` included.
    fn list_observers(&self, start: StateIndex, certified: StatementSet) -> Vec<StateIndex> {
        let is_observation = |input| matches!(input, Input::ObserveLock(_) | Input::ObserveHandover { .. });
        let observations = self.list_constructible_inputs(certified, is_observation);
        let (mut states, mut next_index) = (vec![start], 0);
        while let Some(&state) = states.get(next_index) {
            for successor in observations.iter().filter_map(|input| self.automaton.apply_input(state, *input)) {
                if !states.contains(&successor) {
                    states.push(successor);
                }
            }
            next_index += 1;
        }
        states
    }

    fn list_constructible_inputs(&self, certified: StatementSet, is_selected: impl Fn(Input) -> bool) -> Vec<usize> {
        let inputs = &self.automaton.inputs;
        let is_listed = |input| is_selected(input) && self.statements.can_construct(input, certified);
        (0..inputs.len()).filter(|index| is_listed(inputs[*index])).collect()
    }

    fn list_signing_steps(&self, verifier: usize, start: StateIndex, certified: StatementSet) -> Vec<Step> {
        let is_signature = |input| matches!(input, Input::Attest(_) | Input::Commit(_) | Input::Timeout);
        let signatures = self.list_constructible_inputs(certified, is_signature);
        let mut steps = Vec::new();
        for observer in self.list_observers(start, certified) {
            let output = self.automaton.get_output(observer);
            for &input_index in &signatures {
                let Some(next) = self.automaton.apply_input(observer, input_index) else { continue };
                let input = self.automaton.inputs[input_index];
                let statements = match (input, output.timeout_rank) {
                    (Input::Attest(vote), _) => self.statements.select(|it| it == Statement::Attest(vote)),
                    (Input::Commit(vote), _) => self.statements.select(|it| it == Statement::Commit(vote)),
                    (_, rank) => self.statements.select_timeouts(output.view, rank.expect("it was permitted")),
                };
                let step = Step::Sign { verifier, input, statements, next };
                if !steps.contains(&step) {
                    steps.push(step);
                }
            }
        }
        steps
    }

    /// Caches `list_signing_steps`. Each check starts its own threads, so their caches never mix bounds.
    fn get_signing_steps(&self, state: &State, verifier: usize) -> Rc<[Step]> {
        type Cache = HashMap<(usize, StateIndex, StatementSet), Rc<[Step]>>;
        thread_local!(static CACHE: RefCell<Cache> = RefCell::default());
        let key = (verifier, state.verifiers[verifier], state.certified);
        CACHE.with_borrow_mut(|cache| {
            cache.entry(key).or_insert_with(|| self.list_signing_steps(key.0, key.1, key.2).into()).clone()
        })
    }

    fn add_restart_steps(&self, state: &State, verifier: usize, disk: Disk, steps: &mut Vec<Step>) {
        let (stored, input) = match disk {
            Disk::Intact => (state.verifiers[verifier], RESTART),
            Disk::Empty => (Automaton::INITIAL_STATE, RESTART_WITH_AMNESIA),
            Disk::Restored => (state.backup, RESTART_WITH_AMNESIA),
            Disk::Old => (state.backup, RESTART),
        };
        if matches!(disk, Disk::Restored | Disk::Old) {
            steps.push(Step::BackUp { verifier });
        }
        let mut verifiers = state.verifiers;
        verifiers[verifier] = self.automaton.apply_input(stored, input).expect("the restart is scheduled");
        for observer in self.list_observers(verifiers[verifier], state.certified) {
            let adopted = self.automaton.get_output(observer);
            let has_replied = |member: usize| {
                let reply = self.automaton.get_output(verifiers[member]);
                !reply.is_amnesiac && reply.view <= adopted.view && reply.lock_rank <= adopted.lock_rank
            };
            if self.statements.quorums.iter().any(|quorum| iter_members(*quorum).all(has_replied)) {
                let next = self.automaton.apply_input(observer, COMPLETE_HANDSHAKE);
                steps.push(Step::Restart { verifier, next: next.expect("the handshake is open") });
            }
        }
    }

    fn add_rejoin_steps(&self, state: &State, verifier: usize, steps: &mut Vec<Step>) {
        let is_amnesiac = |state| self.automaton.get_output(state).is_amnesiac;
        if is_amnesiac(state.verifiers[verifier]) {
            let observers = self.list_observers(state.verifiers[verifier], state.certified).into_iter();
            steps.extend(observers.filter(|next| !is_amnesiac(*next)).map(|next| Step::Rejoin { verifier, next }));
        }
    }

    /// Forgets the signatures of statements that are certified, or that too many verifiers have moved past.
    fn collect_garbage(&self, state: &mut State) {
        let mut possible = state.signed;
        for (verifier, possible) in possible.iter_mut().enumerate() {
            let mut restarts = (state.restart_count.into()..).map_while(|index| self.bounds.get_restart(index));
            let can_go_back = restarts.any(|(restarted, disk)| restarted == verifier && disk != Disk::Intact);
            let view = if can_go_back { 0 } else { self.automaton.get_output(state.verifiers[verifier]).view };
            *possible |= self.statements_from_view[view as usize];
        }
        let open_statements = self.statements.find_certified(&possible) & !state.certified;
        state.signed.iter_mut().for_each(|signed| *signed &= open_statements);
    }

    fn has_agreement(&self, state: &State) -> bool {
        let blocks = self.statements.list_final_blocks(state.certified);
        let is_on_one_chain = |first, second| self.bounds.is_descendant(first, second) || self.bounds.is_descendant(second, first);
        blocks.iter().all(|first| blocks.iter().all(|second| is_on_one_chain(*first, *second)))
    }

    fn can_restarted_verifier_finalize(&self, state: &State) -> bool {
        let Some(&(verifier, _)) = self.bounds.restarts.last() else { return false };
        let is_finalizing = |step: &Step| {
            matches!(step, Step::Sign { input: Input::Commit(_), .. })
                && self.next_state(state, *step).is_some_and(|next| next.certified != state.certified)
        };
        usize::from(state.restart_count) == self.bounds.restarts.len()
            && self.get_signing_steps(state, verifier).iter().any(is_finalizing)
    }
}

impl Model for Cluster {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let started = self.automaton.apply_input(Automaton::INITIAL_STATE, COMPLETE_HANDSHAKE);
        vec![State { verifiers: [started.expect("the handshake is open"); MAX_HONEST_VERIFIERS], ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let verifiers = 0..self.bounds.honest_stakes.len();
        verifiers.clone().for_each(|verifier| steps.extend(self.get_signing_steps(state, verifier).iter()));
        if let Some((verifier, disk)) = self.bounds.get_restart(state.restart_count.into()) {
            verifiers.for_each(|verifier| self.add_rejoin_steps(state, verifier, steps));
            self.add_restart_steps(state, verifier, disk, steps);
        }
    }

    fn next_state(&self, previous: &State, step: Step) -> Option<State> {
        let mut state = previous.clone();
        match step {
            Step::Sign { verifier, statements, next, .. } => {
                state.verifiers[verifier] = next;
                state.signed[verifier] |= statements;
                state.certified |= self.statements.find_certified(&state.signed);
            }
            Step::Rejoin { verifier, next } => state.verifiers[verifier] = next,
            Step::BackUp { verifier } => state.backup = state.verifiers[verifier],
            Step::Restart { verifier, next } => {
                state.verifiers[verifier] = next;
                state.restart_count += 1;
                state.backup = Automaton::INITIAL_STATE;
            }
        }
        self.collect_garbage(&mut state);
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(AGREEMENT, Self::has_agreement),
            Property::always(VALIDITY, |model: &Self, state: &State| {
                !model.statements.list_final_blocks(state.certified).contains(&model.bounds.get_invalid_block())
            }),
            Property::sometimes(FINALITY, |model: &Self, state: &State| {
                let last_statements = model.statements_from_view[model.bounds.get_last_view() as usize];
                !model.statements.list_final_blocks(state.certified & last_statements).is_empty()
            }),
        ];
        if !self.bounds.restarts.is_empty() {
            properties.push(Property::sometimes(REJOIN, Self::can_restarted_verifier_finalize));
        }
        properties
    }
}
