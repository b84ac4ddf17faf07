//! The steps of a recovery, and the rules that guard them.
//!
//! Consensus within an incarnation is one step, in which a quorum of verifiers with equal heads extends them.
//! `signing_rules` checks what that stands for. The adversary picks every step and every proposal, and its verifier
//! signs everything in every incarnation.
//!
//! The production `IncarnationRecord` decides whether a process approves, votes and enters. A disabled rule gives it a
//! false input, or overrides its result.

use attestlog_consensus::rules::IncarnationRecord;
use stateright::{Model, Property};

use crate::properties::{self, FENCE, RUNNING_LOG, SINGLE_CHAIN, Scenario};
use crate::state::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A certificate counts only in the incarnation that its signatures cover.
    SignedIncarnation,
    /// A verifier signs only a proposal that lists its disk nonce, which it replaces at each signature and restore.
    DiskNonce,
    /// A verifier signs only a base that extends its head.
    BaseExtendsHead,
    /// A verifier that has signed neither votes nor answers freshness rounds until it enters another incarnation.
    StopBeforeSigning,
    /// A proof alone moves a verifier only if its disk records that proposal as the last one that it signed.
    LastSignature,
    /// Any other change of incarnation needs replies to a nonce from a quorum that votes in the new one. If this is disabled, a proof
    /// suffices, and a process signs and follows only numbers above all that it has signed or entered.
    FreshQuorum,
    /// A process never returns to an incarnation that its disk has left.
    NoReturn,
    /// A round times out before a verifier can be restored.
    RoundTimeout,
    /// A round's quorum counts only under keys that the process has not seen retired.
    CurrentKeys,
    /// A process whose head does not survive reports that, and stops.
    SurvivingHead,
    /// A verifier that enters an incarnation by `FreshQuorum` is amnesiac in it.
    AmnesiacEntry,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExtraProcess {
    /// Verifies blocks and follows recoveries, like an observer.
    Client,
    /// The disk that verifier 0 had before the last restore, which runs again under the same key.
    OldDisk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyChange {
    /// Block 1 has replaced every key, and a restore from the genesis goes back to the retired ones.
    Secret,
    /// The adversary also holds the retired keys, and has forged a recovery with them.
    Leaked,
}

/// Every verifier has a stake of 1.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub honest_count: usize,
    pub byzantine_count: usize,
    /// It has the index `honest_count`.
    pub extra_process: Option<ExtraProcess>,
    /// The most blocks that become final during the run.
    pub block_count: usize,
    /// For each recovery that may be proposed, the proposer's wall clock.
    pub proposal_clocks: &'static [u8],
    /// In order, the verifiers that lose their disks together, and are restored from one backup of any final block.
    pub restores: &'static [ProcessSet],
    pub key_change: Option<KeyChange>,
    pub disabled_rule: Option<Rule>,
    /// Each must be reachable, so that a run cannot pass by doing nothing.
    pub scenarios: &'static [Scenario],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Finalize {
        voters: ProcessSet,
        incarnation: Incarnation,
        parent: BlockIndex,
    },
    /// The process gets a certificate, without the blocks between its head and `block`.
    Verify {
        process: ProcessIndex,
        block: BlockIndex,
    },
    Restore {
        verifiers: ProcessSet,
        backup: BlockIndex,
    },
    /// An amnesiac votes again, after a handshake with a quorum of the others.
    Rejoin {
        verifier: ProcessIndex,
        head: BlockIndex,
    },
    Propose {
        base: BlockIndex,
    },
    Sign {
        verifier: ProcessIndex,
        recovery: RecoveryIndex,
    },
    /// A signer gets the proof.
    Enter {
        verifier: ProcessIndex,
        recovery: RecoveryIndex,
    },
    /// A process learns that its incarnation is not the current one.
    Follow {
        process: ProcessIndex,
        incarnation: Incarnation,
    },
}

fn has_member(set: ProcessSet, process: ProcessIndex) -> bool {
    set & (1 << process) != 0
}

impl Bounds {
    fn is_enabled(&self, rule: Rule) -> bool {
        self.disabled_rule != Some(rule)
    }

    fn get_verifiers(&self) -> ProcessSet {
        (1 << self.honest_count) - 1
    }

    fn is_client(&self, process: ProcessIndex) -> bool {
        process == self.honest_count && self.extra_process == Some(ExtraProcess::Client)
    }

    /// Counts the Byzantine verifiers, and the old disk as verifier 0. `processes` has no client.
    fn is_quorum(&self, processes: ProcessSet) -> bool {
        let keys = (processes & self.get_verifiers()) | (processes >> self.honest_count);
        3 * (keys.count_ones() as usize + self.byzantine_count)
            > 2 * (self.honest_count + self.byzantine_count)
    }

    pub fn is_proof(&self, recovery: &Recovery) -> bool {
        recovery.is_forged || self.is_quorum(recovery.signers)
    }

    /// Yields the processes that vote and answer freshness rounds in `incarnation`.
    fn iter_voters(
        &self,
        state: &State,
        incarnation: Incarnation,
    ) -> impl Iterator<Item = (ProcessIndex, Disk)> {
        state.iter_disks().filter(move |(process, disk)| {
            let is_stopped = disk.to_record().is_stopped() && self.is_enabled(Rule::StopBeforeSigning);
            disk.incarnation == incarnation && !disk.is_amnesiac && !is_stopped && !self.is_client(*process)
        })
    }

    fn get_voters(&self, state: &State, incarnation: Incarnation) -> ProcessSet {
        self.iter_voters(state, incarnation).map(|(process, _)| 1 << process).sum()
    }

    pub fn is_running(&self, state: &State, incarnation: Incarnation) -> bool {
        self.is_quorum(self.get_voters(state, incarnation))
    }

    /// Every process always has an open round. The adversary collects each reply as soon as it can exist, and delivers
    /// them when it likes.
    fn collect_replies(&self, state: &mut State) {
        for incarnation in state.iter_incarnations().filter(|_| self.is_enabled(Rule::FreshQuorum)) {
            let (voters, slot) = (self.get_voters(state, incarnation), get_slot(incarnation));
            for disk in state.iter_disks_mut().filter(|disk| disk.to_record().may_follow(incarnation)) {
                disk.repliers[slot] |= voters;
            }
        }
    }

    /// Returns the verifier's record after its approval, unless it refuses.
    fn record_approval(
        &self,
        state: &State,
        verifier: ProcessIndex,
        disk: Disk,
        index: RecoveryIndex,
    ) -> Option<IncarnationRecord<Incarnation, ()>> {
        let (recovery, mut record) = (&state.recoveries[index], disk.to_record());
        let is_offered = has_member(self.get_verifiers(), verifier)
            && !recovery.is_forged
            && (recovery.number > state.get_highest_number(disk) || self.is_enabled(Rule::FreshQuorum));
        let is_listed = has_member(recovery.listed_verifiers, verifier) || !self.is_enabled(Rule::DiskNonce);
        let keeps_head = state.extends(recovery.base, disk.head) || !self.is_enabled(Rule::BaseExtendsHead);
        (is_offered && record.record_approval(Some(index), is_listed.then_some(()), keeps_head).is_ok())
            .then_some(record)
    }

    fn may_enter(&self, state: &State, verifier: ProcessIndex, disk: Disk, recovery: RecoveryIndex) -> bool {
        let proof = &state.recoveries[recovery];
        let has_signed = !self.is_enabled(Rule::LastSignature) && has_member(proof.signers, verifier);
        self.is_proof(proof) && (disk.to_record().awaits_proof(Some(recovery)) || has_signed)
    }

    fn may_follow(&self, state: &State, disk: Disk, incarnation: Incarnation) -> bool {
        let recovery = incarnation.map(|index| &state.recoveries[index]);
        let is_current = if self.is_enabled(Rule::FreshQuorum) {
            self.is_quorum(disk.repliers[get_slot(incarnation)])
                || recovery.is_some_and(|recovery| recovery.is_forged)
        } else {
            state.get_number(incarnation) > state.get_highest_number(disk)
        };
        let get_generation = |block: BlockIndex| state.blocks[block].key_generation;
        let has_current_keys = get_generation(state.get_base(incarnation)) >= get_generation(disk.head);
        incarnation != disk.incarnation
            && recovery.is_none_or(|recovery| self.is_proof(recovery))
            && is_current
            && (has_current_keys || !self.is_enabled(Rule::CurrentKeys))
    }

    /// Lists the minimal quorums. Any further verifier takes the block by `Step::Verify`.
    fn add_finalize_steps(&self, state: &State, incarnation: Incarnation, steps: &mut Vec<Step>) {
        for parent in 0..state.blocks.len() {
            let at_parent = self.iter_voters(state, incarnation).filter(|(_, disk)| disk.head == parent);
            let candidates: ProcessSet = at_parent.map(|(process, _)| 1 << process).sum();
            let is_minimal_quorum = |voters: &ProcessSet| {
                let mut members = (0..state.processes.len()).filter(|process| has_member(*voters, *process));
                self.is_quorum(*voters) && members.all(|process| !self.is_quorum(voters ^ (1 << process)))
            };
            let quorums =
                (1..=candidates).filter(|voters| voters & !candidates == 0).filter(is_minimal_quorum);
            steps.extend(quorums.map(|voters| Step::Finalize { voters, incarnation, parent }));
        }
    }

    fn add_process_steps(&self, state: &State, process: ProcessIndex, disk: Disk, steps: &mut Vec<Step>) {
        if !disk.to_record().is_stopped() {
            let is_accepted = |block: &BlockIndex| {
                state.get_height(*block) > state.get_height(disk.head)
                    && (state.blocks[*block].incarnation == disk.incarnation
                        || !self.is_enabled(Rule::SignedIncarnation))
            };
            steps.extend(
                (0..state.blocks.len()).filter(is_accepted).map(|block| Step::Verify { process, block }),
            );
            if disk.is_amnesiac && self.is_running(state, disk.incarnation) {
                let heads = self.iter_voters(state, disk.incarnation).map(|(_, other)| other.head);
                let head = heads.fold(disk.head, BlockIndex::max);
                steps.push(Step::Rejoin { verifier: process, head });
            }
        }
        for recovery in 0..state.recoveries.len() {
            if self.record_approval(state, process, disk, recovery).is_some() {
                steps.push(Step::Sign { verifier: process, recovery });
            }
            if self.may_enter(state, process, disk, recovery) {
                steps.push(Step::Enter { verifier: process, recovery });
            }
        }
    }

    fn finalize_block(
        &self,
        state: &mut State,
        voters: ProcessSet,
        incarnation: Incarnation,
        parent: BlockIndex,
    ) {
        let restore_count = state.restore_count;
        let has_ended = |recovery: &Recovery| {
            self.is_proof(recovery)
                && recovery.restore_count == restore_count
                && recovery.ended_incarnations == [incarnation]
        };
        if state.recoveries.iter().any(has_ended) {
            state.violated_property = Some(FENCE);
        }
        state.blocks.push(Block { parent, incarnation, restore_count, ..state.blocks[parent] });
        for process in (0..state.processes.len()).filter(|process| has_member(voters, *process)) {
            move_head(state, process, state.blocks.len() - 1);
        }
    }

    fn restore_disks(&self, state: &mut State, verifiers: ProcessSet, backup: BlockIndex) {
        state.restore_count += 1;
        if self.extra_process == Some(ExtraProcess::OldDisk) && state.restore_count == self.restores.len() {
            state.processes[self.honest_count] = state.processes[0];
        }
        for verifier in (0..self.honest_count).filter(|verifier| has_member(verifiers, *verifier)) {
            state.processes[verifier] =
                Process::Running(Disk::new(state.blocks[backup].incarnation, backup, true));
        }
        replace_nonces(state, verifiers);
        if self.is_enabled(Rule::RoundTimeout) {
            state.iter_disks_mut().for_each(|disk| disk.repliers = Default::default());
        }
    }

    fn propose_recovery(&self, state: &mut State, base: BlockIndex) {
        let disks = state.iter_disks().filter(|(process, _)| has_member(self.get_verifiers(), *process));
        let known_number = disks.map(|(_, disk)| state.get_highest_number(disk)).max().unwrap_or(0);
        let number = self.proposal_clocks[state.recoveries.len()].max(known_number + 1);
        state.recoveries.push(Recovery {
            base,
            number: if self.is_enabled(Rule::FreshQuorum) { 0 } else { number },
            listed_verifiers: self.get_verifiers(),
            signers: 0,
            is_forged: false,
            ended_incarnations: Vec::new(),
            restore_count: state.restore_count,
        });
    }

    fn enter_incarnation(
        &self,
        state: &mut State,
        process: ProcessIndex,
        incarnation: Incarnation,
        may_be_amnesiac: bool,
    ) {
        let (head, base) = (get_disk(state, process).head, state.get_base(incarnation));
        if state.blocks[head].incarnation != incarnation {
            if self.is_enabled(Rule::SurvivingHead) && !state.extends(base, head) {
                state.processes[process] = Process::Replaced;
                return;
            }
            move_head(state, process, base);
        }
        let disk = get_disk(state, process);
        let mut record = disk.to_record();
        let is_amnesiac = record.enter_incarnation(incarnation) && may_be_amnesiac;
        record.left_incarnations.retain(|_| self.is_enabled(Rule::NoReturn));
        *disk = Disk::new(incarnation, disk.head, is_amnesiac).with_record(&record);
    }
}

fn get_disk(state: &mut State, process: ProcessIndex) -> &mut Disk {
    let Process::Running(disk) = &mut state.processes[process] else {
        panic!("process {process} is not running")
    };
    disk
}

fn move_head(state: &mut State, process: ProcessIndex, block: BlockIndex) {
    let previous_head = std::mem::replace(&mut get_disk(state, process).head, block);
    if !state.extends(block, previous_head) {
        state.violated_property = Some(SINGLE_CHAIN);
    }
}

fn replace_nonces(state: &mut State, verifiers: ProcessSet) {
    state.recoveries.iter_mut().for_each(|recovery| recovery.listed_verifiers &= !verifiers);
}

/// The verifier first stores the base. Without `Rule::BaseExtendsHead` it discards its other blocks.
fn sign_recovery(
    state: &mut State,
    verifier: ProcessIndex,
    recovery: RecoveryIndex,
    record: &IncarnationRecord<Incarnation, ()>,
) {
    let previous = *get_disk(state, verifier);
    let proposal = &mut state.recoveries[recovery];
    proposal.signers |= 1 << verifier;
    if let Err(index) = proposal.ended_incarnations.binary_search(&previous.incarnation) {
        proposal.ended_incarnations.insert(index, previous.incarnation);
    }
    *get_disk(state, verifier) = Disk { head: proposal.base, ..previous.with_record(record) };
    if record.disk_nonce.is_none() {
        replace_nonces(state, 1 << verifier);
    }
}

impl Model for Bounds {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let create_block =
            |key_generation| Block { parent: GENESIS, incarnation: None, key_generation, restore_count: 0 };
        let blocks = Vec::from_iter((0..=u8::from(self.key_change.is_some())).map(create_block));
        let running = Process::Running(Disk::new(None, blocks.len() - 1, false));
        let mut processes = vec![running; self.honest_count];
        processes.extend(self.extra_process.map(|kind| match kind {
            ExtraProcess::Client => running,
            ExtraProcess::OldDisk => Process::Absent,
        }));
        let mut state =
            State { blocks, recoveries: Vec::new(), processes, restore_count: 0, violated_property: None };
        if self.key_change == Some(KeyChange::Leaked) {
            self.propose_recovery(&mut state, GENESIS);
            state.recoveries[0].is_forged = true;
        }
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.violated_property.is_some() {
            return;
        }
        for incarnation in state.iter_incarnations() {
            if state.blocks.len() <= self.block_count + usize::from(self.key_change.is_some()) {
                self.add_finalize_steps(state, incarnation, steps);
            }
            let followers = state.iter_disks().filter(|(_, disk)| self.may_follow(state, *disk, incarnation));
            steps.extend(followers.map(|(process, _)| Step::Follow { process, incarnation }));
        }
        for block in 0..state.blocks.len() {
            let verifiers = self.restores.get(state.restore_count);
            steps.extend(verifiers.map(|&verifiers| Step::Restore { verifiers, backup: block }));
            if state.recoveries.len() < self.proposal_clocks.len() {
                steps.push(Step::Propose { base: block });
            }
        }
        state.iter_disks().for_each(|(process, disk)| self.add_process_steps(state, process, disk, steps));
    }

    fn next_state(&self, previous: &State, step: Step) -> Option<State> {
        let mut state = previous.clone();
        match step {
            Step::Finalize { voters, incarnation, parent } => {
                self.finalize_block(&mut state, voters, incarnation, parent)
            }
            Step::Verify { process, block } => move_head(&mut state, process, block),
            Step::Restore { verifiers, backup } => self.restore_disks(&mut state, verifiers, backup),
            Step::Rejoin { verifier, head } => {
                move_head(&mut state, verifier, head);
                get_disk(&mut state, verifier).is_amnesiac = false;
            }
            Step::Propose { base } => self.propose_recovery(&mut state, base),
            Step::Sign { verifier, recovery } => {
                let record =
                    self.record_approval(previous, verifier, *get_disk(&mut state, verifier), recovery)?;
                sign_recovery(&mut state, verifier, recovery, &record)
            }
            Step::Enter { verifier, recovery } => self.enter_incarnation(
                &mut state,
                verifier,
                Some(recovery),
                self.is_enabled(Rule::LastSignature),
            ),
            Step::Follow { process, incarnation } => {
                let disk = *get_disk(&mut state, process);
                // A signer has stopped already. A round can also be older than an incarnation's first block.
                let has_block = state.blocks[disk.head].incarnation == disk.incarnation;
                if disk.signed_recovery.is_none() && has_block && self.is_running(previous, disk.incarnation)
                {
                    state.violated_property = Some(RUNNING_LOG);
                }
                let may_be_amnesiac = self.is_enabled(Rule::AmnesiacEntry) && !self.is_client(process);
                self.enter_incarnation(&mut state, process, incarnation, may_be_amnesiac);
            }
        }
        self.collect_replies(&mut state);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::list_properties(self.scenarios)
    }
}
