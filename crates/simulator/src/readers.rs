//! Clients that follow the log across recoveries with the production verifier, from whatever any process shows them.

use std::time::Duration;

use attestlog_client::http::ProofVerifier;
use attestlog_types::freshness_proof::FreshnessProof;
use attestlog_types::{FinalityProof, Header, IncarnationId, Phase};
use rand::Rng;

use crate::checks::Checker;
use crate::process::{Process, collect_replies, list_offered_chains};
use crate::world::World;
use crate::{Simulation, ViolationKind};

pub(crate) struct Reader {
    verifier: ProofVerifier,
    /// The head that it has last reported.
    head: Header,
}

fn create_head_proof(checker: &Checker) -> FinalityProof {
    let header = *checker.chain.get_head().get_header();
    let vote = checker.iter_certified_votes(Phase::Commit).find(|vote| vote.height == header.height);
    let certificate = vote.map(|vote| checker.assemble_certificate(vote));
    FinalityProof { header, descendants: Vec::new(), certificate }
}

impl Reader {
    fn poll_log(&mut self, world: &mut World, peers: &[&Process]) {
        let mut is_confirmed = false;
        for chain in list_offered_chains(world, peers) {
            let (committee, challenge) =
                (chain.get_latest(), FreshnessProof::compute_challenge(&[world.rng.random()]));
            let replies = collect_replies(world, peers, committee, &challenge);
            let statements = replies.iter().filter_map(|reply| reply.statement);
            let valid_statements = statements.filter(|it| it.verify(committee, &challenge).is_ok());
            let stake = valid_statements.map(|it| committee.get_stake(it.verifier)).sum();
            // It refuses most chains and heads.
            let _ =
                self.verifier.enter_incarnation(&chain, committee.is_quorum(stake).then_some(Duration::ZERO));
            self.verifier.extend_epochs(&chain);
            is_confirmed |= committee.is_quorum(stake)
                && chain.get_incarnation() == self.verifier.get_epochs().get_incarnation();
        }
        for checker in world.iter_checkers().filter(|_| is_confirmed) {
            let _ = self.verifier.verify_finality(&mut create_head_proof(checker));
        }
        self.check_head(world);
    }

    /// It must report a changed log exactly if its incarnation lacks its previous head.
    fn check_head(&mut self, world: &mut World) {
        let chain = &world.get_checker(self.verifier.get_epochs().get_incarnation()).chain;
        let head = self.verifier.get_head().map_or(self.head, |proof| proof.header);
        let has_survived = self.verifier.check_head_survived().is_ok();
        if has_survived != (chain.is_final(&self.head) && chain.is_final(&head)) {
            let detail =
                format!("a reader went from {:?} to {head:?}; has_survived is {has_survived}", self.head);
            world.checker.report_violation(ViolationKind::WrongAnswer, detail);
        }
        self.head = head;
    }

    fn is_stopped(&self) -> bool {
        self.verifier.check_head_survived().is_err()
    }
}

impl Simulation {
    /// Adds a reader that has verified the current head, and returns its index. It reads again after a recovery.
    pub fn add_reader(&mut self) -> usize {
        let verifier = ProofVerifier::new(self.world.checker.epochs.clone());
        let mut proof = create_head_proof(&self.world.checker);
        verifier.start_without_round();
        verifier.verify_finality(&mut proof).expect("the head is certified");
        self.readers.push(Reader { verifier, head: proof.header });
        self.readers.len() - 1
    }

    /// Returns `None` once the reader has reported a changed log.
    pub fn get_reader_incarnation(&self, index: usize) -> Option<IncarnationId> {
        let reader = &self.readers[index];
        (!reader.is_stopped()).then(|| reader.verifier.get_epochs().get_incarnation())
    }

    pub(crate) fn poll_readers(&mut self) {
        let peers: Vec<_> = self.processes.iter().filter(|process| process.is_answering()).collect();
        for reader in self.readers.iter_mut().filter(|reader| !reader.is_stopped()) {
            reader.poll_log(&mut self.world, &peers);
        }
    }
}
