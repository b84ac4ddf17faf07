//! Forged, altered and mislabelled values must fail verification.

use attestlog_types::state::{StateChunk, get_tree_depth};
use attestlog_types::testing::{GENESIS_TIMESTAMP_US, TestCluster, build_unexecuted_block};
use attestlog_types::wire::encode_frame;
use attestlog_types::*;
use proptest::prelude::*;

fn create_block(cluster: &TestCluster, entry_count: u64) -> Block {
    let operations: Vec<_> = (0..entry_count)
        .map(|index| Operation::new_transfer(TransferId::new(1, index.into()), index, 2, 300))
        .collect();
    let envelopes: Vec<_> = operations.chunks(5).map(|part| cluster.sign_envelope(part.to_vec())).collect();
    build_unexecuted_block(cluster.genesis.get_header(), GENESIS_TIMESTAMP_US + 1, &envelopes)
}

fn prove_finality(cluster: &TestCluster, block: &Block) -> FinalityProof {
    let header = *block.get_header();
    FinalityProof { header, descendants: Vec::new(), certificate: Some(cluster.certify_header(&header)) }
}

fn iter_bit_flips(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..bytes.len() * 8).map(|bit| {
        let mut changed = bytes.to_vec();
        changed[bit / 8] ^= 1 << (bit % 8);
        changed
    })
}

#[test]
fn exactly_two_thirds_of_the_stake_is_not_a_quorum() {
    for total_stake in (2..=400).chain([u64::MAX - 1, u64::MAX]) {
        let genesis = TestCluster::new(&[total_stake - 1, 1], 1, 0).genesis;
        let quorum = (u128::from(total_stake) * 2 / 3) as u64 + 1;
        assert!(
            genesis.get_first_committee().is_quorum(quorum)
                && !genesis.get_first_committee().is_quorum(quorum - 1),
            "total_stake {total_stake}"
        );
        let overlap = quorum - (total_stake - quorum);
        assert!(
            genesis.get_first_committee().is_blocking(overlap),
            "two quorums of {total_stake} may share only faulty stake"
        );
    }
}

#[test]
fn certificate_rejects_repeated_unknown_and_mismatched_signers() {
    let cluster = TestCluster::new(&[3, 1, 1, 1], 1, 0);
    let vote = Vote { phase: Phase::Commit, view: 2, height: 3, block_hash: Hash([4; 32]) };
    let verify_signers =
        |signers: &[NodeIndex]| cluster.sign_certificate(vote, signers.to_vec()).verify(&cluster.committee);
    assert_eq!(verify_signers(&[0, 1, 2]), Ok(()));
    assert_eq!(verify_signers(&[0, 1]), Err(VerifyError::NoQuorum { stake: 4, total_stake: 6 }));
    assert_eq!(verify_signers(&[0, 0]), Err(VerifyError::UnorderedSigners));
    assert_eq!(verify_signers(&[0, 1, 2, 4]), Err(VerifyError::NotVerifier(4)));

    let mut signatures = cluster.sign_certificate(vote, 0..3).get_signatures().to_vec();
    signatures.push((3, Vote { height: 4, ..vote }.sign(&cluster.committee, &cluster.node_keys[3])));
    assert_eq!(
        Certificate::new(vote, signatures).verify(&cluster.committee),
        Err(VerifyError::InvalidSignature)
    );
}

#[test]
fn lock_certificate_and_other_cluster_do_not_prove_finality() {
    let cluster = TestCluster::new(&[1; 4], 1, 0);
    let mut proof = prove_finality(&cluster, &create_block(&cluster, 1));
    let other = TestCluster::with_changes(&[1; 4], 1, 0, |document| document.timestamp_us += 1);
    assert!(matches!(
        proof.verify(other.genesis.get_first_committee()),
        Err(VerifyError::WrongCluster { .. })
    ));
    let certificate = proof.certificate.take().unwrap();
    assert_eq!(certificate.verify(other.genesis.get_first_committee()), Err(VerifyError::InvalidSignature));
    assert_eq!(proof.verify(&cluster.committee), Err(VerifyError::WrongBlock { height: 1 }));

    let mut lock = cluster.sign_certificate(Vote { phase: Phase::Attest, ..certificate.vote }, 0..3);
    proof.certificate = Some(lock.clone());
    assert_eq!(proof.verify(&cluster.committee), Err(VerifyError::NotFinal));
    lock.vote.phase = Phase::Commit;
    proof.certificate = Some(lock);
    assert_eq!(proof.verify(&cluster.committee), Err(VerifyError::InvalidSignature));
}

#[test]
fn genesis_rejects_repeated_and_small_order_keys() {
    let document = TestCluster::new(&[1; 4], 1, 0).genesis.get_document().clone();
    let mut identity = [0; 32];
    identity[0] = 1;
    for public_key in [document.nodes[1].public_key, PublicKey(identity), PublicKey([0; 32])] {
        let mut changed = document.clone();
        changed.nodes[0].public_key = public_key;
        assert!(Genesis::new(changed).unwrap_err().to_string().contains(&public_key.to_string()));
    }
}

#[test]
fn genesis_rejects_an_id_window_shorter_than_twice_the_clock_skew() {
    let mut document = TestCluster::new(&[1; 4], 1, 0).genesis.get_document().clone();
    document.id_window_after_ms = 2 * document.max_clock_skew_ms;
    assert!(Genesis::new(document.clone()).is_ok());
    document.id_window_after_ms -= 1;
    assert!(Genesis::new(document).unwrap_err().to_string().contains("id_window_after_ms (1999)"));
}

#[test]
fn small_order_signatures_get_one_verdict_alone_and_in_batches() {
    let cluster = TestCluster::new(&[1], 1, 0);
    // The all-zero encoding has order 4, so cofactorless batch verification would accept it only sometimes.
    let (key, signature) = (PublicKey([0; 32]), Signature([0; 64]));
    for byte in 0..32 {
        let digest = Hash([byte; 32]);
        let mut batch = SignatureBatch::default();
        batch.add(cluster.signer_key.get_public_key(), digest, cluster.signer_key.sign_digest(&digest));
        batch.add(key, digest, signature);
        assert_eq!((batch.verify(), key.verify_digest(&digest, &signature)), (Ok(()), Ok(())));
        batch.add(cluster.signer_key.get_public_key(), digest, signature);
        assert_eq!(batch.find_invalid(), [2]);
    }
}

#[test]
fn every_bit_of_a_receipt_is_authenticated() {
    let cluster = TestCluster::new(&[1], 1, 0);
    let block = create_block(&cluster, 11);
    let receipt = RangeReceipt::new(&block, 3..5, prove_finality(&cluster, &block));
    for changed in iter_bit_flips(&encode_frame(&receipt)) {
        let decoded = borsh::from_slice::<RangeReceipt>(&changed);
        assert!(
            !decoded.is_ok_and(|receipt| receipt.verify(&cluster.committee).is_ok()),
            "{}",
            hex::encode(changed)
        );
    }
}

#[test]
fn every_bit_of_a_block_is_covered_by_its_hash() {
    let block = create_block(&TestCluster::new(&[1], 1, 0), 7);
    assert_eq!(Block::decode(block.as_bytes().clone()).unwrap(), block);
    for changed in iter_bit_flips(block.as_bytes()) {
        assert!(!Block::decode(changed.into()).is_ok_and(|decoded| decoded.get_hash() == block.get_hash()));
    }
}

#[test]
fn every_range_of_a_block_has_a_valid_receipt() {
    let cluster = TestCluster::new(&[1], 1, 0);
    for entry_count in 1..=19 {
        let block = create_block(&cluster, entry_count as u64);
        let finality = prove_finality(&cluster, &block);
        for (start, end) in
            (0..entry_count).flat_map(|start| (start + 1..=entry_count).map(move |end| (start, end)))
        {
            let receipt = RangeReceipt::new(&block, start..end, finality.clone());
            assert_eq!(receipt.check_inclusion(), Ok(()), "{start}..{end} of {entry_count}");
            for index in start..end {
                let expected = RangeReceipt::new(&block, index..index + 1, finality.clone());
                assert_eq!(receipt.extract_entry(index - start), Some(expected));
            }
        }
    }
}

#[test]
fn every_subset_of_a_block_has_a_valid_receipt() {
    let cluster = TestCluster::new(&[1], 1, 0);
    for entry_count in 1..=11u32 {
        let block = create_block(&cluster, entry_count.into());
        let finality = prove_finality(&cluster, &block);
        for mask in 1..1u32 << entry_count {
            let indexes: Vec<_> = (0..entry_count).filter(|index| mask >> index & 1 == 1).collect();
            let receipt = BlockReceipt::new(&block, indexes.clone(), finality.clone());
            assert_eq!(receipt.check_inclusion(), Ok(()), "{indexes:?} of {entry_count}");
            let splitter = receipt.create_splitter().unwrap();
            for (offset, index) in indexes.into_iter().map(|index| index as usize).enumerate() {
                let expected = RangeReceipt::new(&block, index..index + 1, finality.clone());
                assert_eq!(splitter.extract_entry(offset), Some(expected));
            }
        }
    }
}

#[test]
fn receipt_index_builds_the_same_receipts_as_the_decoded_block() {
    let cluster = TestCluster::new(&[1], 1, 0);
    for entry_count in [1, 2, 15, 16, 17, 33, 80, 1023, 1024, 1025, 2100u32] {
        let block = create_block(&cluster, entry_count.into());
        let finality = prove_finality(&cluster, &block);
        let receipt_index = ReceiptIndex::build(block.as_bytes().clone()).unwrap();
        for (start, step) in [0, 1, 15, entry_count - 1]
            .into_iter()
            .flat_map(|start| [1, 2, 7, 16, 17, 49, 5000].map(|step| (start.min(entry_count - 1), step)))
        {
            let indexes: Vec<_> = (start..entry_count).step_by(step).collect();
            let expected = BlockReceipt::new(&block, indexes.clone(), finality.clone());
            assert_eq!(receipt_index.create_receipt(indexes, finality.clone()), expected);
        }
    }
}

#[test]
fn receipt_index_rejects_a_truncated_block_and_a_changed_entry() {
    let bytes = create_block(&TestCluster::new(&[1], 1, 0), 40).as_bytes().clone();
    for length in 0..bytes.len() {
        assert!(ReceiptIndex::build(bytes.slice(..length)).is_err(), "length {length}");
    }
    let mut changed = bytes.to_vec();
    *changed.last_mut().unwrap() = ResultCode::Overflow as u8;
    assert!(ReceiptIndex::build(changed.into()).is_err());
}

#[test]
fn altered_block_receipt_is_invalid() {
    let cluster = TestCluster::new(&[1], 1, 0);
    let block = create_block(&cluster, 21);
    let valid = BlockReceipt::new(&block, vec![2, 3, 9, 20], prove_finality(&cluster, &block));
    let changes: [fn(&mut BlockReceipt); 11] = [
        |receipt| receipt.entries[2].result = ResultCode::ZeroAmount,
        |receipt| receipt.entries.push(receipt.entries[0]),
        |receipt| receipt.indexes[2] = 8,
        |receipt| receipt.indexes[3] = 21,
        |receipt| receipt.indexes[3] = u32::MAX,
        |receipt| receipt.indexes.truncate(3),
        |receipt| receipt.proof.push(Hash::ZERO),
        |receipt| receipt.proof.truncate(1),
        |receipt| (receipt.indexes, receipt.entries) = Default::default(),
        |receipt| {
            receipt.indexes.swap(2, 3);
            receipt.entries.swap(2, 3);
        },
        |receipt| {
            receipt.indexes.insert(2, 9);
            receipt.entries.insert(2, receipt.entries[2]);
        },
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut receipt = valid.clone();
        change(&mut receipt);
        assert!(receipt.check_inclusion().is_err(), "change {index}");
    }
}

#[test]
fn streamed_root_equals_the_tree_root_across_subtree_boundaries() {
    let cluster = TestCluster::new(&[1], 1, 0);
    for entry_count in [0, 1023, 1024, 1025, 3073] {
        let block = create_block(&cluster, entry_count);
        assert_eq!(entry_tree::compute_entries_root(block.iter_entries()), block.get_header().entries_root);
    }
}

#[test]
fn tree_depth_grows_with_each_power_of_four_chunks() {
    let depths = [0, 1, 32_768, 32_769, 131_072, 131_073, 40_000_000].map(get_tree_depth);
    assert_eq!(depths, [6, 6, 6, 7, 7, 8, 12]);
}

#[test]
fn envelope_rejects_an_open_group_and_an_id_of_another_version() {
    let cluster = TestCluster::new(&[1], 1, 0);
    let linked = Operation { linked: true, ..Operation::new_transfer(TransferId::new(1, 1), 1, 2, 3) };
    let error = Envelope::sign(&cluster.genesis, 0, &cluster.signer_key, vec![linked]).unwrap_err();
    assert!(error.to_string().contains("is linked but is the last"));
    let error = "0190d8c4-5b3a-4c1e-9f00-0123456789ab".parse::<TransferId>().unwrap_err();
    assert!(error.to_string().contains("not a UUIDv7"));
}

fn generate_integer() -> impl Strategy<Value = u64> {
    (any::<u64>(), 0..=64u32).prop_map(|(value, shift)| value.checked_shr(shift).unwrap_or(0))
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn operation_has_exactly_one_encoding(
        integers in [generate_integer(), generate_integer(), generate_integer()],
        (random_bits, code, linked, reference) in any::<(u128, u16, bool, Option<[u8; 16]>)>(),
    ) {
        let transfer = Operation::new_transfer(TransferId::new(5, random_bits), integers[0], integers[1], integers[2]);
        let operation = Operation { code, linked, reference: reference.unwrap_or_default(), ..transfer };
        let mut bytes = Vec::new();
        operation.encode(&mut bytes);
        prop_assert_eq!(Operation::decode(&mut &bytes[..]), Ok(operation));
        let entry = Entry { operation, signer: code, result: ResultCode::Overflow, effect: None };
        let fields = (operation.id, integers, operation.reference, code, 0u8, linked, code, entry.result);
        prop_assert_eq!(encode_frame(&entry), encode_frame(&fields));
        for changed in iter_bit_flips(&bytes) {
            let mut input = &changed[..];
            if let Ok(decoded) = Operation::decode(&mut input) {
                let mut encoded = Vec::new();
                decoded.encode(&mut encoded);
                prop_assert_eq!(&encoded[..], &changed[..changed.len() - input.len()]);
            }
        }
    }

    #[test]
    fn state_chunk_round_trips(fields in prop::collection::vec((generate_integer(), generate_integer(), 0..8u8), 0..40)) {
        let accounts = fields.into_iter().map(|(id, magnitude, bits)| Account {
            balance: i128::from(magnitude) * if bits & 4 == 0 { 1 } else { -1 },
            id,
            currency: if id % 3 == 0 { Currency::TEST } else { Currency(*b"KES") },
            flags: bits & 3,
            reserved: [0; 4],
        });
        let chunk = StateChunk::from_accounts(7, &accounts.collect::<Vec<_>>());
        prop_assert_eq!(StateChunk::decode(&chunk.encode()), Ok(chunk));
    }
}

#[test]
fn certificate_covers_every_field_of_its_vote_and_the_order_of_keys() {
    let cluster = TestCluster::new(&[1; 4], 1, 0);
    let vote = Vote { phase: Phase::Commit, view: 2, height: 3, block_hash: Hash([4; 32]) };
    let mut certificate = cluster.sign_certificate(vote, 0..3);
    assert_eq!(certificate.verify(&cluster.committee), Ok(()));

    let mut document = cluster.genesis.get_document().clone();
    let (first, rest) = document.nodes.split_first_mut().unwrap();
    std::mem::swap(&mut first.public_key, &mut rest[2].public_key);
    let swapped = Genesis::new(document).unwrap();
    assert_ne!(swapped.get_cluster_id(), cluster.genesis.get_cluster_id());
    assert_eq!(certificate.verify(swapped.get_first_committee()), Err(VerifyError::InvalidSignature));

    let changed_votes = [
        Vote { phase: Phase::Attest, ..vote },
        Vote { view: 3, ..vote },
        Vote { height: 2, ..vote },
        Vote { block_hash: Hash::ZERO, ..vote },
    ];
    for changed_vote in changed_votes {
        certificate.vote = changed_vote;
        assert_eq!(certificate.verify(&cluster.committee), Err(VerifyError::InvalidSignature));
    }
}
