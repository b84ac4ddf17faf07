//! The rules of an epoch change, and what a chain of epoch proofs accepts.

use attestlog_types::epoch::testing::TestKeys;
use attestlog_types::epoch::{
    Checkpoint, EpochChain, EpochConfig, EpochError, EpochState, MAX_READINESS_AGE_US, Readiness,
    SignedClaim, SignedProposal,
};
use attestlog_types::statement::{Claim, Fact};
use attestlog_types::testing::{TestCluster, build_unexecuted_block};
use attestlog_types::{FinalityProof, Hash, Header, Phase, Role, VerifyError};

const NOW_US: u64 = 1_000_000_000;

struct Fixture {
    cluster: TestCluster,
    keys: TestKeys,
    state: EpochState,
}

impl Fixture {
    /// Six verifiers of stake 1, and three sequencers.
    fn new() -> Self {
        let cluster = TestCluster::new(&[1; 6], 3, 1);
        Self { keys: TestKeys::new(&cluster), state: EpochState::from_genesis(&cluster.genesis), cluster }
    }

    fn sign_change(&mut self, change: impl FnOnce(&mut EpochConfig, &mut TestKeys)) -> SignedProposal {
        let mut config = self.state.current.create_successor();
        change(&mut config, &mut self.keys);
        self.keys
            .sign_proposal(&self.state.current, self.state.create_proposal(&self.cluster.genesis, config))
    }

    fn schedule_change(&mut self, signed: &SignedProposal) -> Result<(), EpochError> {
        let previous = self.state.clone();
        let result = self.state.schedule_change(&self.cluster.genesis, signed.clone());
        assert_eq!(result.is_err(), self.state == previous);
        result
    }

    fn check_refusal(&mut self, signed: &SignedProposal, expected: &str) {
        let message = self.schedule_change(signed).unwrap_err().to_string();
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    }

    /// Returns a chain in which every epoch has 3 blocks and new keys.
    fn build_chain(&mut self, epoch_count: u64) -> EpochChain {
        let mut chain = EpochChain::new(self.cluster.genesis.clone());
        for _ in 0..epoch_count {
            let parent = build_child(&build_child(chain.get_latest().get_base_header(), 1), 1);
            let config = self.keys.replace_keys(chain.get_latest().get_config());
            assert_eq!(chain.append_proof(self.keys.prove_boundary(&chain, &parent, config)), Ok(true));
        }
        chain
    }
}

fn build_child(parent: &Header, elapsed_us: u64) -> Header {
    *build_unexecuted_block(parent, parent.timestamp_us + elapsed_us, &[]).get_header()
}

#[test]
fn invalid_configuration_is_refused_with_its_cause() {
    type Change = fn(&mut EpochConfig, &mut TestKeys);
    let cases: [(Change, &str); 14] = [
        (|config, _| config.nodes[1].public_key = config.nodes[0].public_key, "duplicate key"),
        (|config, _| config.nodes.retain(|node| node.role != Role::Sequencer), "there is no sequencer"),
        (|config, _| config.nodes.retain(|node| node.role != Role::Verifier), "there is no verifier"),
        (|config, _| config.nodes[2].stake = 0, "verifier-2 has stake 0"),
        (|config, _| config.nodes[6].stake = 1, "sequencer-0 has stake 1"),
        (|config, _| config.nodes[2].stake = u64::MAX, "total stake"),
        (|config, _| config.epoch = 0, "stale epoch"),
        (|config, _| config.epoch = 2, "stale epoch"),
        (|config, _| config.protocol_version += 2, "protocol_version is 4"),
        (|config, _| config.limits.signer_share_percent = 0, "signer_share_percent"),
        (|config, _| config.nodes[8].role = Role::Observer, "changes a node's name or role"),
        (|config, _| config.nodes.swap(0, 1), "ids must ascend"),
        (|config, keys| config.add_member("../x", Role::Observer, 0, keys.add_key("x")).stake = 0, "letters"),
        (
            |config, _| {
                let removed = config.nodes.remove(0);
                config.add_member("verifier-6", Role::Verifier, 1, removed.public_key);
            },
            "has the public key of verifier-0",
        ),
    ];
    let mut fixture = Fixture::new();
    for (change, expected) in cases {
        let signed = fixture.sign_change(change);
        fixture.check_refusal(&signed, expected);
    }
}

#[test]
fn change_needs_a_quorum_of_approvals_and_each_new_key() {
    let mut fixture = Fixture::new();
    let complete = fixture.sign_change(|config, keys| config.nodes[0].public_key = keys.add_key("new"));
    let select_signatures = |indexes: &[usize]| SignedProposal {
        signatures: indexes.iter().map(|index| complete.signatures[*index]).collect(),
        ..complete.clone()
    };
    fixture.check_refusal(&select_signatures(&[0, 1, 2, 3, 6]), "stake 4 of 6");
    fixture.check_refusal(&select_signatures(&[0, 0, 0, 0, 0, 6]), "stake 1 of 6");
    fixture.check_refusal(&select_signatures(&[0, 1, 2, 3, 4, 5]), "proof of possession");
    let mut altered = complete.clone();
    altered.proposal.config.nodes[0].stake = 100;
    fixture.check_refusal(&altered, "verifier-0 signed another proposal");
    altered.proposal.cluster_id = Hash::ZERO;
    fixture.check_refusal(&altered, "is for cluster");
    assert_eq!(fixture.schedule_change(&select_signatures(&[1, 2, 3, 4, 5, 6])), Ok(()));
    fixture.check_refusal(&complete, "already scheduled");
}

#[test]
fn cancellation_voids_the_approvals() {
    let mut fixture = Fixture::new();
    let signed = fixture.sign_change(|config, _| config.nodes[0].stake = 2);
    fixture.schedule_change(&signed).unwrap();
    assert_eq!(fixture.state.cancel_change(&Hash::ZERO), Err(EpochError::NoScheduledChange));
    assert_eq!(fixture.state.cancel_change(&signed.proposal.config.compute_hash()), Ok(()));
    assert_eq!(fixture.state.activate_change(&[], NOW_US), Err(EpochError::NoScheduledChange));
    fixture.check_refusal(&signed, "stale epoch");
    let signed = fixture.sign_change(|config, _| config.nodes[0].stake = 2);
    assert_eq!(fixture.schedule_change(&signed), Ok(()));
}

#[test]
fn change_waits_for_recent_statements_of_enough_new_members() {
    let mut fixture = Fixture::new();
    let signed = fixture
        .sign_change(|config, keys| *config = keys.replace_keys(&EpochConfig { epoch: 0, ..config.clone() }));
    fixture.schedule_change(&signed).unwrap();
    let (config, Fixture { keys, state, cluster }) = (&signed.proposal.config, &mut fixture);
    let all = keys.sign_readiness(config, NOW_US);
    let select_statements = |ids: &[usize]| Vec::from_iter(ids.iter().map(|id| all[*id]));
    let mut without_history = all.clone();
    for (statement, node) in without_history.iter_mut().zip(&config.nodes[..3]) {
        *statement =
            Readiness::sign(&config.compute_hash(), node.id, keys.get_key(&node.public_key), NOW_US, false);
    }
    let sign_with_old_key = |(id, key)| Readiness::sign(&config.compute_hash(), id, key, NOW_US, true);
    let cases = [
        (select_statements(&[0, 1, 2, 3, 3, 6, 7]), "stake 4 of 6 is ready"),
        (select_statements(&[0, 1, 2, 3, 4, 6, 6]), "1 sequencers are ready"),
        (select_statements(&[0, 1, 2, 3, 4, 6, 7, 8]), "verifier-5 has a new key"),
        (select_statements(&[0, 1, 2, 3, 4, 5, 6, 8]), "sequencer-1 has a new key"),
        (without_history, "stake 3 of 6 holds the retained log"),
        (keys.sign_readiness(config, NOW_US - MAX_READINESS_AGE_US - 1), "stake 0 of 6"),
        (keys.sign_readiness(&config.create_successor(), NOW_US), "verifier-0 has an invalid signature"),
        (
            (0..).zip(&cluster.node_keys).map(sign_with_old_key).collect(),
            "verifier-0 has an invalid signature",
        ),
    ];
    for (statements, expected) in cases {
        let message = state.activate_change(&statements, NOW_US).unwrap_err().to_string();
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
        assert_eq!(state.current.epoch, 0);
    }
    let mut same_keys =
        EpochState { current: EpochConfig { epoch: 0, ..config.clone() }.into(), ..state.clone() };
    assert_eq!(same_keys.activate_change(&select_statements(&[0, 1, 2, 3, 4, 6, 8]), NOW_US), Ok(()));
    assert_eq!(state.activate_change(&all, NOW_US), Ok(()));
    assert_eq!((&*state.current, &state.scheduled), (config, &None));
    fixture.check_refusal(&signed, "stale epoch");
}

#[test]
fn chain_accepts_only_certified_boundaries_in_order() {
    let mut fixture = Fixture::new();
    let complete = fixture.build_chain(3);
    let proofs = complete.get_proofs(0);
    let mut chain = EpochChain::new(fixture.cluster.genesis.clone());
    let unknown_epoch = VerifyError::UnknownEpoch { epoch: 1, latest_epoch: 0 };
    assert_eq!(chain.append_proof(proofs[1].clone()), Err(unknown_epoch));

    let mut altered = (*proofs[0]).clone();
    altered.next_config = chain.get_latest().get_config().create_successor().into();
    assert_eq!(chain.append_proof(altered), Err(VerifyError::InvalidEpochProof { epoch: 0 }));
    let mut altered = (*proofs[0]).clone();
    altered.certificate = fixture.cluster.sign_certificate(altered.certificate.vote, 0..4);
    assert!(matches!(chain.append_proof(altered.clone()), Err(VerifyError::NoQuorum { .. })));
    altered.certificate.vote.phase = Phase::Attest;
    altered.certificate = fixture.cluster.sign_certificate(altered.certificate.vote, 0..6);
    assert_eq!(chain.append_proof(altered), Err(VerifyError::NotFinal));

    chain.append_proofs(proofs.iter().chain(proofs).cloned()).unwrap();
    assert_eq!(chain.get_checkpoint(), complete.get_checkpoint());
    assert_eq!([0, 3, 4, 9, 10].map(|height| chain.find_epoch(height)), [0, 0, 1, 2, 3]);
}

#[test]
fn retired_keys_prove_nothing_to_a_chain_that_knows_a_later_epoch() {
    let mut fixture = Fixture::new();
    let (mut chain, keys) = (fixture.build_chain(2), &fixture.keys);
    let (retired, latest) = (chain.get_committee(1).unwrap().clone(), chain.get_latest().clone());
    let inside = build_child(retired.get_base_header(), 2);
    let forged = keys.prove_header(&retired, inside);
    assert_eq!(
        chain.verify_anchored_finality(&forged),
        Err(VerifyError::RetiredEpoch { epoch: 1, height: 4 })
    );
    for header in [Header { height: 7, ..inside }, Header { height: 2, ..inside }, build_child(&inside, 100)]
    {
        let expected = VerifyError::OutsideEpoch { epoch: 1, height: header.height };
        assert_eq!(chain.verify_finality(&keys.prove_header(&retired, header)), Err(expected));
    }
    let head = build_child(latest.get_base_header(), 1);
    assert!(chain.verify_finality(&keys.prove_header(&retired, head)).is_err());
    assert_eq!(chain.verify_anchored_finality(&keys.prove_header(&latest, head)), Ok(()));
    assert_eq!(
        chain.verify_anchored_finality(&keys.prove_header(&retired, *latest.get_base_header())),
        Ok(())
    );

    let first = EpochChain::new(fixture.cluster.genesis.clone());
    let config = first.get_latest().get_config().create_successor();
    let rival = keys.prove_boundary(&first, fixture.cluster.genesis.get_header(), config);
    assert_eq!(chain.append_proof(rival), Err(VerifyError::ConflictingBoundaries { epoch: 0 }));
}

#[test]
fn checkpoint_excludes_a_second_history() {
    let mut fixture = Fixture::new();
    let (real, keys) = (fixture.build_chain(2), &fixture.keys);
    let checkpoint: Checkpoint = real.get_checkpoint().to_string().parse().unwrap();
    let mut start = EpochChain::new(fixture.cluster.genesis.clone());
    start.require_checkpoint(checkpoint).unwrap();

    // The genesis keys sign another first boundary, with the real configuration.
    let (mut forged, genesis_header) = (start.clone(), fixture.cluster.genesis.get_header());
    let config = EpochConfig::clone(&real.get_proofs(0)[0].next_config);
    forged.append_proof(keys.prove_boundary(&forged, genesis_header, config.clone())).unwrap();
    let head = build_child(forged.get_latest().get_base_header(), 1);
    let result = forged.verify_finality(&keys.prove_header(forged.get_latest(), head));
    assert_eq!(result, Err(VerifyError::UnknownEpoch { epoch: 2, latest_epoch: 1 }));
    let result = forged.append_proof(real.get_proofs(1)[0].clone());
    assert_eq!(result, Err(VerifyError::InvalidEpochProof { epoch: 1 }));
    let result = forged.append_proof(keys.prove_boundary(&forged, &head, config.create_successor()));
    assert!(matches!(result, Err(VerifyError::WrongCheckpoint(_))));

    start.append_proofs(real.get_proofs(0).iter().cloned()).unwrap();
    assert_eq!(start.check_checkpoint_reached(), Ok(()));
    assert!(start.require_checkpoint(Checkpoint { block_hash: Hash::ZERO, ..checkpoint }).is_err());
}

#[test]
fn retired_keys_cannot_pass_a_header_off_as_the_genesis() {
    let mut fixture = Fixture::new();
    let (mut chain, keys, genesis) = (fixture.build_chain(1), &fixture.keys, &fixture.cluster.genesis);
    chain.require_checkpoint(chain.get_checkpoint()).unwrap();
    assert_eq!(chain.verify_anchored_finality(&FinalityProof::new_genesis(genesis)), Ok(()));

    let target = build_child(chain.get_latest().get_base_header(), 1);
    let forged = Header { height: 0, ..build_child(genesis.get_header(), 1) };
    let link = Header { skip_hash: Some(target.compute_hash()), ..forged };
    let prove_header = |header| keys.prove_header(genesis.get_first_committee(), header);
    let linked_proof = FinalityProof { header: target, descendants: vec![link], ..prove_header(link) };
    for proof in [prove_header(forged), linked_proof] {
        let expected = VerifyError::RetiredEpoch { epoch: 0, height: 0 };
        assert_eq!(chain.verify_anchored_finality(&proof), Err(expected));
    }
}

#[test]
fn only_a_change_of_verifier_keys_or_stakes_makes_stored_proofs_unconfirmed() {
    type Change = fn(&mut EpochConfig, &mut TestKeys);
    let cases: [(Change, bool); 11] = [
        (|config, _| config.limits.max_holds += 1, true),
        (|config, _| config.protocol_version += 1, true),
        (|config, _| config.nodes[0].site = "north".into(), true),
        (|config, keys| config.nodes[8].public_key = keys.add_key("sequencer"), true),
        (|config, keys| _ = config.add_member("new", Role::Observer, 0, keys.add_key("new")), true),
        (|config, _| _ = config.nodes.remove(8), true),
        (|config, keys| config.nodes[5].public_key = keys.add_key("verifier"), false),
        (|config, _| config.nodes[5].stake = 2, false),
        (|config, keys| _ = config.add_member("new", Role::Verifier, 1, keys.add_key("new")), false),
        (|config, _| _ = config.nodes.remove(5), false),
        (|config, _| _ = config.nodes.remove(0), false),
    ];
    for (index, (change, expected_valid)) in cases.into_iter().enumerate() {
        let mut fixture = Fixture::new();
        let (mut chain, keys) = (fixture.build_chain(1), &mut fixture.keys);
        let (header, first_checkpoint) =
            (build_child(chain.get_latest().get_base_header(), 1), chain.get_checkpoint());
        let proof = keys.prove_header(chain.get_latest(), header);
        let Header { epoch, height, timestamp_us, .. } = header;
        let fact = Fact::Account { id: 1, state: None };
        let claim = Claim { epoch, height, block_hash: header.compute_hash(), timestamp_us, fact };
        // Epochs that change nothing lie on both sides of the change.
        for epoch in 2..=4 {
            let mut config = chain.get_latest().get_config().create_successor();
            if epoch == 3 {
                change(&mut config, keys);
            }
            let parent = build_child(chain.get_latest().get_base_header(), 1);
            chain.append_proof(keys.prove_boundary(&chain, &parent, config)).unwrap();
        }
        assert_eq!(chain.get_checkpoint().epoch, if expected_valid { 1 } else { 3 }, "case {index}");
        assert_eq!(chain.find_checkpoint(4), Ok(chain.get_checkpoint()));
        assert_eq!(chain.find_checkpoint(2), Ok(first_checkpoint));
        for checkpoint in
            [None, Some(chain.get_checkpoint()), Some(Checkpoint::from_committee(chain.get_latest()))]
        {
            checkpoint.into_iter().for_each(|checkpoint| chain.require_checkpoint(checkpoint).unwrap());
            let results = [
                chain.verify_anchored_finality(&proof),
                chain.select_committee(SignedClaim::State(&claim)).map(drop),
            ];
            for result in results {
                let expected = if expected_valid { Ok(()) } else { Err(true) };
                assert_eq!(result.map_err(|error| error.is_unconfirmed()), expected, "case {index}");
            }
        }
    }
}
