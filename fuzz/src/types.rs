//! Operations, blocks, state and proofs.

use attestlog_ledger::ExecutionPath;
use attestlog_types::state::{BalanceProof, StateChunk, compute_chunk_root};
use attestlog_types::testing::GENESIS_TIMESTAMP_US;
use attestlog_types::{
    AccountMultiproof, Block, BlockBody, BlockReceipt, Envelope, Header, Operation, RangeReceipt,
    ReceiptIndex,
};
use bytes::Bytes;

use crate::Target;
use crate::fixture::{
    CLUSTER, LOG, SAMPLE, create_envelopes, create_ledger, decode_canonical, encode_value, prove_finality,
};

pub const OPERATION: Target = Target {
    name: "operation",
    create_seeds: || {
        let body = SAMPLE.get_body();
        body.get_operations()[body.get_expiries().len()..].iter().map(encode_operation).collect()
    },
    check_input: |input| {
        let mut remaining = input;
        let Ok(operation) = Operation::decode(&mut remaining) else { return false };
        assert_eq!(encode_operation(&operation), input[..input.len() - remaining.len()]);
        operation.check_fields().expect("a decoded operation is valid");
        true
    },
};

/// Also executes what decodes, because an authorized signer can submit anything.
pub const ENVELOPE: Target = Target {
    name: "envelope",
    create_seeds: || {
        let body = SAMPLE.get_body();
        let samples = body.get_envelopes().iter().map(|span| body.as_bytes()[span.bytes.clone()].to_vec());
        create_envelopes(1).iter().map(|envelope| envelope.as_bytes().to_vec()).chain(samples).collect()
    },
    check_input: |input| {
        let Ok(envelope) = Envelope::decode(Bytes::copy_from_slice(input)) else { return false };
        let (operations, key) = (envelope.get_operations(), &CLUSTER.signer_key);
        let signed = match envelope.get_attachment() {
            Some(attachment) => {
                Envelope::sign_with_attachment(&CLUSTER.genesis, 0, key, operations[0], attachment)
            }
            None => Envelope::sign(&CLUSTER.genesis, 0, key, operations.to_vec()),
        };
        let envelopes = [signed.expect("a decoded envelope is valid")];
        let (mut ledger, parent_hash) = (create_ledger(), CLUSTER.genesis.get_header().compute_hash());
        let block =
            ledger.build_block(parent_hash, GENESIS_TIMESTAMP_US + 1, &envelopes, ExecutionPath::Tuned);
        let block = block.expect("the envelope is valid");
        ledger.execute_block(&block, ExecutionPath::Plain).expect("both paths agree");
        assert_eq!(Block::decode(block.as_bytes().clone()).as_ref(), Ok(&block));
        true
    },
};

pub const BLOCK: Target = Target {
    name: "block",
    create_seeds: list_blocks,
    check_input: |input| {
        // A fuzzer cannot find `body_hash`, so the body is also decoded by itself.
        let mut body = input;
        if let Ok(header) = Header::decode(&mut body) {
            let _ = BlockBody::decode(Bytes::copy_from_slice(body), header.entry_count as usize);
        }
        let Ok(block) = Block::decode(Bytes::copy_from_slice(input)) else { return false };
        assert_eq!(block.iter_entries().count(), block.get_header().entry_count as usize);
        assert_eq!(block.get_header().encode()[..], input[..block.get_header().get_encoded_length()]);
        if create_ledger().execute_block(&block, ExecutionPath::Tuned).is_ok() {
            assert_eq!(block.get_header().state_root, LOG.0[0].get_header().state_root);
        }
        true
    },
};

pub const STATE_CHUNK: Target = Target {
    name: "state_chunk",
    create_seeds: || {
        vec![LOG.1.read_chunk(LOG.1.get_final_height(), 0).expect("it is retained").encode().to_vec()]
    },
    check_input: |input| {
        let Ok(chunk) = StateChunk::decode(input) else { return false };
        compute_chunk_root(&chunk.cells);
        assert_eq!(StateChunk::decode(&chunk.encode()), Ok(chunk));
        true
    },
};

/// Whatever verifies is true.
pub const RECEIPT: Target = Target {
    name: "receipt",
    create_seeds: || {
        let create_seed = |(index, range): (usize, _)| {
            encode_value(&RangeReceipt::new(&LOG.0[index], range, prove_finality(index)))
        };
        [(1, 0..1), (2, 3..8), (3, 1..4)].map(create_seed).into()
    },
    check_input: |input| {
        let Some(receipt) = decode_canonical::<RangeReceipt>(input) else { return false };
        let first_receipt = receipt.extract_entry(0);
        if receipt.verify(&CLUSTER.committee).is_err() {
            return false;
        }
        let entries = LOG.0.iter().flat_map(|block| block.iter_entries());
        let logged_entries = entries.skip(receipt.get_first_position() as usize).take(receipt.entries.len());
        assert_eq!(receipt.entries, Vec::from_iter(logged_entries));
        first_receipt
            .expect("it has an entry")
            .check_inclusion()
            .expect("a part of a valid receipt is valid");
        true
    },
};

/// Whatever verifies is true.
pub const BLOCK_RECEIPT: Target = Target {
    name: "block_receipt",
    create_seeds: || {
        let create_seed = |indexes| encode_value(&BlockReceipt::new(&LOG.0[2], indexes, prove_finality(2)));
        [vec![0], vec![1, 2, 6], vec![0, 3, 4, 7]].map(create_seed).into()
    },
    check_input: |input| {
        let Some(receipt) = decode_canonical::<BlockReceipt>(input) else { return false };
        let splitter = receipt.create_splitter();
        if receipt.check_inclusion().and_then(|()| receipt.finality.verify(&CLUSTER.committee)).is_err() {
            return false;
        }
        let splitter = splitter.expect("a valid receipt has a splitter");
        let logged_entries: Vec<_> = LOG.0.iter().flat_map(|block| block.iter_entries()).collect();
        for (index, entry) in receipt.entries.iter().enumerate() {
            assert_eq!(*entry, logged_entries[receipt.get_position(index) as usize]);
            assert_eq!(splitter.extract_entry(index).map(|part| part.check_inclusion()), Some(Ok(())));
        }
        true
    },
};

/// An index that builds gives valid receipts.
pub const RECEIPT_INDEX: Target = Target {
    name: "receipt_index",
    create_seeds: list_blocks,
    check_input: |input| {
        let Ok(receipt_index) = ReceiptIndex::build(Bytes::copy_from_slice(input)) else { return false };
        let header = *receipt_index.get_header();
        if header.entry_count > 0 {
            let (indexes, mut finality) = ((0..header.entry_count).step_by(3).collect(), prove_finality(3));
            finality.header = header;
            assert_eq!(receipt_index.create_receipt(indexes, finality).check_inclusion(), Ok(()));
        }
        true
    },
};

/// Whatever verifies is true.
pub const ACCOUNT_MULTIPROOF: Target = Target {
    name: "account_multiproof",
    create_seeds: || {
        let create_seed = |ids: &[u64]| encode_value(&prove_balances(ids).expect("the accounts exist"));
        [&[1][..], &[1, 2, 77, 1004]].map(create_seed).into()
    },
    check_input: |input| {
        let Some(proof) = decode_canonical::<AccountMultiproof>(input) else { return false };
        let Ok(proven) = proof.check_inclusion(&LOG.1.get_tip()) else { return false };
        for account in proven.iter_accounts() {
            let expected = prove_balance(account.id).expect("a proven account exists").account;
            assert_eq!(account, expected.get_account());
            assert_eq!(proven.extract_proof(account.id), Some(expected));
        }
        true
    },
};

/// Whatever verifies is true.
pub const BALANCE_PROOF: Target = Target {
    name: "balance_proof",
    create_seeds: || {
        [1, 77, 1004].map(|id| encode_value(&prove_balance(id).expect("the account exists"))).into()
    },
    check_input: |input| {
        let Some(proof) = decode_canonical::<BalanceProof>(input) else { return false };
        let Ok(account) = proof.verify(CLUSTER.genesis.get_first_committee()) else { return false };
        assert_eq!(prove_balance(account.id).map(|expected| expected.account).as_ref(), Some(&proof.account));
        true
    },
};

pub fn prove_balance(id: u64) -> Option<BalanceProof> {
    let account = LOG.1.prove_account(id, LOG.1.get_final_height()).expect("the state is retained")?;
    Some(BalanceProof { finality: prove_finality(LOG.0.len() - 1), account })
}

pub fn prove_balances(ids: &[u64]) -> Option<AccountMultiproof> {
    LOG.1.prove_accounts(ids, LOG.1.get_final_height()).expect("the state is retained")
}

fn list_blocks() -> Vec<Vec<u8>> {
    LOG.0.iter().map(|block| &**block).chain([&*SAMPLE]).map(|block| block.as_bytes().to_vec()).collect()
}

fn encode_operation(operation: &Operation) -> Vec<u8> {
    let mut bytes = Vec::new();
    operation.encode(&mut bytes);
    bytes
}
