//! What a chain accepts after a recovery, and when its owner may change the incarnation.

use std::sync::Arc;

use attestlog_types::epoch::testing::TestKeys;
use attestlog_types::epoch::{ChainLink, Checkpoint, EpochChain, EpochConfirmation};
use attestlog_types::recovery::{RecoveryProof, RecoveryProposal};
use attestlog_types::statement::{Claim, Fact, Statement};
use attestlog_types::testing::{TestCluster, build_unexecuted_block};
use attestlog_types::wire::encode_frame;
use attestlog_types::{
    Certificate, Domain, FinalityProof, Hash, Header, IncarnationId, Phase, VerifyError, Vote,
};

struct Fixture {
    keys: TestKeys,
    initial: EpochChain,
    /// By height, the log of the initial incarnation.
    headers: Vec<Header>,
}

impl Fixture {
    fn new() -> Self {
        let cluster = TestCluster::new(&[1; 4], 1, 1);
        let headers =
            std::iter::successors(Some(*cluster.genesis.get_header()), |it| Some(build_child(it, 1)));
        let (keys, initial) = (TestKeys::new(&cluster), EpochChain::new(cluster.genesis.clone()));
        Self { keys, initial, headers: headers.take(8).collect() }
    }

    fn prove_recovery(
        &self,
        chain: &EpochChain,
        base_height: usize,
        last_height: usize,
    ) -> Arc<RecoveryProof> {
        let (base, locked) = (self.headers[base_height], &self.headers[base_height + 1..=last_height]);
        let locked_hashes = locked.iter().map(Header::compute_hash).collect();
        self.keys.prove_recovery(chain, base, locked_hashes, base.timestamp_us + 100)
    }

    fn recover_chain(&self, chain: &EpochChain, base_height: usize, last_height: usize) -> EpochChain {
        let mut recovered = chain.clone();
        assert_eq!(recovered.append_link(self.prove_recovery(chain, base_height, last_height)), Ok(true));
        recovered
    }

    fn end_epoch(&mut self, chain: &EpochChain, parent: &Header, has_new_keys: bool) -> EpochChain {
        let (current, mut next) = (chain.get_latest().get_config(), chain.clone());
        let config = if has_new_keys { self.keys.replace_keys(current) } else { current.create_successor() };
        assert_eq!(next.append_proof(self.keys.prove_boundary(chain, parent, config)), Ok(true));
        next
    }

    fn verify_header(
        &self,
        reader: &EpochChain,
        signer: &EpochChain,
        header: Header,
    ) -> Result<(), VerifyError> {
        reader.verify_finality(&self.keys.prove_header(signer.get_latest(), header))
    }
}

fn build_child(parent: &Header, elapsed_us: u64) -> Header {
    *build_unexecuted_block(parent, parent.timestamp_us + elapsed_us, &[]).get_header()
}

fn expect_replaced(height: u64) -> Result<(), VerifyError> {
    Err(VerifyError::ReplacedBlock { height })
}

#[test]
fn earlier_certificate_verifies_exactly_if_its_block_survives() {
    let fixture = Fixture::new();
    let (initial, headers) = (&fixture.initial, &fixture.headers);
    let first = fixture.recover_chain(initial, 2, 4);
    for header in &headers[1..=4] {
        assert_eq!(fixture.verify_header(&first, initial, *header), Ok(()));
    }
    assert_eq!(fixture.verify_header(&first, initial, headers[5]), expect_replaced(5));
    assert_eq!(fixture.verify_header(&first, initial, build_child(&headers[2], 9)), expect_replaced(3));

    let new_header = build_child(&headers[4], 200);
    assert_eq!(fixture.verify_header(&first, &first, new_header), Ok(()));
    let unknown = Err(VerifyError::UnknownIncarnation(first.get_incarnation()));
    assert_eq!(fixture.verify_header(initial, &first, new_header), unknown);

    let second = fixture.recover_chain(&first, 3, 3);
    assert_eq!(fixture.verify_header(&second, initial, headers[3]), Ok(()));
    assert_eq!(fixture.verify_header(&second, initial, headers[4]), expect_replaced(4));
    assert_eq!(fixture.verify_header(&second, &first, new_header), expect_replaced(5));
    assert_eq!(fixture.verify_header(&fixture.recover_chain(initial, 1, 1), &first, new_header), unknown);
}

#[test]
fn stored_proof_of_a_surviving_block_verifies_although_its_certified_descendant_is_replaced() {
    let mut fixture = Fixture::new();
    let (recovered, headers) = (fixture.recover_chain(&fixture.initial, 2, 2), fixture.headers.clone());
    let certified = fixture.keys.prove_header(fixture.initial.get_latest(), headers[4]);
    let build_proof = |height: usize| FinalityProof {
        header: headers[height],
        descendants: headers[height + 1..=4].to_vec(),
        ..certified.clone()
    };
    assert_eq!(recovered.verify_stored_finality(&build_proof(2)), Ok(()));
    assert_eq!(recovered.verify_stored_finality(&build_proof(3)), expect_replaced(3));
    let mut unsigned = build_proof(2);
    unsigned.certificate = unsigned.certificate.map(|certificate| Certificate::new(certificate.vote, []));
    assert!(matches!(recovered.verify_stored_finality(&unsigned), Err(VerifyError::NoQuorum { .. })));
    let rekeyed = fixture.end_epoch(&recovered, &headers[2], true);
    assert_eq!(rekeyed.verify_stored_finality(&build_proof(2)), Err(VerifyError::RetiredKeys { epoch: 0 }));
}

#[test]
fn switch_below_a_change_of_keys_needs_an_honest_holder_in_every_quorum() {
    let mut fixture = Fixture::new();
    let recovered = fixture.recover_chain(&fixture.initial, 2, 2);
    for (replaced_count, expected) in [(1, Ok(())), (2, Err(VerifyError::RetiredKeys { epoch: 0 }))] {
        let (mut chain, mut config) =
            (fixture.initial.clone(), recovered.get_latest().get_config().create_successor());
        for node in &mut config.nodes[..replaced_count] {
            node.public_key = fixture.keys.add_key(&format!("new/{}", node.name));
        }
        chain.append_proof(fixture.keys.prove_boundary(&chain, &fixture.headers[5], config)).unwrap();
        assert_eq!(chain.check_switch(&recovered, &fixture.headers[2]), expected);
    }
}

#[test]
fn signature_counts_only_in_its_incarnation() {
    let fixture = Fixture::new();
    let (old, recovered) = (fixture.initial.get_latest(), fixture.recover_chain(&fixture.initial, 2, 2));
    let get_key = |node| fixture.keys.get_key(&old.get_node(node).public_key);
    let mut relabeled = fixture.keys.certify_header(old, &fixture.headers[5]);
    relabeled.incarnation = recovered.get_incarnation();
    assert_eq!(recovered.verify_certificate(&relabeled), Err(VerifyError::InvalidSignature));

    let vote = Vote { phase: Phase::Attest, ..fixture.keys.certify_header(old, &fixture.headers[1]).vote };
    let lock = Certificate::new(vote, old.get_verifiers().map(|node| (node, vote.sign(old, get_key(node)))));
    assert_eq!(
        recovered.verify_certificate(&lock),
        Err(VerifyError::EndedIncarnation(IncarnationId::INITIAL))
    );
    assert!(
        EpochConfirmation::sign(old, 0, get_key(0), &[1; 16])
            .verify(recovered.get_latest(), &[1; 16])
            .is_err()
    );

    for (height, expected) in [(2, Ok(())), (3, expect_replaced(3))] {
        let header = fixture.headers[height as usize];
        let (block_hash, fact) = (header.compute_hash(), Fact::Account { id: 7, state: None });
        let claim = Claim { epoch: 0, height, block_hash, timestamp_us: header.timestamp_us, fact };
        let signatures = old.get_verifiers().map(|node| (node, claim.sign(old, get_key(node)))).collect();
        assert_eq!(Statement { claim, signatures }.verify(recovered.get_latest()).map(drop), expected);
    }
}

#[test]
fn invalid_recovery_proof_is_refused() {
    type Change = fn(&mut RecoveryProposal);
    let fixture = Fixture::new();
    let cases: [(Change, &str); 5] = [
        (|proposal| proposal.parent = IncarnationId([1; 32]), "parent is wrong"),
        (|proposal| proposal.base.epoch = 1, "epoch is wrong"),
        (|proposal| proposal.start_us = 0, "start_us is wrong"),
        (|proposal| proposal.certificate = None, "not for the header"),
        (|proposal| proposal.locked_hashes.clear(), "signature is invalid"),
    ];
    let proof = fixture.prove_recovery(&fixture.initial, 2, 3);
    let describe_refusal =
        |proof| fixture.initial.clone().append_link(Arc::new(proof)).unwrap_err().to_string();
    for (change, expected) in cases {
        let mut changed = RecoveryProof::clone(&proof);
        change(&mut changed.proposal);
        assert!(describe_refusal(changed).contains(expected), "{expected}");
    }
    let minority =
        RecoveryProof { signatures: proof.signatures[..2].to_vec(), ..RecoveryProof::clone(&proof) };
    assert!(describe_refusal(minority).contains("stake 2 of 4"));
}

#[test]
fn links_rebuild_the_chain_and_epoch_proofs_never_change_the_incarnation() {
    let mut fixture = Fixture::new();
    let (initial, headers) = (fixture.initial.clone(), fixture.headers.clone());
    let recovered = fixture.recover_chain(&initial, 2, 2);
    let (ended, replaced) =
        (fixture.end_epoch(&recovered, &headers[2], true), fixture.end_epoch(&initial, &headers[5], false));
    let links: Vec<ChainLink> = borsh::from_slice(&encode_frame(&ended.get_link_page(0))).unwrap();
    let mut rebuilt = initial.create_candidate();
    rebuilt.append_links(links.iter().chain(&links).cloned()).unwrap();
    assert_eq!((rebuilt.get_links(0), rebuilt.get_checkpoint()), (links, ended.get_checkpoint()));
    assert_eq!(encode_frame(&replaced.get_links(0)), encode_frame(&replaced.get_proofs(0)));

    let unknown = Err(VerifyError::UnknownIncarnation(recovered.get_incarnation()));
    assert_eq!(initial.clone().append_proofs(ended.get_proofs(0).to_vec()), unknown);
    assert_eq!(recovered.clone().append_proofs(replaced.get_proofs(0).to_vec()), expect_replaced(6));
    let dropped_header = build_child(replaced.get_latest().get_base_header(), 1);
    assert_eq!(fixture.verify_header(&recovered, &replaced, dropped_header), expect_replaced(7));
}

#[test]
fn switch_needs_a_surviving_head_and_current_keys() {
    let mut fixture = Fixture::new();
    let (initial, headers) = (fixture.initial.clone(), fixture.headers.clone());
    let (first, sibling) = (fixture.recover_chain(&initial, 2, 4), fixture.recover_chain(&initial, 6, 6));
    assert_eq!(initial.check_switch(&first, &headers[4]), Ok(()));
    assert_eq!(initial.check_switch(&first, &headers[5]), expect_replaced(5));
    assert_eq!(first.check_switch(&sibling, &headers[2]), Ok(()));
    assert_eq!(first.check_switch(&sibling, &build_child(&headers[4], 200)), expect_replaced(5));
    assert_eq!(first.check_switch(&initial, &headers[2]), Ok(()));
    assert_eq!(first.check_switch(&initial, &build_child(&headers[4], 200)), expect_replaced(5));

    assert_eq!(fixture.end_epoch(&initial, &headers[5], false).check_switch(&first, &headers[3]), Ok(()));
    let retired = Err(VerifyError::RetiredKeys { epoch: 0 });
    assert_eq!(fixture.end_epoch(&initial, &headers[5], true).check_switch(&first, &headers[3]), retired);
    assert_eq!(initial.check_switch(&fixture.end_epoch(&first, &headers[4], true), &headers[3]), Ok(()));
}

#[test]
fn checkpoint_excludes_other_incarnations() {
    let fixture = Fixture::new();
    let recovered = fixture.recover_chain(&fixture.initial, 2, 2);
    let checkpoint: Checkpoint = recovered.get_checkpoint().to_string().parse().unwrap();
    assert_eq!(recovered.find_checkpoint(0), Ok(checkpoint));
    let mut reader = fixture.initial.clone();
    reader.require_checkpoint(checkpoint).unwrap();
    let unknown = Err(VerifyError::UnknownIncarnation(recovered.get_incarnation()));
    assert_eq!(fixture.verify_header(&reader, &fixture.initial, fixture.headers[5]), unknown);
    reader.append_links(recovered.get_links(0)).unwrap();
    assert_eq!(fixture.verify_header(&reader, &fixture.initial, fixture.headers[2]), Ok(()));

    let mut candidate = reader.create_candidate();
    candidate.append_link(fixture.prove_recovery(&fixture.initial, 1, 1)).unwrap();
    assert_eq!(reader.check_switch(&candidate, &fixture.headers[0]), unknown);
}

#[test]
fn encodings_are_pinned() {
    let fixture = Fixture::new();
    let recovered = fixture.recover_chain(&fixture.initial, 2, 3);
    let certificate = fixture.keys.certify_header(recovered.get_latest(), &fixture.headers[3]);
    let mut bytes = encode_frame(&certificate);
    assert_eq!(borsh::from_slice::<Certificate>(&bytes).unwrap(), certificate);
    let hash_bytes = |bytes: &[u8]| Domain::BODY.hash_bytes(bytes).to_string();
    assert_eq!(
        [
            recovered.get_incarnation().to_string(),
            hash_bytes(&encode_frame(&recovered.get_links(0))),
            hash_bytes(&bytes)
        ],
        [
            "2aac85f5ffe180fba8da934c49193821498be1e4b47f14544c46394f13544b0c",
            "188a7be5e1954c114fbd98aa75e8bc4bb901f6e91137b58171bf7da901206ac7",
            "cc34063f7f07a94149e84b6a2d6d4050de953b2c3e03cd4aeb371f5d37024cfe"
        ]
    );
    bytes.truncate(bytes.len() - size_of::<IncarnationId>());
    assert!(borsh::from_slice::<Certificate>(&[&bytes[..], &Hash::ZERO.0].concat()).is_err());
}
