//! A small certified log from which the seeds are made.

use std::sync::{Arc, LazyLock};

use attestlog_ledger::{ExecutionPath, Ledger, LedgerConfig};
use attestlog_types::state::generate_accounts;
use attestlog_types::testing::sample::build_sample_block;
use attestlog_types::testing::{GENESIS_TIMESTAMP_US, TestCluster, derive_test_key};
use attestlog_types::{
    AccountKind, Action, Block, Currency, Envelope, FinalityProof, Hash, HeaderOptions, KeyHash, Operation,
    Permissions, TransferId,
};
use borsh::{BorshDeserialize, BorshSerialize};

pub const ACCOUNT_COUNT: u64 = 200;
const BLOCK_COUNT: u64 = 4;

pub static CLUSTER: LazyLock<TestCluster> = LazyLock::new(|| TestCluster::new(&[1; 7], 2, ACCOUNT_COUNT));

/// The blocks from height 1, and the ledger after them.
pub static LOG: LazyLock<(Vec<Arc<Block>>, Ledger)> = LazyLock::new(|| {
    let mut ledger = create_ledger();
    let build_block = |height| {
        let (parent_hash, timestamp_us) =
            (ledger.get_tip().compute_hash(), GENESIS_TIMESTAMP_US + height * 600_000);
        let block =
            ledger.build_block(parent_hash, timestamp_us, &create_envelopes(height), ExecutionPath::Tuned);
        Arc::new(block.expect("the envelopes are valid"))
    };
    let blocks = (1..=BLOCK_COUNT).map(build_block).collect();
    ledger.finalize(BLOCK_COUNT);
    (blocks, ledger)
});

pub fn create_ledger() -> Ledger {
    Ledger::from_accounts(CLUSTER.genesis.clone(), LedgerConfig::default(), generate_accounts(ACCOUNT_COUNT))
        .expect("the accounts match the genesis")
}

/// Has every kind, optional field and effect, but was not executed.
pub static SAMPLE: LazyLock<Block> = LazyLock::new(|| {
    let options = HeaderOptions { tables_hash: Some(Hash([1; 32])), ..HeaderOptions::default() };
    build_sample_block(&CLUSTER, CLUSTER.genesis.get_header(), options)
});

/// The holds expire two blocks later.
pub fn create_envelopes(height: u64) -> [Envelope; 3] {
    let create_id = |index: u64| TransferId::new(GENESIS_TIMESTAMP_US / 1000, (height << 8 | index).into());
    let transfers = vec![
        Operation {
            linked: true,
            code: 7,
            reference: [9; 16],
            ..Operation::new_transfer(create_id(0), 1, 2, 300)
        },
        Operation::new_transfer(create_id(1), 1, 3, height),
        Operation::new_transfer(create_id(2), u64::MAX, 3, u64::MAX),
    ];
    let administration = vec![
        Operation::new_open_account(create_id(3), 1000 + height, Currency::TEST, AccountKind::Issuer),
        Operation::new_freeze(create_id(4), 5),
        Operation::new_unfreeze(create_id(5), 5),
        Operation::new_add_signer(create_id(6), derive_test_key("added").get_public_key(), Permissions::ALL),
        Operation::new_revoke_signer(create_id(7), 1),
    ];
    let hold = Action::Hold { debit: 6, credit: 7, amount: 9, timeout_seconds: 1 };
    let actions = [
        hold,
        hold,
        Action::Capture { hold_id: create_id(8), amount: Some(4) },
        Action::SetLimits { account: 7, min_balance: Some(-5), max_balance: Some(1_000_100) },
        Action::Transfer { debit: 6, credit: 7, amount: 500, up_to: true },
    ];
    let mut payments: Vec<_> =
        (8..).zip(actions).map(|(index, action)| Operation::new(create_id(index), action)).collect();
    payments[4] = Operation { idempotency_key: Some(KeyHash([1; 16])), origin: 5, ..payments[4] };
    [transfers, administration, payments].map(|operations| CLUSTER.sign_envelope(operations))
}

/// Links the block at `index` of the log to the certificate of the last block.
pub fn prove_finality(index: usize) -> FinalityProof {
    let headers: Vec<_> = LOG.0[index..].iter().map(|block| *block.get_header()).collect();
    let certificate = Some(CLUSTER.certify_header(&headers[headers.len() - 1]));
    FinalityProof { header: headers[0], descendants: headers[1..].to_vec(), certificate }
}

pub fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("a vector accepts every write")
}

/// Also checks that no second encoding of the value is accepted.
pub fn decode_canonical<T: BorshDeserialize + BorshSerialize>(input: &[u8]) -> Option<T> {
    borsh::from_slice(input).ok().inspect(|value| assert_eq!(encode_value(value), input))
}
