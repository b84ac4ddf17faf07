//! Random submissions, copies, forgeries, disconnections, lost messages, leader changes and abandoned blocks.

use std::collections::BTreeMap;

use attestlog_types::wire::Refusal;
use attestlog_types::{Envelope, Hash};
use rand::prelude::*;

use super::cluster::{Client, Cluster, SEQUENCERS};
use crate::intake::limits::{REPAIR_INTERVAL_US, STREAM_TIMEOUT_US};

struct RandomRun {
    random: StdRng,
    cluster: Cluster,
    clients: Vec<Client>,
    envelopes: Vec<Envelope>,
    /// By hash, the admitted envelopes, each with whether its signature is valid.
    admitted: BTreeMap<Hash, (Envelope, bool)>,
}

impl RandomRun {
    fn connect_client(&mut self) {
        let node = *SEQUENCERS.choose(&mut self.random).unwrap();
        self.clients.push(self.cluster.connect_client(node, self.random.random_range(0..3)));
    }

    fn submit_envelope(&mut self) {
        let Self { random, cluster, .. } = self;
        if self.envelopes.is_empty() || random.random_bool(0.7) {
            self.envelopes.push(cluster.sign_transfers(*[1, 1, 3, 70, 600].choose(random).unwrap()));
        }
        let envelope = self.envelopes.iter().rev().take(5).choose(random).unwrap();
        let is_valid = random.random_bool(0.9);
        let envelope = if is_valid { envelope.clone() } else { cluster.forge_envelope(envelope) };
        let backlog_weight = *[0, 0, 50, u32::MAX].choose(random).unwrap();
        if self.clients.choose_mut(random).unwrap().submit_envelope(&envelope, backlog_weight).is_ok() {
            self.admitted.insert(envelope.compute_hash(), (envelope, is_valid));
        }
    }

    fn run_event(&mut self) {
        match self.random.random_range(0..20) {
            0 => {
                self.clients.swap_remove(self.random.random_range(0..self.clients.len())).close_connection();
                self.connect_client();
            }
            1 => self.cluster.set_leader(*SEQUENCERS.choose(&mut self.random).unwrap()),
            2 => self.cluster.review_envelopes(),
            3 => self.cluster.advance_time(REPAIR_INTERVAL_US),
            4..=5 => {
                let block = self.cluster.propose_block(self.random.random_range(1..1000));
                if self.random.random_bool(0.7) {
                    self.cluster.finalize_block(&block);
                }
            }
            6..=10 => {
                for (sender, recipient, message) in self.cluster.run_step() {
                    for _ in 0..self.random.random_range(0..3) {
                        self.cluster.deliver_message(sender, recipient, &message);
                    }
                }
            }
            _ => self.submit_envelope(),
        }
    }

    fn drain_intakes(&mut self) {
        let has_open_envelopes = |cluster: &Cluster| {
            SEQUENCERS.into_iter().any(|node| !cluster.lock_intake(node).open_envelopes.is_empty())
        };
        for _ in 0..100 {
            self.cluster.review_envelopes();
            self.cluster.advance_time(REPAIR_INTERVAL_US);
            self.cluster.commit_block(1000);
            if !has_open_envelopes(&self.cluster) {
                // A receiver that missed a stream's last announcement keeps its batches for this long.
                return self.cluster.advance_time(STREAM_TIMEOUT_US + REPAIR_INTERVAL_US);
            }
        }
        panic!("envelopes are still open after 100 blocks");
    }

    fn check_answers(&self) {
        let blocks = &self.cluster.final_blocks;
        for client in &self.clients {
            let mut answers = client.list_answers(blocks);
            answers.sort_by_key(|(request_id, _)| *request_id);
            let admitted_ids = (0..).zip(&client.submissions).filter(|(_, it)| it.1).map(|(id, _)| id);
            assert_eq!(Vec::from_iter(answers.iter().map(|it| it.0)), Vec::from_iter(admitted_ids));
            for (request_id, answer) in answers {
                let (_, is_valid) = self.admitted[&client.submissions[request_id as usize].0.compute_hash()];
                let is_expected = match &answer {
                    Ok(_) => is_valid,
                    Err(Refusal::InvalidSignature) => !is_valid,
                    Err(refusal) => *refusal == Refusal::AlreadyLogged,
                };
                assert!(is_expected, "{answer:?} for an envelope with is_valid = {is_valid}");
            }
        }
        let valid = self.admitted.values().filter(|(_, is_valid)| *is_valid);
        let mut expected_ids = Vec::from_iter(valid.flat_map(|it| it.0.get_operations()).map(|it| it.id));
        let logged = blocks.iter().flat_map(|block| block.get_body().get_operations());
        let mut logged_ids = Vec::from_iter(logged.map(|it| it.id));
        expected_ids.sort_unstable();
        logged_ids.sort_unstable();
        assert!(logged_ids == expected_ids, "{} ids logged of {}", logged_ids.len(), expected_ids.len());
    }
}

#[test]
fn every_admitted_envelope_is_answered_once_and_returns_its_credit() {
    for seed in 0..40 {
        println!("seed {seed}");
        let mut run = RandomRun {
            random: StdRng::seed_from_u64(seed),
            cluster: Cluster::new(),
            clients: Vec::new(),
            envelopes: Vec::new(),
            admitted: BTreeMap::new(),
        };
        (0..6).for_each(|_| run.connect_client());
        (0..400).for_each(|_| run.run_event());
        run.drain_intakes();
        run.check_answers();
        for replica in SEQUENCERS.map(|node| run.cluster.get_replica(node)) {
            let intake = replica.intake.lock();
            let statistics = intake.get_statistics();
            assert_eq!((statistics.queued_operations, statistics.stream_weight), (0, 0));
            assert_eq!(replica.get_untaken_weight(), 0);
            assert!(intake.credits.is_idle());
        }
    }
}
