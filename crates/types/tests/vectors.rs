//! Pins every hashed and signed format to `docs/test-vectors.json`.

use attestlog_types::hash::Domain;
use attestlog_types::state::{self, AccountProof, BalanceProof, StateChunk};
use attestlog_types::testing::{GENESIS_TIMESTAMP_US, TestCluster, build_unexecuted_block, derive_test_key};
use attestlog_types::wire::encode_frame;
use attestlog_types::*;
use serde_json::{Value, json};
use zerocopy::IntoBytes;

fn create_operations() -> Vec<Operation> {
    let create_id =
        |index: u128| TransferId::new(GENESIS_TIMESTAMP_US / 1000, index * 0x0123_4567_89ab_cdef_0123);
    let payment = Operation::new_transfer(create_id(1), 254_700_000_001, 2, 250);
    vec![
        Operation { linked: true, code: 513, reference: *b"invoice 00000017", ..payment },
        Operation::new_transfer(create_id(2), 0, u64::MAX, u64::MAX),
        Operation::new_open_account(create_id(3), 99, Currency::TEST, AccountKind::Issuer),
        Operation::new_freeze(create_id(4), 3),
        Operation::new_unfreeze(create_id(5), 3),
        Operation::new_add_signer(
            create_id(6),
            derive_test_key("signer-1").get_public_key(),
            Permissions::FREEZE,
        ),
        Operation::new_revoke_signer(create_id(7), 1),
    ]
}

/// Proves slot 9 of a state of 16 accounts.
fn create_account_proof(genesis: &Genesis, accounts: &[Account]) -> AccountProof {
    let mut siblings = vec![[Hash::ZERO; 3]; state::CHUNK_LEVELS];
    siblings[0][0] = Domain::STATE_LEAF.hash_bytes(accounts[..8].as_bytes());
    let signers_hash = state::compute_signers_hash(&genesis.signers);
    AccountProof {
        slot: 9,
        leaf: accounts[8..].try_into().unwrap(),
        siblings,
        account_count: 16,
        signers_hash,
        tables_hash: Hash::ZERO,
    }
}

fn create_vectors() -> Value {
    let cluster = TestCluster::new(&[3, 1, 1, 1], 1, 16);
    let genesis = &cluster.genesis;
    let envelope = cluster.sign_envelope(create_operations());
    let block = build_unexecuted_block(
        genesis.get_header(),
        GENESIS_TIMESTAMP_US + 1,
        std::slice::from_ref(&envelope),
    )
    .convert_to_format_1()
    .unwrap();
    let child = *build_unexecuted_block(block.get_header(), GENESIS_TIMESTAMP_US + 2, &[])
        .convert_to_format_1()
        .unwrap()
        .get_header();
    let certificate = cluster.certify_header(&child);
    let finality = FinalityProof {
        header: *block.get_header(),
        descendants: vec![child],
        certificate: Some(certificate.clone()),
    };
    let receipt = RangeReceipt::new(&block, 1..4, finality.clone());
    let accounts: Vec<_> = state::generate_accounts(16).collect();
    let balance_proof = BalanceProof { finality, account: create_account_proof(genesis, &accounts) };
    let absence = AbsenceStatement::sign(
        genesis.get_first_committee(),
        2,
        &cluster.node_keys[2],
        vec![TransferId::new(1, 1)],
    );
    assert_eq!(receipt.verify(genesis.get_first_committee()), Ok(()));
    assert_eq!(balance_proof.verify(genesis.get_first_committee()).map(|account| account.id), Ok(10));
    assert_eq!(absence.verify(genesis.get_first_committee()), Ok(()));
    json!({
        "genesis": serde_json::from_str::<Value>(&genesis.to_json()).unwrap(),
        "node_seeds": cluster.node_keys.iter().map(|key| hex::encode(key.get_seed())).collect::<Vec<_>>(),
        "signer_seed": hex::encode(cluster.signer_key.get_seed()),
        "cluster_id": genesis.get_cluster_id(),
        "genesis_header": hex::encode(genesis.get_header().encode()),
        "entries": block.iter_entries().map(|entry| hex::encode(encode_frame(&entry))).collect::<Vec<_>>(),
        "envelope": hex::encode(envelope.as_bytes()),
        "envelope_digest": envelope.get_signed_digest(genesis).0,
        "block": hex::encode(block.as_bytes()),
        "block_hash": block.get_hash(),
        "vote_digest": certificate.vote.compute_digest(genesis.get_first_committee()),
        "certificate": hex::encode(encode_frame(&certificate)),
        "receipt": hex::encode(encode_frame(&receipt)),
        "balance_proof": hex::encode(encode_frame(&balance_proof)),
        "absence_statement": hex::encode(encode_frame(&absence)),
        "state_chunk": hex::encode(StateChunk::from_accounts(0, &accounts).encode()),
    })
}

#[test]
fn formats_match_the_published_vectors() {
    let expected: Value = serde_json::from_str(include_str!("../../../docs/test-vectors.json")).unwrap();
    let actual = create_vectors();
    assert!(actual == expected, "a format changed; the vectors are now:\n{actual:#}");
}
