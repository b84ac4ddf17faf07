//! What makes a renewal valid, and what a verifier accepts as the proof of a pruned header.

use attestlog_types::epoch::testing::TestKeys;
use attestlog_types::epoch::{EpochChain, HeaderPath};
use attestlog_types::header_confirmation::HeaderConfirmation;
use attestlog_types::renewal::{AncestorProof, Renewal, RenewedHeader};
use attestlog_types::stored_proof::StoredProof;
use attestlog_types::testing::{TestCluster, build_unexecuted_block};
use attestlog_types::{Header, NodeIndex, Operation, RangeReceipt, TransferId, VerifyError};

type Receipt = StoredProof<RangeReceipt>;
const QUORUM: [NodeIndex; 3] = [0, 1, 3];

/// Height 1 holds `receipt`, and height 2 replaces every key. The retired keys have also signed `forged_receipt`.
struct Fixture {
    keys: TestKeys,
    epochs: EpochChain,
    receipt: Receipt,
    forged_receipt: Receipt,
}

impl Fixture {
    fn new() -> Self {
        let cluster = TestCluster::new(&[1; 4], 1, 2);
        let (keys, genesis) = (TestKeys::new(&cluster), &cluster.genesis);
        let [receipt, forged_receipt] = [250, 9000].map(|amount| {
            let envelope =
                cluster.sign_envelope(vec![Operation::new_transfer(TransferId::new(1, 1), 1, 2, amount)]);
            let block = build_unexecuted_block(genesis.get_header(), genesis.timestamp_us + 1, &[envelope]);
            let finality = keys.prove_header(&cluster.committee, *block.get_header());
            Receipt::without_renewal(RangeReceipt::new(&block, 0..1, finality))
        });
        let mut fixture = Self { keys, epochs: EpochChain::new(genesis.clone()), receipt, forged_receipt };
        fixture.end_epoch(fixture.receipt.proof.finality.header, true);
        fixture
    }

    fn end_epoch(&mut self, parent: Header, with_new_keys: bool) {
        let config = self.epochs.get_latest().get_config();
        let config = if with_new_keys { self.keys.replace_keys(config) } else { config.create_successor() };
        self.epochs.append_proof(self.keys.prove_boundary(&self.epochs, &parent, config)).unwrap();
    }

    fn get_boundary(&self) -> Header {
        *self.epochs.get_latest().get_base_header()
    }

    fn sign_header(&self, epoch: u64, signers: &[NodeIndex], header: Header) -> RenewedHeader {
        let committee = self.epochs.get_committee(epoch).unwrap();
        let sign_as = |node: &NodeIndex| {
            let key = self.keys.get_key(&committee.get_node(*node).public_key);
            (*node, Renewal::sign_header(committee, key, &header))
        };
        RenewedHeader {
            header,
            renewal: Renewal {
                epoch,
                incarnation: Default::default(),
                signatures: signers.iter().map(sign_as).collect(),
            },
        }
    }

    fn renew_receipt(&self, epoch: u64, signers: &[NodeIndex]) -> Receipt {
        let renewed = self.sign_header(epoch, signers, self.receipt.proof.finality.header);
        self.receipt.clone().replace_finality(renewed.into()).unwrap()
    }
}

#[test]
fn renewal_needs_a_quorum_of_the_current_keys() {
    let mut fixture = Fixture::new();
    let renewed = fixture.renew_receipt(1, &QUORUM);
    assert_eq!(fixture.receipt.needs_renewal(&fixture.epochs), Ok(true));
    assert_eq!(renewed.needs_renewal(&fixture.epochs), Ok(false));
    assert_eq!(fixture.renew_receipt(0, &QUORUM).needs_renewal(&fixture.epochs), Ok(true));
    for signers in [&[][..], &[0, 1], &[0, 1, 1], &[0, 1, 4]] {
        assert!(fixture.renew_receipt(1, signers).needs_renewal(&fixture.epochs).is_err(), "{signers:?}");
    }
    let (mut other_domain, committee) = (renewed.clone(), fixture.epochs.get_latest());
    for (node, signature) in &mut other_domain.renewal.as_mut().unwrap().signatures {
        let key = fixture.keys.get_key(&committee.get_node(*node).public_key);
        *signature =
            HeaderConfirmation::sign(committee, *node, key, &renewed.proof.finality.header).signature;
    }
    assert_eq!(other_domain.needs_renewal(&fixture.epochs), Err(VerifyError::InvalidSignature));

    for with_new_keys in [false, true] {
        fixture.end_epoch(fixture.get_boundary(), with_new_keys);
        assert_eq!(renewed.needs_renewal(&fixture.epochs), Ok(with_new_keys));
    }
}

#[test]
fn every_byte_of_a_renewed_receipt_is_covered() {
    let fixture = Fixture::new();
    let is_valid = |bytes: &[u8]| Receipt::decode(bytes).is_ok_and(|it| it.verify(&fixture.epochs).is_ok());
    let renewed = fixture.renew_receipt(1, &QUORUM);
    let bytes = renewed.encode();
    assert!(is_valid(&bytes) && !is_valid(&[&bytes[..], &[0]].concat()));
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        assert!(!is_valid(&altered) && !is_valid(&bytes[..index]), "byte {index}");
    }
    assert!(!is_valid(&Receipt { renewal: renewed.renewal, ..fixture.receipt.clone() }.encode()));
}

#[test]
fn forged_receipt_takes_no_renewal_of_the_true_block() {
    let fixture = Fixture::new();
    let renewed = fixture.sign_header(1, &QUORUM, fixture.receipt.proof.finality.header);
    let forged = Receipt { renewal: Some(renewed.renewal.clone()), ..fixture.forged_receipt };
    assert_eq!(forged.needs_renewal(&fixture.epochs), Err(VerifyError::InvalidSignature));
    assert_eq!(forged.replace_finality(renewed.into()), Err(VerifyError::NotInLog { height: 1 }));
}

#[test]
fn ancestor_proof_must_end_at_a_known_boundary_or_a_current_renewal() {
    let fixture = Fixture::new();
    let [header, forged] = [&fixture.receipt, &fixture.forged_receipt].map(|it| it.proof.finality.header);
    let boundary = fixture.get_boundary();
    let forged_boundary = Header { parent_hash: forged.compute_hash(), ..boundary };
    let verify_path = |header, descendants: &[Header], renewed: Option<(u64, Header)>| {
        let renewal = renewed.map(|(epoch, header)| fixture.sign_header(epoch, &QUORUM, header).renewal);
        let path = HeaderPath { header, descendants: descendants.to_vec() };
        AncestorProof { path, renewal }.verify_ancestor(&fixture.epochs)
    };
    assert_eq!(verify_path(header, &[boundary], None), Ok(header));
    assert_eq!(verify_path(header, &[boundary], Some((1, boundary))), Ok(header));
    let broken_chain = VerifyError::BrokenChain { height: 2, field: "parent_hash" };
    for (descendants, renewed, expected) in [
        (&[][..], None, VerifyError::NotBoundary { height: 1 }),
        (&[forged_boundary], None, VerifyError::NotBoundary { height: 2 }),
        (&[boundary], None, broken_chain.clone()),
        (&[forged_boundary, boundary], Some((1, boundary)), broken_chain),
        (&[forged_boundary], Some((1, boundary)), VerifyError::InvalidSignature),
        (&[], Some((0, forged)), VerifyError::RetiredKeys { epoch: 0 }),
    ] {
        assert_eq!(verify_path(forged, descendants, renewed), Err(expected));
    }
}
