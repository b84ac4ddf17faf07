//! One honest observer makes a history complete.

use attestlog_client::Reader;
use attestlog_types::ResultCode;
use attestlog_types::wire::{Answer, LoggedEntry, Query, QueryReply};

use crate::cluster::*;

const PAGE_LIMIT: u32 = 2;

type Tamper = fn(&mut Vec<LoggedEntry>, &mut Option<u64>, &mut u64);

async fn read_whole_history(reader: &Reader) -> Vec<LoggedEntry> {
    let (mut entries, mut next_position) = (Vec::new(), Some(0));
    while let Some(position) = next_position {
        let page = reader.read_account_history(2, 0..u64::MAX, position, PAGE_LIMIT).await.unwrap();
        assert!(page.entries.len() <= PAGE_LIMIT as usize);
        entries.extend(page.entries);
        next_position = page.next_position;
    }
    entries
}

#[tokio::test]
async fn faulty_observer_cannot_omit_or_alter_an_outcome() {
    let tampers: [Tamper; 7] = [
        |entries, _, _| entries.retain(|logged| logged.position != 1),
        |entries, next_position, _| (*entries, *next_position) = (Vec::new(), None),
        |_, next_position, _| *next_position = None,
        |_, next_position, _| *next_position = Some(u64::MAX),
        |entries, _, _| entries[0].entry.operation.amount += 1,
        |entries, _, _| entries[0].entry.result = ResultCode::Duplicate,
        |entries, next_position, height| (*entries, *next_position, *height) = (Vec::new(), None, 0),
    ];
    for (index, tamper) in tampers.into_iter().enumerate() {
        let cluster = MockCluster::start_with_observers(2);
        (1..=5).for_each(|amount| cluster.commit_operations(vec![create_transfer(amount)]));
        cluster.set_query_handler([OBSERVER, OBSERVER + 1], move |chain, node, query| {
            let Query::AccountHistory { from_position, limit, .. } = *query else {
                return Some(chain.answer_query(node, query));
            };
            let all_entries = chain.list_entries();
            let mut height = all_entries.last().unwrap().height;
            let mut remaining = all_entries.into_iter().filter(|logged| logged.position >= from_position);
            let mut entries: Vec<_> = remaining.by_ref().take(limit as usize).collect();
            let mut next_position = remaining.next().map(|logged| logged.position);
            if node == OBSERVER {
                tamper(&mut entries, &mut next_position, &mut height);
            }
            Some(Ok(QueryReply { height, answer: Answer::AccountHistory { entries, next_position } }))
        });
        let expected = cluster.lock_chain().list_entries();
        for _ in 0..ROTATION_LENGTH {
            assert_eq!(read_whole_history(&cluster.create_reader()).await, expected, "tamper {index}");
        }
    }
}

#[tokio::test]
async fn silent_observer_does_not_fail_a_history() {
    let cluster = MockCluster::start_with_observers(2);
    cluster.commit_operations(vec![create_transfer(5)]);
    cluster.set_query_handler([OBSERVER], |_, _, _| None);
    let expected = cluster.lock_chain().list_entries();
    assert_eq!(read_whole_history(&cluster.create_reader()).await, expected);
}
