//! Lookups of many ids, in memory and in sealed segments.

use attestlog_types::TransferId;
use attestlog_types::wire::{Answer, Query};

use crate::cluster::Cluster;

#[test]
fn lookup_has_one_receipt_for_each_block_and_skips_duplicate_entries() {
    let mut cluster = Cluster::new(60, 0);
    cluster.nodes[1].store.maintenance.seal_all().unwrap();
    cluster.produce_block();
    let find_in_ledger = |height| {
        cluster.nodes[1]
            .replica
            .ledger
            .read()
            .as_ref()
            .unwrap()
            .find_id(cluster.get_first_operation(height).id)
    };
    assert!(find_in_ledger(30).is_none() && find_in_ledger(60).is_some());
    // Each block's last entry repeats the first id of an earlier block. Some ids are requested twice.
    let entries = cluster.blocks.iter().flat_map(|(block, _)| block.iter_logged_entries());
    let entries: Vec<_> = entries.filter(|logged| logged.position % 3 != 0).collect();
    let absent_id = TransferId::new(entries[0].entry.operation.id.get_time_ms(), 99);
    let ids: Vec<_> =
        entries.iter().rev().map(|logged| logged.entry.operation.id).chain([absent_id]).collect();
    let outcomes = cluster.blocks.iter().flat_map(|(block, _)| block.iter_logged_entries());
    let outcomes = outcomes
        .filter(|logged| logged.entry.result.is_outcome() && ids.contains(&logged.entry.operation.id));
    let expected: Vec<_> = outcomes.map(|logged| (logged.position, logged.entry)).collect();

    let reply = cluster.nodes[1].replica.answer_query(&Query::Lookup { ids: ids.clone() }, 0).unwrap();
    let Answer::Lookup(answer) = reply.answer else { panic!("a lookup was answered with {reply:?}") };
    let mut actual = Vec::new();
    for receipt in &answer.receipts {
        receipt.check_inclusion().unwrap();
        receipt.finality.verify(cluster.keys.genesis.get_first_committee()).unwrap();
        for (index, entry) in receipt.entries.iter().enumerate() {
            if entry.result.is_outcome() && ids.contains(&entry.operation.id) {
                assert!(receipt.proves_links(index), "position {}", receipt.get_position(index));
                actual.push((receipt.get_position(index), *entry));
            } else {
                let position = receipt.get_position(index);
                let is_adjacent = expected.iter().any(|(other, _)| other.abs_diff(position) == 1);
                assert!(is_adjacent, "position {position} is neither an outcome nor its neighbor");
            }
        }
    }
    assert_eq!(actual, expected);
    assert_eq!(answer.receipts.len(), cluster.blocks.len());
    assert_eq!((answer.absence.unwrap().ids, answer.unavailable), (vec![absent_id], Vec::new()));
}

/// Known issue: the memory grows with every entry meanwhile. See `journal/bug-unsealed-ids-fill-memory.md`.
#[test]
#[should_panic(expected = "the ledger still holds the id")]
fn ids_past_their_window_are_released_while_nothing_is_sealed() {
    let cluster = Cluster::new(200, 0);
    let ledger = cluster.nodes[1].replica.ledger.read();
    let position = ledger.as_ref().unwrap().find_id(cluster.get_first_operation(30).id);
    assert!(position.is_none(), "the ledger still holds the id");
}
