//! Honest verifiers against an adversary that controls the sequencers, the network and one verifier.
//!
//! Certificates never expire and observing one is invisible to others. So a step lets one verifier observe
//! any sequence of certificates and then sign, and no execution is lost. Likewise a restart includes its
//! handshake: the replies that reveal least are those sent at the moment of the crash.
//!
//! A verifier that needs another handshake after a boundary runs it in a step of its own.
//!
//! A signature that can complete no certificate is left out if the automaton proves that it only restricts
//! its signer.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use attestlog_consensus::rules::Chain;
use attestlog_types::get_view_epoch;
use parking_lot::RwLock;
use stateright::{Model, Property};

use crate::automaton::{
    Automaton, COMPLETE_HANDSHAKE, COMPLETE_HANDSHAKE_WITHOUT_STAKE, Input, RESTART, RESTART_WITH_AMNESIA,
    StateIndex,
};
use crate::bounds::{Bounds, Disk};
use crate::signatures::{Statement, StatementSet, Statements, iter_members};

pub const AGREEMENT: &str = "no two final blocks conflict";
pub const VALIDITY: &str = "every final block is reproducible";
pub const EPOCHS: &str = "every final block is certified by the committee of its epoch";
pub const COMMON_VIEW: &str = "certificates can bring every verifier to the highest view";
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
    Sign {
        verifier: usize,
        input: Input,
        statements: StatementSet,
        next: StateIndex,
    },
    /// An amnesiac rejoins without signing, or a verifier repeats its handshake in the next epoch.
    Rejoin {
        verifier: usize,
        next: StateIndex,
    },
    BackUp {
        verifier: usize,
    },
    Restart {
        verifier: usize,
        next: StateIndex,
    },
}

/// A `Step::Sign`, with the statements of which one must be useful for the step to matter. `None` if the
/// step could enable its signer to do something new.
type SigningStep = (Step, Option<StatementSet>);
/// By verifier, its state and the certified statements.
type StepCache = HashMap<(usize, StateIndex, StatementSet), Arc<[SigningStep]>>;

pub struct Cluster {
    pub bounds: Bounds,
    pub automaton: Automaton,
    statements: Statements,
    /// By view with votes: the statements of that view and later ones.
    statements_from_view: BTreeMap<u64, StatementSet>,
    simulation: Vec<Vec<bool>>,
    step_cache: RwLock<StepCache>,
}

impl Cluster {
    pub fn new(bounds: Bounds) -> Self {
        let statements = Statements::new(&bounds);
        let select_from_view = |view| statements.select(|statement| statement.get_view() >= view);
        let statements_from_view =
            bounds.list_views().into_iter().map(|view| (view, select_from_view(view))).collect();
        let automaton = Automaton::new(&bounds);
        let simulation = automaton.compute_simulation();
        Self {
            bounds,
            automaton,
            statements,
            statements_from_view,
            simulation,
            step_cache: RwLock::default(),
        }
    }

    /// Returns the states that observing any sequence of certificates leads to, `start` included.
    fn list_observers(&self, start: StateIndex, certified: StatementSet) -> Vec<StateIndex> {
        let is_observation = |input| {
            matches!(
                input,
                Input::ObserveLock(_)
                    | Input::ObserveHandover { .. }
                    | Input::ObserveBoundary(_)
                    | Input::EndAmnesia
            )
        };
        let observations = self.list_constructible_inputs(certified, is_observation);
        let (mut states, mut next_index) = (vec![start], 0);
        while let Some(&state) = states.get(next_index) {
            for successor in observations.iter().filter_map(|input| self.automaton.apply_input(state, *input))
            {
                if !states.contains(&successor) {
                    states.push(successor);
                }
            }
            next_index += 1;
        }
        states
    }

    fn has_stake(&self, verifier: usize, view: u64) -> bool {
        self.bounds.get_stakes(view).0[verifier] > 0
    }

    fn get_statements_from(&self, view: u64) -> StatementSet {
        self.statements_from_view.range(view..).next().map_or(0, |(_, statements)| *statements)
    }

    fn list_constructible_inputs(
        &self,
        certified: StatementSet,
        is_selected: impl Fn(Input) -> bool,
    ) -> Vec<usize> {
        let inputs = &self.automaton.inputs;
        let is_listed = |input| is_selected(input) && self.statements.can_construct(input, certified);
        (0..inputs.len()).filter(|index| is_listed(inputs[*index])).collect()
    }

    fn list_signing_steps(
        &self,
        verifier: usize,
        start: StateIndex,
        certified: StatementSet,
    ) -> Vec<SigningStep> {
        let is_signature = |input| matches!(input, Input::Attest(_) | Input::Commit(_) | Input::Timeout);
        let signatures = self.list_constructible_inputs(certified, is_signature);
        let mut steps = Vec::new();
        for observer in self.list_observers(start, certified) {
            let output = self.automaton.get_output(observer);
            for &input_index in signatures.iter().filter(|_| self.has_stake(verifier, output.view)) {
                let Some(next) = self.automaton.apply_input(observer, input_index) else { continue };
                let input = self.automaton.inputs[input_index];
                let statements = match (input, output.timeout_rank) {
                    (Input::Attest(vote), _) => self.statements.select(|it| it == Statement::Attest(vote)),
                    (Input::Commit(vote), _) => self.statements.select(|it| it == Statement::Commit(vote)),
                    (_, rank) => {
                        self.statements.select_timeouts(output.view, rank.expect("it was permitted"))
                    }
                };
                let only_restricts = self.simulation[observer as usize][next as usize];
                let step =
                    (Step::Sign { verifier, input, statements, next }, only_restricts.then_some(statements));
                if !steps.contains(&step) {
                    steps.push(step);
                }
            }
        }
        steps
    }

    fn add_signing_steps(
        &self,
        state: &State,
        verifier: usize,
        open_statements: StatementSet,
        steps: &mut Vec<Step>,
    ) {
        let key = (verifier, state.verifiers[verifier], state.certified);
        let cached_steps = self.step_cache.read().get(&key).cloned();
        let candidates = cached_steps.unwrap_or_else(|| {
            let candidates = self.list_signing_steps(key.0, key.1, key.2).into();
            self.step_cache.write().entry(key).or_insert(candidates).clone()
        });
        let useful_statements = open_statements & !state.signed[verifier];
        let is_relevant =
            |(_, statements): &&SigningStep| statements.is_none_or(|set| set & useful_statements != 0);
        steps.extend(candidates.iter().filter(is_relevant).map(|(step, _)| *step));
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
        let states = self.list_handshake_states(&verifiers, verifier, state.certified);
        steps.extend(states.into_iter().map(|next| Step::Restart { verifier, next }));
    }

    /// Returns the states in which `verifier` can be right after a handshake with the other `verifiers`.
    fn list_handshake_states(
        &self,
        verifiers: &[StateIndex],
        verifier: usize,
        certified: StatementSet,
    ) -> Vec<StateIndex> {
        let complete_handshake = |observer| {
            let adopted = self.automaton.get_output(observer);
            let has_replied = |member: usize| {
                let reply = self.automaton.get_output(verifiers[member]);
                !reply.is_amnesiac && reply.view <= adopted.view && reply.lock_rank <= adopted.lock_rank
            };
            let quorums = self.statements.get_quorums(adopted.view);
            let has_stake = self.has_stake(verifier, adopted.view);
            let input = if has_stake { COMPLETE_HANDSHAKE } else { COMPLETE_HANDSHAKE_WITHOUT_STAKE };
            let has_quorum = quorums.iter().any(|quorum| iter_members(*quorum).all(has_replied));
            self.automaton.apply_input(observer, input).filter(|_| has_quorum)
        };
        self.list_observers(verifiers[verifier], certified)
            .into_iter()
            .filter_map(complete_handshake)
            .collect()
    }

    fn add_rejoin_steps(&self, state: &State, verifier: usize, steps: &mut Vec<Step>) {
        let is_amnesiac = |state| self.automaton.get_output(state).is_amnesiac;
        if is_amnesiac(state.verifiers[verifier]) {
            let observers = self.list_observers(state.verifiers[verifier], state.certified).into_iter();
            steps.extend(
                observers.filter(|next| !is_amnesiac(*next)).map(|next| Step::Rejoin { verifier, next }),
            );
        }
    }

    /// Returns the statements that are not certified, and that enough verifiers have signed or can still sign.
    fn find_open_statements(&self, state: &State) -> StatementSet {
        let mut possible = state.signed;
        for (verifier, possible) in possible.iter_mut().enumerate() {
            let mut restarts =
                (state.restart_count.into()..).map_while(|index| self.bounds.get_restart(index));
            let can_go_back = restarts.any(|(restarted, disk)| restarted == verifier && disk != Disk::Intact);
            let view =
                if can_go_back { 0 } else { self.automaton.get_output(state.verifiers[verifier]).view };
            *possible |= self.get_statements_from(view);
        }
        self.statements.find_certified(&possible) & !state.certified
    }

    fn has_agreement(&self, state: &State) -> bool {
        let blocks = self.statements.list_final_blocks(state.certified);
        let is_on_one_chain = |first, second| {
            self.bounds.is_descendant(first, second) || self.bounds.is_descendant(second, first)
        };
        blocks.iter().all(|first| blocks.iter().all(|second| is_on_one_chain(*first, *second)))
    }

    /// Verifiers that are stuck in different views can form neither a lock nor a handover certificate.
    fn has_common_view(&self, state: &State) -> bool {
        let verifiers = &state.verifiers[..self.bounds.honest_stakes.len()];
        let get_view = |state: &StateIndex| self.automaton.get_output(*state).view;
        let highest_view = verifiers.iter().map(get_view).max().expect("the bounds have a verifier");
        let can_follow = |start: &StateIndex| {
            self.list_observers(*start, state.certified)
                .iter()
                .any(|observer| get_view(observer) >= highest_view)
        };
        // In the first epoch, every verifier starts in the same view by construction.
        verifiers
            .iter()
            .filter(|it| get_view_epoch(get_view(it)) > 0 && get_view(it) < highest_view)
            .all(can_follow)
    }

    fn can_restarted_verifier_finalize(&self, state: &State) -> bool {
        let Some(&(verifier, _)) = self.bounds.restarts.last() else { return false };
        let is_finalizing = |step: &Step| {
            matches!(step, Step::Sign { input: Input::Commit(_), .. })
                && self.next_state(state, *step).is_some_and(|next| next.certified != state.certified)
        };
        let mut steps = Vec::new();
        if usize::from(state.restart_count) == self.bounds.restarts.len() {
            self.add_signing_steps(state, verifier, StatementSet::MAX, &mut steps);
        }
        steps.iter().any(is_finalizing)
    }
}

impl Model for Cluster {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let started = self.automaton.apply_input(Automaton::INITIAL_STATE, COMPLETE_HANDSHAKE);
        vec![State {
            verifiers: [started.expect("the handshake is open"); MAX_HONEST_VERIFIERS],
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let verifiers = 0..self.bounds.honest_stakes.len();
        let open_statements = self.find_open_statements(state);
        verifiers
            .clone()
            .for_each(|verifier| self.add_signing_steps(state, verifier, open_statements, steps));
        if let Some((verifier, disk)) = self.bounds.get_restart(state.restart_count.into()) {
            verifiers.clone().for_each(|verifier| self.add_rejoin_steps(state, verifier, steps));
            self.add_restart_steps(state, verifier, disk, steps);
        }
        if self.bounds.next_epoch.is_some() && state.restart_count > 0 {
            for verifier in verifiers {
                let states = self.list_handshake_states(&state.verifiers, verifier, state.certified);
                steps.extend(states.into_iter().map(|next| Step::Rejoin { verifier, next }));
            }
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
        let open_statements = self.find_open_statements(&state);
        state.signed.iter_mut().for_each(|signed| *signed &= open_statements);
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(AGREEMENT, Self::has_agreement),
            Property::always(VALIDITY, |model: &Self, state: &State| {
                !model
                    .statements
                    .list_final_blocks(state.certified)
                    .contains(&model.bounds.get_invalid_block())
            }),
            Property::always(EPOCHS, |model: &Self, state: &State| {
                let is_foreign = |statement| {
                    let get_epoch = |block| model.bounds.find_epoch(block).map(|it| it.epoch);
                    matches!(statement, Statement::Commit(it) if get_epoch(it.block) != Some(get_view_epoch(it.view)))
                };
                state.certified & model.statements.select(is_foreign) == 0
            }),
            Property::always(COMMON_VIEW, Self::has_common_view),
            Property::sometimes(FINALITY, |model: &Self, state: &State| {
                let last_statements = model.get_statements_from(model.bounds.get_last_view());
                !model.statements.list_final_blocks(state.certified & last_statements).is_empty()
            }),
        ];
        if !self.bounds.restarts.is_empty() {
            properties.push(Property::sometimes(REJOIN, Self::can_restarted_verifier_finalize));
        }
        properties
    }
}
