//! Multiproofs against the ledger's separate proofs.

use attestlog_ledger::{Ledger, LedgerConfig};
use attestlog_types::state::{AccountProof, CHUNK_ACCOUNTS, generate_accounts};
use attestlog_types::testing::TestCluster;
use attestlog_types::{AccountMultiproof, Hash};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

fn create_ledger(account_count: u64) -> Ledger {
    let genesis = TestCluster::new(&[1; 4], 1, account_count).genesis;
    Ledger::from_accounts(genesis, LedgerConfig::default(), generate_accounts(account_count)).unwrap()
}

fn prove_accounts(ledger: &Ledger, ids: impl IntoIterator<Item = u64>) -> Vec<AccountProof> {
    ids.into_iter().map(|id| ledger.prove_account(id, 0).unwrap().unwrap()).collect()
}

#[test]
fn multiproof_yields_exactly_the_separate_proofs() {
    let mut random = SmallRng::seed_from_u64(1);
    for account_count in [2, 9, 100, CHUNK_ACCOUNTS as u64, 4 * CHUNK_ACCOUNTS as u64 + 1] {
        let ledger = create_ledger(account_count);
        for id_count in 0..40 {
            let ids = (0..id_count).map(|_| random.random_range(1..=account_count)).chain([account_count]);
            let ids = Vec::from_iter(ids);
            let mut proofs = prove_accounts(&ledger, ids.clone());
            let multiproof = ledger.prove_accounts(&ids, 0).unwrap().unwrap();
            let proven = multiproof.check_inclusion(&ledger.get_tip()).unwrap();
            proofs.sort_by_key(|proof| proof.slot);
            proofs.dedup();
            let extracted = proven.iter_accounts().map(|account| proven.extract_proof(account.id).unwrap());
            assert_eq!(extracted.collect::<Vec<_>>(), proofs);
            assert_eq!(proven.extract_proof(account_count + 1), None);
        }
        assert_eq!(ledger.prove_accounts(&[account_count + 1], 0).unwrap(), None);
    }
}

#[test]
fn altered_multiproof_is_refused() {
    let ledger = create_ledger(100);
    let valid = ledger.prove_accounts(&[1, 2, 9, 100], 0).unwrap().unwrap();
    // 5 leaves beside the 3 on paths, 2 of their parents' level, and 3 on each of the 4 levels above.
    assert_eq!((valid.leaves.len(), valid.siblings.len()), (3, 5 + 2 + 3 * 4));
    let alterations: [fn(&mut AccountMultiproof); 14] = [
        |proof| proof.leaves[2][0].balance += 1,
        |proof| proof.leaves.swap(0, 1),
        |proof| proof.leaves.truncate(2),
        |proof| proof.leaves.push(proof.leaves[0]),
        |proof| proof.siblings[0] = Hash::ZERO,
        |proof| proof.siblings.truncate(18),
        |proof| proof.siblings.push(Hash::ZERO),
        |proof| proof.slots.swap(0, 1),
        |proof| proof.slots[1] = 0,
        |proof| proof.slots[2] += 8,
        // An unused slot of the last leaf.
        |proof| proof.slots[3] = 100,
        |proof| (proof.slots, proof.leaves, proof.siblings) = Default::default(),
        |proof| (proof.slots[3], proof.account_count) = (u64::MAX - 1, u64::MAX),
        |proof| proof.signers_hash = Hash::ZERO,
    ];
    for (index, alter_proof) in alterations.into_iter().enumerate() {
        let mut proof = valid.clone();
        alter_proof(&mut proof);
        assert!(proof.check_inclusion(&ledger.get_tip()).is_err(), "alteration {index}");
    }
}
