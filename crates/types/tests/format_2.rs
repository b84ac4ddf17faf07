//! Format 2: its published vectors, one encoding for each value, and the rules that separate it from format 1.
//!
//! `WRITE_VECTORS=1` writes `docs/test-vectors-2.json` again.

use attestlog_types::encoded_block::BlockEncoder;
use attestlog_types::testing::sample::build_sample_block;
use attestlog_types::testing::{TestCluster, build_unexecuted_block};
use attestlog_types::wire::encode_frame;
use attestlog_types::*;
use bytes::Bytes;
use serde_json::{Value, json};

const OPTIONS: HeaderOptions = HeaderOptions {
    next_epoch_hash: Some(Hash([1; 32])),
    skip_hash: Some(Hash([2; 32])),
    tables_hash: Some(Hash([3; 32])),
};

/// The cluster is that of `docs/test-vectors.json`.
fn create_sample() -> (TestCluster, Block) {
    let cluster = TestCluster::new(&[3, 1, 1, 1], 1, 16);
    let block = build_sample_block(&cluster, cluster.genesis.get_header(), OPTIONS);
    (cluster, block)
}

fn prove_finality(cluster: &TestCluster, block: &Block) -> FinalityProof {
    let header = *block.get_header();
    FinalityProof { header, descendants: Vec::new(), certificate: Some(cluster.certify_header(&header)) }
}

fn get_envelope_bytes(block: &Block, index: usize) -> Bytes {
    block.get_body().as_bytes().slice(block.get_body().get_envelopes()[index].bytes.clone())
}

fn iter_bit_flips(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> + '_ {
    (0..8 * bytes.len()).map(|bit| {
        let mut changed = bytes.to_vec();
        changed[bit / 8] ^= 1 << (bit % 8);
        changed
    })
}

#[test]
fn formats_match_the_published_vectors() {
    let (cluster, block) = create_sample();
    let receipt = RangeReceipt::new(&block, 1..7, prove_finality(&cluster, &block));
    let envelopes = (0..3).map(|index| hex::encode(get_envelope_bytes(&block, index)));
    let actual = json!({
        "idempotency_key": {"namespace": "default", "key": "order-17", "hash": KeyHash::new("default", "order-17").unwrap()},
        "envelopes": envelopes.collect::<Vec<_>>(),
        "entries": block.iter_entries().map(|entry| hex::encode(encode_frame(&entry))).collect::<Vec<_>>(),
        "header": hex::encode(block.get_header().encode()),
        "block": hex::encode(block.as_bytes()),
        "block_hash": block.get_hash(),
        "receipt": hex::encode(encode_frame(&receipt)),
    });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/test-vectors-2.json");
    if std::env::var_os("WRITE_VECTORS").is_some() {
        std::fs::write(path, format!("{actual:#}\n")).unwrap();
    }
    let expected: Value = serde_json::from_str(&std::fs::read_to_string(path).unwrap()).unwrap();
    assert!(actual == expected, "a format changed; the vectors are now:\n{actual:#}");
}

#[test]
fn sample_has_every_kind_and_survives_each_decoder() {
    let (cluster, block) = create_sample();
    let entries: Vec<_> = block.iter_entries().collect();
    for kind in (0..=u8::MAX).filter_map(|byte| borsh::from_slice::<OperationKind>(&[byte]).ok()) {
        assert!(entries.iter().any(|entry| entry.operation.kind == kind), "{kind:?}");
    }
    let decoded = Block::decode(block.as_bytes().clone()).unwrap();
    assert!(decoded.get_body() == block.get_body() && decoded.iter_entries().eq(block.iter_entries()));
    assert_eq!(decoded.get_body().get_attachment(entries.len() - 2), Some(&b"a proposal"[..]));
    assert_eq!((decoded.get_body().get_attachment(0), decoded.get_body().get_attachment(2)), (None, None));
    assert_eq!(borsh::from_slice::<Vec<Entry>>(&encode_frame(&entries)).unwrap(), entries);
    assert_eq!(
        &borsh::from_slice::<Vec<Operation>>(&encode_frame(&block.get_body().get_operations())).unwrap(),
        block.get_body().get_operations()
    );

    let mut encoder = BlockEncoder::new(block.get_header(), 0);
    let add_envelope = |envelope: EnvelopeEntries| {
        encoder.add_envelope(
            &Vec::from_iter(envelope.iter_entries().map(|entry| entry.to_entry())),
            envelope.suffix,
        )
    };
    EncodedBlock::from(&block).visit_envelopes(add_envelope).unwrap();
    assert_eq!(encoder.finish(), block.as_bytes());

    let (index, finality) =
        (ReceiptIndex::build(block.as_bytes().clone()).unwrap(), prove_finality(&cluster, &block));
    for indexes in (0..entries.len() as u32).map(|index| vec![index]).chain([vec![0, 3, 4, 15, 16, 20]]) {
        let receipt = index.create_receipt(indexes.clone(), finality.clone());
        assert_eq!(receipt.check_inclusion(), Ok(()));
        assert_eq!(receipt, BlockReceipt::new(&block, indexes, finality.clone()));
    }
}

#[test]
fn leaf_is_the_padded_encoding() {
    let lengths = create_sample()
        .1
        .iter_entries()
        .map(|entry| {
            let mut leaf = encode_frame(&entry).to_vec();
            leaf.resize(leaf.len().next_multiple_of(64), 0);
            assert_eq!(
                EntryTree::build([entry].into_iter()).get_root(),
                Domain::ENTRY_LEAF.hash_bytes(&leaf)
            );
            leaf.len()
        })
        .collect::<std::collections::BTreeSet<_>>();
    assert_eq!(lengths, [64, 128, 192].into());
}

#[test]
fn receipt_binds_every_bit_of_its_entry() {
    let (cluster, block) = create_sample();
    for index in 0..block.get_results().len() {
        let mut receipt = RangeReceipt::new(&block, index..index + 1, prove_finality(&cluster, &block));
        for changed in iter_bit_flips(&encode_frame(&receipt.entries[0])) {
            if let Ok(entry) = borsh::from_slice::<Entry>(&changed) {
                assert_eq!(encode_frame(&entry), changed);
                receipt.entries[0] = entry;
                assert!(receipt.check_inclusion().is_err(), "{entry:?}");
            }
        }
    }
}

#[test]
fn block_hash_binds_every_bit_of_the_block() {
    let block = create_sample().1;
    for changed in iter_bit_flips(block.as_bytes()) {
        assert!(
            Block::decode(changed.into()).ok().is_none_or(|decoded| decoded.get_hash() != block.get_hash())
        );
    }
}

#[test]
fn envelope_has_exactly_one_encoding() {
    let (cluster, block) = create_sample();
    for changed in iter_bit_flips(&get_envelope_bytes(&block, 0)) {
        if let Ok(envelope) = Envelope::decode(changed.clone().into()) {
            let operations = envelope.get_operations().to_vec();
            let signed =
                Envelope::sign(&cluster.genesis, envelope.get_signer(), &cluster.signer_key, operations);
            assert_eq!(signed.unwrap().as_bytes()[..changed.len() - 64], changed[..changed.len() - 64]);
        }
    }
}

#[test]
fn invalid_operations_are_refused_with_their_cause() {
    let (cluster, id) = (create_sample().0, TransferId::new(1, 1));
    let create = |action| Operation::new(id, action);
    let create_hold =
        |timeout_seconds| create(Action::Hold { debit: 1, credit: 2, amount: 3, timeout_seconds });
    let set_limits =
        |min, max| create(Action::SetLimits { account: 1, min_balance: Some(min), max_balance: max });
    let transfer = Operation::new_transfer(id, 1, 2, 3);
    let keyed = Operation { idempotency_key: KeyHash::new("", "a").ok(), ..transfer };
    let schedule = create(Action::ScheduleEpoch { attachment_hash: compute_attachment_hash(b"a") });
    for (operations, expected) in [
        (vec![create_hold(0)], "timeout_seconds is 0"),
        (vec![create_hold(2_678_401)], "timeout_seconds is 2678401"),
        (vec![Operation { up_to: true, ..create_hold(1) }], "invalid fields"),
        (vec![set_limits(8, Some(7))], "min_balance 8 is above max_balance 7"),
        (vec![set_limits(i64::MIN, None)], "below the minimum"),
        (vec![Operation { argument: [1; 16], ..transfer }], "invalid fields"),
        (vec![Operation { argument: [1; 16], ..create(Action::Void { hold_id: id }) }], "invalid fields"),
        (
            vec![create(Action::SetPermissions { signer: 0, permissions: Permissions(128) })],
            "permissions 128",
        ),
        (
            vec![create(Action::ExpireHold { hold_id: id, debit: 1, credit: 2, amount: 3 })],
            "only by the ledger",
        ),
        (vec![Operation { linked: true, ..transfer }, keyed], "not the first of its linked group"),
        (vec![schedule], "needs an attachment"),
        (vec![schedule, transfer], "alone in its envelope"),
    ] {
        let error = Envelope::sign(&cluster.genesis, 0, &cluster.signer_key, operations).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    for (operation, attachment, expected) in [
        (schedule, vec![b'b'], "hash of its attachment"),
        (schedule, vec![0; MAX_ATTACHMENT_BYTES + 1], "over the limit"),
        (transfer, vec![b'a'], "takes no attachment"),
    ] {
        let result =
            Envelope::sign_with_attachment(&cluster.genesis, 0, &cluster.signer_key, operation, &attachment);
        assert!(result.unwrap_err().to_string().contains(expected), "{expected}");
    }
    assert!(KeyHash::new("", "").is_err() && KeyHash::new("", &"a".repeat(256)).is_err());
    assert_ne!(KeyHash::new("a", "bc"), KeyHash::new("ab", "c"));
}

#[test]
fn client_cannot_send_an_expiry_in_either_form() {
    let block = create_sample().1;
    let run = &block.get_body().as_bytes()[..block.get_body().get_envelopes()[0].bytes.start];
    for bytes in [run.to_vec(), [&run[2..], &[0; 64]].concat()] {
        assert!(Envelope::decode(bytes.into()).is_err());
    }
    let envelope = Envelope::decode(get_envelope_bytes(&block, 1)).unwrap();
    assert!(BlockBody::decode([envelope.as_bytes(), run].concat().into(), 3).is_err());
    assert!(BlockBody::decode([run, envelope.as_bytes()].concat().into(), 3).is_ok());
}

#[test]
fn format_1_holds_nothing_new_and_never_follows_format_2() {
    let (cluster, sample) = create_sample();
    let genesis_header = cluster.genesis.get_header();
    let build_child = |parent: &Header, operations: &[Operation]| {
        let envelopes = operations
            .iter()
            .map(|operation| cluster.sign_envelope(vec![Operation { linked: false, ..*operation }]));
        build_unexecuted_block(parent, parent.timestamp_us + 1, &Vec::from_iter(envelopes))
    };
    let operations =
        &sample.get_body().get_operations()[sample.get_body().get_envelopes()[0].operations.clone()];
    let fits =
        |operation: &&Operation| build_child(genesis_header, &[**operation]).convert_to_format_1().is_ok();
    let kinds: Vec<_> = operations.iter().filter(fits).map(|operation| operation.kind.get_name()).collect();
    assert_eq!(kinds, ["transfer", "open_account", "unfreeze", "revoke_signer"]);
    assert!(sample.convert_to_format_1().is_err());

    let parent = *build_child(genesis_header, &[]).get_header();
    assert_eq!(
        (parent.version, parent.check_parent(genesis_header, &genesis_header.compute_hash())),
        (2, Ok(()))
    );
    let child = *build_child(&parent, &[]).get_header();
    for version in [1, 3] {
        let expected = VerifyError::BrokenChain { height: 2, field: "version" };
        assert_eq!(Header { version, ..child }.check_parent(&parent, &parent.compute_hash()), Err(expected));
    }
}

#[test]
fn child_of_a_boundary_is_in_the_next_epoch() {
    let boundary = create_sample().1;
    let child = *build_unexecuted_block(boundary.get_header(), u64::MAX, &[]).get_header();
    assert_eq!((child.epoch, child.get_options()), (1, HeaderOptions::default()));
    assert_eq!(child.check_parent(boundary.get_header(), &boundary.get_hash()), Ok(()));
    assert!(Header { epoch: 0, ..child }.check_parent(boundary.get_header(), &boundary.get_hash()).is_err());
}

#[test]
fn largest_block_is_within_the_limit() {
    let (cluster, id) = (create_sample().0, TransferId::new(1, 1));
    let expiry = Operation::new(
        id,
        Action::ExpireHold { hold_id: id, debit: u64::MAX, credit: u64::MAX, amount: u64::MAX },
    );
    let transfer = Operation {
        code: u16::MAX,
        reference: [1; 16],
        argument: [0; 16],
        idempotency_key: Some(KeyHash([1; 16])),
        ..Operation::new_transfer(id, u64::MAX, u64::MAX, u64::MAX)
    };
    let envelope = cluster.sign_envelope(vec![transfer; MAX_ENVELOPE_OPERATIONS]);
    let body = BlockBody::from_envelopes(&vec![envelope; 4]).unwrap();
    assert!(body.clone().with_expiries(vec![expiry; MAX_BLOCK_EXPIRIES + 1]).is_err());
    let body = body.with_expiries(vec![expiry; MAX_BLOCK_EXPIRIES]).unwrap();
    let effect = Effect::HoldResolved { debit: 0, credit: 0, moved: 0, released: 0 };
    let effects = (MAX_BLOCK_EXPIRIES..MAX_BLOCK_ENTRIES).map(|index| (index as u32, effect)).collect();
    let envelope_bytes = body.as_bytes().len() - body.get_envelopes()[0].bytes.start;
    let block = BlockContents::with_effects(body, vec![ResultCode::Committed; MAX_BLOCK_ENTRIES], effects)
        .into_block_with_options(cluster.genesis.get_header(), 1, Hash::ZERO, Hash::ZERO, OPTIONS);
    assert_eq!(block.as_bytes().len() + MAX_BLOCK_BODY_BYTES - envelope_bytes, MAX_BLOCK_BYTES);
    assert_eq!(Block::decode(block.as_bytes().clone()), Ok(block));
}
