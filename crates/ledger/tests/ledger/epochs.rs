//! Execution decides that a block ends its epoch.

use attestlog_ledger::{ExecutionPath, Ledger};
use attestlog_types::ResultCode::*;
use attestlog_types::epoch::testing::TestKeys;
use attestlog_types::epoch::{EpochChain, EpochConfig, EpochLimits, EpochProof, EpochState};
use attestlog_types::testing::TestCluster;
use attestlog_types::{Action, Block, BlockContents, Envelope, Hash, HeaderOptions, Operation};

use crate::fixture::{Fixture, KEYS, OPERATOR, PATHS, SUBMITTER, copy_ledger, link};

pub struct EpochFixture {
    pub base: Fixture,
    cluster: TestCluster,
    keys: TestKeys,
}

impl EpochFixture {
    pub fn new() -> Self {
        let base = Fixture::new(4);
        let cluster = TestCluster { genesis: base.genesis.clone(), ..TestCluster::new(&[1], 1, 0) };
        Self { base, keys: TestKeys::new(&cluster), cluster }
    }

    fn get_state(&self) -> EpochState {
        EpochState::clone(&self.base.ledger.get_epoch_state(self.base.ledger.get_tip().height).unwrap())
    }

    /// Returns the envelopes that schedule and activate `config` as the successor of `current`.
    fn sign_change(&mut self, current: &EpochConfig, config: &EpochConfig) -> [Envelope; 2] {
        let proposal = self.get_state().create_proposal(&self.base.genesis, config.clone());
        let statements = self.keys.sign_readiness(config, self.base.time_ms * 1000);
        [
            self.cluster
                .sign_schedule_envelope(self.base.create_id(), &self.keys.sign_proposal(current, proposal)),
            self.cluster.sign_activation_envelope(self.base.create_id(), &statements),
        ]
    }

    /// Begins an epoch with other limits.
    pub fn change_limits(&mut self, change: impl FnOnce(&mut EpochLimits)) {
        self.change_config(|config| change(&mut config.limits));
    }

    pub fn change_config(&mut self, change: impl FnOnce(&mut EpochConfig)) {
        let current = self.get_state().current;
        let mut config = current.create_successor();
        change(&mut config);
        let envelopes = self.sign_change(&current, &config);
        assert_eq!(self.base.build_from_envelopes(&envelopes).get_results(), [Committed; 2]);
    }

    fn sign_rotation(&mut self) -> (EpochConfig, [Envelope; 2]) {
        let current = self.get_state().current;
        let config = self.keys.replace_keys(&current);
        let envelopes = self.sign_change(&current, &config);
        (config, envelopes)
    }

    fn sign_as_submitter(&mut self, envelope: &Envelope) -> Envelope {
        let operation = Operation { id: self.base.create_id(), ..envelope.get_operations()[0] };
        let (key, attachment) = (&KEYS[usize::from(SUBMITTER)], envelope.get_attachment().unwrap());
        Envelope::sign_with_attachment(&self.base.genesis, SUBMITTER, key, operation, attachment).unwrap()
    }
}

fn check_execution(ledger: &mut Ledger, block: &Block) {
    for path in PATHS {
        assert!(ledger.trace_block(block, path).unwrap().matches_block(block));
        assert_eq!(ledger.execute_block(block, path), Ok(()));
    }
}

#[test]
fn activation_makes_a_boundary_that_copies_and_epoch_chains_accept() {
    let mut fixture = EpochFixture::new();
    let mut chain = EpochChain::new(fixture.base.genesis.clone());
    let mut replayed = copy_ledger(&fixture.base.ledger, 0);
    for epoch in 0..3 {
        let (config, [schedule, activation]) = fixture.sign_rotation();
        // Only the activation is open to every signer.
        let (forbidden, activation) =
            (fixture.sign_as_submitter(&schedule), fixture.sign_as_submitter(&activation));
        let steps = [(forbidden, Unauthorized), (schedule, Committed), (activation, Committed)];
        for (index, (envelope, result)) in steps.into_iter().enumerate() {
            let mut copy = copy_ledger(&fixture.base.ledger, fixture.base.ledger.get_tip().height);
            let block = fixture.base.build_from_envelopes(&[envelope]);
            assert_eq!(block.get_results(), [result]);
            assert_eq!((block.get_header().epoch, block.get_header().is_boundary()), (epoch, index == 2));
            check_execution(&mut copy, &block);
            replayed.replay_block(&block).unwrap();
        }
        let (boundary, next_config) = (fixture.base.ledger.get_tip(), fixture.get_state().current);
        assert_eq!(*next_config, config);
        let certificate = fixture.keys.certify_header(chain.get_latest(), &boundary);
        assert_eq!(chain.append_proof(EpochProof { boundary, certificate, next_config }), Ok(true));
    }
    assert_eq!(replayed.verify_state_root(), Ok(()));
}

#[test]
fn header_cannot_claim_or_hide_a_boundary() {
    let mut fixture = EpochFixture::new();
    let (_, envelopes) = fixture.sign_rotation();
    for (envelope, false_hash) in envelopes.into_iter().zip([Some(Hash::ZERO), None]) {
        let parent = fixture.base.ledger.get_tip();
        let mut copy = copy_ledger(&fixture.base.ledger, parent.height);
        let block = fixture.base.build_from_envelopes(&[envelope]);
        let (header, contents) =
            (block.get_header(), BlockContents::new(block.get_body().clone(), block.get_results().to_vec()));
        let options = HeaderOptions { next_epoch_hash: false_hash, ..header.get_options() };
        let altered = contents.into_block_with_options(
            &parent,
            header.timestamp_us,
            header.delta_hash,
            header.state_root,
            options,
        );
        let error = copy.execute_block(&altered, ExecutionPath::Tuned).unwrap_err();
        assert!(error.to_string().contains("next_epoch_hash"), "{error}");
        check_execution(&mut copy, &block);
    }
}

#[test]
fn one_block_ends_at_most_one_epoch_and_a_rollback_restores_it() {
    let mut fixture = EpochFixture::new();
    let (initial_state, (config, first)) = (fixture.get_state(), fixture.sign_rotation());
    let second = fixture.sign_change(&config, &config.create_successor());
    let block = fixture.base.build_from_envelopes(&[first, second].concat());
    assert_eq!(block.get_results(), [Committed, Committed, StaleEpoch, StaleEpoch]);
    assert_eq!(fixture.get_state().current.epoch, 1);
    fixture.base.ledger.rollback_to(block.get_header().parent_hash).unwrap();
    assert_eq!(fixture.get_state(), initial_state);
    assert_eq!(fixture.base.build_block(&[]).get_header().state_root, fixture.base.genesis.state_root);
}

#[test]
fn rejected_and_reverted_operations_change_nothing() {
    let mut fixture = EpochFixture::new();
    let (current, (config, [schedule, activation])) = (fixture.get_state().current, fixture.sign_rotation());
    let [invalid, _] = fixture.sign_change(&current, &EpochConfig { nodes: Vec::new(), ..config.clone() });
    let [unapproved, _] = fixture.sign_change(&config, &config);
    let early = fixture.sign_as_submitter(&activation);
    let block = fixture.base.build_from_envelopes(&[invalid, unapproved, early]);
    assert_eq!(block.get_results(), [InvalidEpochConfig, MissingApproval, NoScheduledChange]);
    assert_eq!(block.get_header().state_root, fixture.base.genesis.state_root);

    let state_root = fixture.base.build_from_envelopes(&[schedule]).get_header().state_root;
    let unready = fixture.cluster.sign_activation_envelope(fixture.base.create_id(), &[]);
    assert_eq!(fixture.base.build_from_envelopes(&[unready]).get_results(), [MembersNotReady]);
    let cancellation = Action::CancelEpoch { config_hash: config.compute_hash() };
    let group =
        [link(Operation::new(fixture.base.create_id(), cancellation)), fixture.base.create_transfer(1, 1, 1)];
    assert_eq!(fixture.base.execute_operations(OPERATOR, &group), [LinkedFailed, SameAccount]);
    assert_eq!(fixture.base.ledger.get_tip().state_root, state_root);

    let operation = Operation::new(fixture.base.create_id(), cancellation);
    assert_eq!(fixture.base.execute_operations(OPERATOR, &[operation]), [Committed]);
    assert_eq!(fixture.base.build_from_envelopes(&[activation]).get_results(), [NoScheduledChange]);
}

#[test]
fn limits_apply_from_the_block_after_the_boundary() {
    let mut fixture = EpochFixture::new();
    let current = fixture.get_state().current;
    let mut config = current.create_successor();
    config.limits.max_holds = 2;
    let mut envelopes = fixture.sign_change(&current, &config).to_vec();
    let hold = Action::Hold { debit: 1, credit: 2, amount: 1, timeout_seconds: 60 };
    let [within_boundary @ .., later] = [0; 4].map(|_| Operation::new(fixture.base.create_id(), hold));
    envelopes.push(fixture.base.sign_envelope(OPERATOR, &within_boundary));
    assert_eq!(fixture.base.build_from_envelopes(&envelopes).get_results(), [Committed; 5]);
    assert_eq!(fixture.base.execute_operations(OPERATOR, &[later]), [CapacityExceeded]);
}
